# W64. A successor network lifted a suspension

**Status.** Fixed.

**Found by** an independent test, by a language model. `closing.csv` called a suspended cooperative's accounts open, and it paid at once on the new network.

**Cause.** The export read only each account's own status. A suspension is the council's, and is in the directory.

**Fix.** Whatever restricts an account and cannot be carried over is in its `status`, so the plan is refused until somebody has seen to it, as for a frozen account. That is `suspended`, and `held` for money under a reservation or an undecided transfer.
The answer also says that no amendment is carried over.

Opening the new network with the suspension in force would be better. But a genesis has only balances, and its encoding is in the network's id, so that takes a new format.

**Test.** `closing::no_network_opens_with_a_suspension_or_a_reservation_that_nobody_has_seen_to`.
