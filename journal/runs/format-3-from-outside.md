# Format 3 from outside, and under wrong dates

This was an independent test, by a language model that had written none of the code. It used debug builds, on eight cores of a machine whose load was mostly between 50 and 260.
**No run lost a transfer, paid twice or changed a final figure.** It found [T63](../bugs/t63-a-starting-gateway-signed-with-the-old-key.md), and showed that a gap which the journal had listed was a wrong answer, [W138](../bugs/w138-pruned-entries-were-booked-ahead.md). It fixed both, and nobody else has checked those fixes.

## The outside check

46 of its 72 scenarios ran on seeds from 7101 to 7303, in 54 runs. They had 591,013 commits, 10,163 refusals, 118,827 receipts, 226,801 reads and 601 lost disks. The longest wait that counted was 8.5 s.
The first 22 runs were of `f96db375`. The others had undated keys and the fix of W138, and the last six that of T63 too. `--quick` then passed as well.

| Verdict | Runs | Trace |
|---|--:|---|
| Held | 44 | |
| Void | 6 | The recorder stalled in `lapses-liars`, `long-cut`, `disks`, `hung-disks`, `quorum` and `partitions`. They broke nothing, show nothing of the 10 s, and were not run again |
| P9 broken | 2 | `power` and `mayhem` had a third of their load refused or aborted. Four runs and other tests shared the cores at a load of 140. The recorder stalled for 80 s and 103 s, and in `power` gateways answered 429 from the first seconds. To test that cause, each seed ran once more on four cores at a load of about 50, and held |
| P94 broken | 1 | The check was wrong. `upgrade` now ends in format 3, and three proofs were held against the first manifest. It takes the last one now, and the same seed held |
| P26 broken | 1 | `seats-liars` showed T63. The same seed held after the fix, but its timing differs |

The new scenario `switch` takes a network from format 2 to 3 under load, while replicas miss the switch or return with older disks. It held on three seeds. The judge now also holds each statement to a booked date that never falls.

These did not run: `calm`, `kills`, `pauses`, `handover`, `quiet`, `cuts`, `long-cut-traces`, `overload`, `slump`, `starved`, `starved-liars`, `in-turn`, `in-turn-busy`, `forged-grants`, `floods`, `id-pile`, `receipts`, `lapses`, both of the crowd, and the four with real distances.
`light` and `short` ran only in `--quick`. No scenario sends an undated key or ISO 20022, or mixes releases in service.

## Wrong dates

[A script](../scripts/clocks/wrong-dates.py) gives each of two shards its own clock, and moves them by 90 s to 400 days either way, with and without outages. Readers have either shard's clock, or the right one.
Its 16 runs had 138 changes of clocks, 62 outages and 5 resumes, and eight began in format 2. Three ended early at a mistake in the script, before they compared reports.

| Check | Count | Broken |
|---|--:|--:|
| A final figure or matrix is the same when it is read again. Every matrix had opposite settlements | 1,530 | 0 |
| A period's statement, its camt.053 and the last period's closing balance agree | 1,812 | 0 |
| An exported entry has its statement's balance and booked date | 336 | See below |
| A reservation does not end early, with 20 s allowed for each jump ahead | 73 | 0 |
| A credit can be returned after the leaps | 124 | 0 |
| A long reservation can be accepted after them | 9 | 0 |

The first two runs found rows missing from the export. The script was wrong: an export goes by own dates, and documents that it has no row beyond its end. So an entry that is dated 400 days ahead is in no export until then, though it counts in today's period.
Five transfers exited 2. Their messages were not kept, and they were probably refused for the clock.

| A reservation of 40 s, with this after 5 s | Ended after | Due |
|---|--:|--:|
| The switch to format 3 | 40 s | 40 s |
| An outage of 25 s | 56 s | 55 s, and the restart |
| The payee's shard leaps 400 days | 41 s | 40 s |
| The payer's shard falls 400 days | 41 s | 40 s |
| It comes back | 30 s | 30 s |

After an outage of two days and 90 minutes, an idle shard's booked date caught up in 77 s. The end of a return window was not reached, since no wrong date brings it nearer.

## The simulator

620 new seeds, from 711000 on, all passed. They were in each mode of CONTRIBUTING.md, and in `--gateways --returns`. 108 had `--once-keys`, and 228 had `--switch`. Those two flags cannot be combined.
