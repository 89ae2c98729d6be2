# W63: the console called an accepted reservation unpaid, and a settled transfer in flight

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** Following a reservation that had been accepted gave "Reserved: nothing was paid", marked as certified. The notice of an unsettled transfer said "In flight" for ever.

**Cause.** A reservation's receipt proves only that it was made, and the page's words read as its present state. The notice showed the answer to the last sending, and nothing asked again.

**Fix.** The page says only what the receipt proves. It looks an unsettled transfer up every 5 s, and shows the outcome in the notice. The form stays shut until the user has acted on that, so an outcome that nobody saw cannot lead to a second payment.

**Tests.** `test_a_transfer_is_not_called_in_flight_once_it_has_settled` failed before. `test_a_reservation_and_its_rejection_do_not_look_like_payments` has the new words.

**Cost.** One lookup every 5 s, for each unsettled transfer that an open tab has sent.

An independent test, by a language model, found that the lookup left [an old balance and an old reason](w87-a-notice-beside-an-old-balance.md) on the page.
