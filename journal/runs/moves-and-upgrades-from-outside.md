# Moves, an upgrade and floods, from outside

An independent test, by a language model that wrote none of the product, ran [`moves-from-outside`](../scripts/moves-from-outside/run.py) on real processes.
**In ten runs and 976,737 calls, no transfer was lost, doubled or half applied, and no answer was false.** A line of a batch counts as a call.
It found [a panic of a replica](../bugs/h93-a-relay-panicked-after-a-move.md), two refusals ([H92](../bugs/h92-today-is-too-old-after-a-move.md), [T64](../bugs/t64-reports-need-the-former-home.md)), and [a stall](#a-green-seed-hid-a-stall).

## The promises

| Promise | Source | Broken if the record has |
|---|---|---|
| A commit is never lost, and applies whole and once | P1, P2 | Other entries than its legs. Entries after a 402. A receipt that does not verify. A failed audit or archive |
| A read reflects what was seen | P3 | A balance that is not the true one at its height, or is from before the caller's payment |
| A key, a payroll or an ISO 20022 payment pays once, and a repeat gets the same outcome | P10, P12, P200 to P202 | What [`pay-once`](nothing-is-paid-twice.md) rejects. Another id, status or heights |
| A paid id is never absent | P15 | A 404 for it, by id, by key or for its receipt |
| A 429 was not sent, and leaves its key unspent | P14; docs/gateway.md | Entries of a key that got only 429s. A 409 when it is sent with another body |
| Feeds, webhooks and statements have no gap | P22, P23; docs/webhooks.md | A feed that is not the statement. An event that is skipped or changes |
| Every reservation ends once | P21 | Money that is held at the end. More or fewer than two notices |
| A move leaves accounts, keys, reservations, feeds and statements as they are, and its command can be run again | docs/runbook.md | Any of the above. An answer about the past that changes. A move that ten runs of the command do not finish |
| No process ends by itself | P5 | A panic in a log |

The 10 s and the tenants' shares are reported, and not judged. The machine had a load of about 60 to 300 on 32 cores throughout.

## The runs

Two shards, and often an added third, serve six cooperatives through four gateways of one cooperative and two of all six. Callers pay, reserve, accept and look up. The last three runs have co-payers too. Outside the floods they also return credits, and repeat keys, payrolls and ISO 20022.
Feeds change gateways, and webhooks run throughout. The command is killed at random, moves are given up, keys are replaced, and one gateway sleeps through a whole phase of moves.

| Scenario and seed | Build | Calls | Entries | Handovers that the command saw | Replicas killed, wiped or paused | The same of gateways | Outages of whole shards |
|---|---|---|---|---|---|---|---|
| `moves` 4 | A | 19,633 | 14,154 | 26 | 99 | 21 | 5 |
| `upgrade` 1 | A | 23,303 | 17,885 | 1 | 75 | 6 | 0 |
| `resume` 6 | A | 8,555 | 6,313 | 17 | 53 | 8 | 1, and a resume |
| `flood` 8 | A | 176,818 | 261,126 | 3 | 13 | 9 | 1 |
| `flood` 10 | B | 184,444 | 322,690 | 3 | 14 | 5 | 1 |
| `flood` 12 | B | 157,336 | 243,848 | 3 | 18 | 4 | 1 |
| `upgrade` 3 | B | 26,942 | 21,126 | 9 | 104 | 14 | 0 |
| `ambush` 14 | B | 13,046 | 8,828 | 3 | | | 12, each during a handover |
| `flood` 16 | B | 336,556 | 317,083 | 3 | 9 | 2 | 1 |
| `moves` 18, with wrong clocks | `589b442e` | 30,104 | 18,402 | 18 | 87 | 19 | 3 |

A is `2704b080` and B is `a37423fd`, each with the command as it was before it landed. Only B and the last have the admission windows.

The first two runs verified no receipt, since the rig called `verify` wrongly. The others verified 200 each. The first upgrade stopped early, because the rig took a right refusal of a move for a failure, as did one short run that is not counted.
Its judge also objected that a gateway of 76339acc has no `booked_ms` and no lookup by key. Its feeds and webhooks were not judged again once the rig allowed for that.

**The upgrade.** With any mix of old and new replicas and gateways, and two replicas of each shard failing, the slowest payment took 1.7 s. The switch cut the old gateways off, as its flag says.

**Moves.** In seed 4 the slowest payment took 1.0 s without faults, and 2.1 s while replicas failed. In seed 18, at the highest load, those were 6.4 and 5.8 s.

**Floods.** Seeds 8 to 12 made blocks small, which did not overload anything, since a frame is not split. Seed 16 put all 14 replicas on one shared core, which did.
It refused 178,166 payments, and none of those paid or spent its key. All but one were the flooding cooperative's. Calls took up to 25 s, as the [known issues](../../README.md#known-issues) say of starved replicas.
Repeats of paid keys fared badly there: 11,783 got a 503, and 1,226 a 429, of which 600 were in batches that were refused whole. A gateway looks up only [1,024 at once](../../docs/limits.md).
In seed 12, four payments of a quiet neighbour of the flood got a 429 while everything failed. That was not traced.

**The past.** [`past.py`](../scripts/moves-from-outside/past.py) asks 166 questions about one cooperative's past, and none of the answers changed in three moves. With the former shard stopped it showed T64, and after a prune H92.
It also flags changes that the documents allow, so read its output: a pruned key is `unknown`, and a return of a pruned credit is a 404, with or without a move.
Two lookups of pruned account changes got a 404. The script was sending a transfer under each one's key at that moment, which probably explains it.

**With the default limits, a shard can take in just under as many cooperatives as a founding shard has.** So one that is alone on its shard can move only to an empty one.

## A green seed hid a stall

Seed 122095 of `sim --gateways --ground slow-disks` had gone red and green with unrelated changes.

| Build | Whom shard 2 benches at 6 s | Its gaps between final blocks | The longest wait |
|---|---|---|---|
| `eb55f895` | Both liars | 3.6 s | 7.05 s |
| `589b442e` | A correct leader, and neither liar | 6.0, 2.0 and 1.5 s | 8.31 s |

Seeds 7700000 to 7700039 kept the 10 s on `eb55f895`, A and `589b442e`, with longest waits of 7.65, 7.34 and 7.31 s. Seed 7700034 fails on all three in the same way, on the booked date of a block whose clocks are far ahead.

## Tests that changed

These are the changes from `eb55f895` to B in the tests' folders and the lab's checker.

- **Eased:** `a_window_that_has_narrowed_does_not_throttle_a_slow_path_for_good` allows 400 blocks where it allowed 150.
- **Slightly eased:** `a_dead_shard_draws_few_frames…` bounds the appointments of relays apart from the other frames.
- **Traded:** two tests of surges allow more refusals, 4,500 for 4,000 and 10,780 for 10,000, and now bound the aborts too.
- The checker is looser only for transfers that name a cooperative which moves. The rest are as strict, or follow a changed design.

## Not tried

Liars, distance, lost packets, power cuts and slow or full disks on real processes; large cooperatives; a successor network after moves; an upgrade through `deploy` and `supervise`, or back again; HTTP/2.
No run used anything later than `589b442e`, so none had H93's fix. The watchers' judge has no forged records to show that it notices each break.
