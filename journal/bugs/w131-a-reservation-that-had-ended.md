# W131. The console called an ended reservation "Reserved"

**Status.** Fixed.

**Found by** an independent test, by a language model, in a browser.

The console showed "Reserved" and the full amount, marked as certified, of a reservation that had been accepted in part, rejected or had expired.
It showed only the receipt, which proves that the reservation was made. An earlier fix had added "any acceptance is a transfer of its own". Nobody reads that as "this may be over".

**Fix.** Like `reservation show`, the console takes a pulse and reads the notices of the payer's cooperative, or of the payee's if it has only that key. It says "Accepted: it has paid 2.00 of 5.00", and links the acceptance.
If the notices cannot be read in 8 s, it still shows the path, and says that it has no news. That answer and "Open" are [asked for again](w132-panels-that-grew-old.md).

**Test.** `test_a_reservation_is_shown_as_it_stands`, for the payer's console and for the payee's.
