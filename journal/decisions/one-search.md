# One search, which ends as found, proved absent or unfinished

**Topic.** Gateways and clients.

**Status.** In force.

## The problem

Reservations, aliases and returned credits each had a search. Each guessed a window of dates from the id, and read until a budget ended. Two gave the same empty list for "absent" and "gave up".
So a slow clock ([W55](../bugs/w55-a-slow-clock-hid-a-reservation.md)) or a crowd ([W79](../bugs/w79-own-transfers-were-foreign-in-a-crowd.md)) became a 404.
None shared its work ([H35](../bugs/h35-a-hot-account-could-not-return.md), [T35](../bugs/t35-acceptances-starved-after-a-restart.md), [T36](../bugs/t36-returns-starved-after-an-outage.md)).

## The options

| Option | Verdict |
|---|---|
| A certified index by id in the ledger | The only cheap proof of absence. It changes what blocks execute to, so it needs format 3 |
| An index at the replicas, without proofs | Not built. A liar can leave an entry out, so a miss would still need the reading |
| Wider windows | Not built. An outage or a wrong clock has no bound |
| An index on the gateway's disk | Not built. The command and the console have no such disk, so there would be two searches |
| **An index in the reader's memory, filled on demand** | Chosen. [`search.rs`](../../crates/client/src/statements/search.rs) and [`index.rs`](../../crates/client/src/statements/index.rs) |

The index has 8 bytes for each entry that was read: fingerprints of its id and its alias. The id's time would not do, since a batch of dated keys shares one.
A search bisects to the id's date, and reads outward whatever the index lacks. It stops bisecting at 128 entries, so that searches for different dates read the same few probes.
Callers that lack the same entries wait for one read. All of it is inside `Statements`, so [a resume](nothing-outlives-a-resume.md) drops it.

A search has no budget and no result for "gave up". Its caller drops it, and makes an error of that.

## Three places where it does less than read everything

- **A quiet account.** After a second, a search for a credit also follows the account's links. Otherwise a mistyped return would read a whole cooperative's history, where the old search read only the account's.
- **Whose id is this?** When an id is no own request's, the answer is true already. A glance of 2 s only adds that another cooperative has used it.
- **Rivals for a bare id.** Once one payer's reservation is found, others are looked for only from a minute before the id's date, and for an answer [only until 70 s after it](../bugs/t47-a-bare-id-read-every-later-notice.md). A rival can also come a moment later, so no search could rule one out.

## Wrong guesses

- The first draft read forward to the greatest count that it had heard of. Every answer raises that, so on a busy cooperative it would never have ended. Rereading the code showed it. The end is now fixed at the pulse.
- The first rule for pruned history went by the retention in the manifest. A test whose replicas had pruned more than that got "absent" for a pruned transfer. A council that lengthens the retention would cause the same.
  It now goes by the oldest entry that is kept: an id must be a day younger than that to be called absent. That day is the one place where a date still bears on an answer.

## What it costs

- A proof of absence reads every entry or notice that is kept. A large cooperative gets 503s for a mistyped alias, or for a mistyped credit of a hot account, until its gateway has done so. Beyond 2,097,152 entries, each such id costs that again.
- A command keeps nothing between runs.
- A stalled shard proves no absence, so a 404 needs a pulse.
- Up to 18 MB for each series that is searched.

## An independent test

An independent test, by a language model, compared this with 0.2.0 on a cooperative of 270,000 entries, 50 ms from replicas of 0.2.0. It tried the gateway, the command and pacs.004,
with keys 50 s old, credits among 900 legs and mistyped aliases, and the new console with aliases. It also made 256 returns and 256 acceptances just after their payers had an answer, with two replicas paused in turn.
It got no false no, and found [T47](../bugs/t47-a-bare-id-read-every-later-notice.md). It did not try pruned history.
