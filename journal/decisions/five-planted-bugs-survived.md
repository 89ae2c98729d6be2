# Five planted bugs that survived

**Topic.** Testing and measuring.

**Status.** In force.

**The problem.** [A full run](../runs/the-last-check.md) of the planted bugs left five uncaught. Three of them guard refilled history, so each might have been a loss that the tests could no longer see.

**How they were traced.** One build had a switch for each bug, and one for each later guard that might hide it. A test that fails only with both switches names the guard.

| Bug | Its test, with the bug | And with this guard off | So |
|---|---|---|---|
| `open-segment-uncounted` | Passed | Failed without the store's copy of the open segment, `unended/` | Hidden |
| `refill-unsynced` | Passed, also without the sync that comes when a replica begins to vote | Failed without that sync and that copy | Hidden |
| `vouch-from-memory` | Passed, also without that sync | Failed without that copy | Hidden |
| `deaf-to-a-client` | Passed | Failed if a shown certificate gives its signers no amnesia | Hidden |
| `give-up-alone` | Passed, in 9.5 s against 2.5 s without the bug. The limit is 10 s | 9.5 s without either rule that waits for votes on their way | Drifted |

**No guard was deleted.** The copy in the store protects nothing while the store is down, and the three bugs then lose a payment's proof. Amnesia stops only the replicas that have signed the lost block, and two others began to vote without it.

| Bug | Is now caught by |
|---|---|
| `open-segment-uncounted`, `refill-unsynced` | Their own tests, which run once as before and once with the store down |
| `vouch-from-memory` | `and_even_if_its_store_is_down`. Three tests of the archive's own also caught it all along |
| `deaf-to-a-client` | `none_that_has_been_shown_a_block_begins_to_vote_without_it`, which asks all the time for 5 s. The old test asked once, before any replica's wait was over |
| `give-up-alone` | `the_first_transfer_after_links_have_turned_slow_is_in_time`, which takes 15.75 s with the bug and 4.5 s without. A shorter limit for the old test would assert a speed that nothing promises |

No earlier test was weakened or removed, and the product had none of these faults.

**Wrong guesses.** The sync at the first vote looked like the guard that hid `refill-unsynced`, and the wait for slow votes like the one that hid `give-up-alone`. Neither changed the result by itself.

**The lesson.** A second copy of anything makes the tests of the first blind. A test of a disk's history should also run without a store.
