# W89, H55 and H61: a short retention let a prune delete what was in use

**Status.** Fixed.

**Found by** two independent tests, by a language model. H61 is the second one's id for H55.

**How it showed.** A network had a retention of one day, and was pruned after 28 hours.

- **W89.** A new gateway paid a resend of the first day's `TxId` again, and both copies were `ACSC`.
- **H55.** A reservation of seven days still held its money, but accepting, rejecting or reading it was a 503. A return was a 404, or stayed pending if the gateway had a copy of the credit.

**Cause.** Three features read history to act: an answer to a reservation needs its notice, a return needs its credit's proof, and the register of ISO 20022 is a log of requests. A retention may be shorter than any of their periods.

**Options.** A higher bound on `retention_days` would make manifests and amendments of 0.2.0 invalid. A register that doubts pruned pages would leave every payment `PDNG`, and would not help reservations.

**Fix.** `archive prune` counts a retention under 32 days as 32. The retention has always been a least time. `verify` still holds a prune to the network's own figure, so an earlier prune is no flaw.
The search for payments that 0.2.0 made outside the register passes over pruned entries, since those are now older than its five days.

**Test.** `a_short_retention_spares_what_reservations_returns_and_the_iso_register_still_need` failed before. The scripts are `clients/iso-resend-pays-twice-after-a-prune.sh` and `clients/prune-strands-an-open-reservation.sh`.

**Cost.** Such a network's stores keep at least 32 days. What 0.2.0's command prunes is gone all the same. Earlier scripts that prune after 28 hours now find nothing to delete: `clients/aging.py` shows how to age a network by 40 days.

An independent test, by a language model, showed that 0.2.0's command still let a resend pay twice, and that returns were misjudged beside a pruned credit.
Those are [W107, W108 and T51](w107-answers-beside-a-prune.md), whose fix also makes the 32 days 37.
