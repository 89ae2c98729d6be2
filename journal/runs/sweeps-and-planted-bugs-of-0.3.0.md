# Sweeps, planted bugs and changed tests of 0.3.0

This was an independent test, by a language model that had written none of the product. It used about seven cores of a busy machine.
**No run lost a transfer, paid twice or gave a wrong answer.** Of 4,480 new seeds 13 failed. Seven of those missed the 10 s between distant sites, in ways that are known issues.
The planted bugs had been impossible to run since format 3, and one fault test had been eased. Both are mended.

## The long tests

These are the tests of `./test.sh --long`, run from their own programs so that they kept to a few cores.

| Test | Commit | Result |
|---|---|---|
| The three longest model checks | `9718893c` | All passed, the slowest in 23 minutes. The ledger's code has since changed only in names |
| The runbook's sequences 0 to 23 | `9718893c` | 24 of 24 passed |
| The runbook's sequences 2000 to 2023 | `c89f360f` | 24 of 24 passed |

## New seeds of the simulator

A sweep ran ten seeds of each mode in turn. Mode number *m* began at the sweep's first seed plus 10,000 *m*.
The modes were the 13 of [the contributors' guide](../../CONTRIBUTING.md), in its order, and two more:
`--gateways --returns --amendments --moves --add-shard` and `--gateways --ground distant --amendments --switch`.

| Build | First seed | Modes | Seeds | Failed |
|---|---|---|---:|---:|
| `61b9ab97` | 30000000 | All 15 | 1,110 | 4 |
| `b448b595`, with moving cooperatives at their full size | 31000000 | `--amendments --moves --reservations --once-keys --agent` | 100 | 0 |
| A draft of [the shorter timeouts](../decisions/shorter-timeouts-between-sites.md) | 32000000 | All 15 | 910 | 2 |
| `38a8e8dd` | 33000000 | Five, with gateways or distant sites | 510 | 2 |
| `8ca35a91`, which is the released product but for a renaming | 34000000 | All 15 | 1,850 | 5 |

| Seeds | What failed | Cause | How it ended |
|---|---|---|---|
| 30140025, 30140029, 32140058, 34140008, 34140092, 34140119 | Outcomes took over 10 s, between sites 200 ms apart | The switch of format, a change of seat or both began a term in the 10 s after an outage, beside faulty replicas | [T48](../bugs/t48-a-seat-just-after-an-outage.md), whose line now names the switch too. That is 6 of the 250 seeds of the last mode. They were matched by their faults and their blocks' times, and one request was followed |
| 32100009 | One outcome took over 10 s after a blackout of distant sites | A shard with a liar and a dead replica had its second block 3.8 s after the power was back. On `61b9ab97` the same seed's longest wait is 9.2 s | [T10](../bugs/t10-refusals-with-room.md), by its conditions. The one request was not followed hop by hop |
| 34100042 | A transfer was refused unsent, although its shards had quorums | It was sent before a distant network's first block, and two liars in each shard slowed the next ones. It fails on `61b9ab97` too | [N13](../bugs/n13-refusals-with-quorums.md) or [T67](../bugs/t67-a-window-is-slow-to-grow.md), by its conditions. The window was not traced |
| 34110089 | A replica kept 2 KB of history beyond its limit for over 10 s | It had restarted on a slow disk | New, and open as [U26](../bugs/u26-history-is-pruned-late-after-a-restart.md) |
| 30140013 | A learner never got ready | It was down from before its nomination until after a new term had begun, and nobody told it of the epoch. A real learner cannot start from so old a manifest | Fixed in `133535ad`, which removes a condition. The seed is a test |
| 30130043 | "A hold or a stream is stuck" | A copy was still going on, into a shard that needed a replica with a slow disk. That shard's blocks were up to 2 s apart meanwhile | The check was wrong, as [below](#the-audit) |
| 33000021, 33020071 | A booked date fell by 999 ms, in 2106 | The clocks were beyond 2106 in a shard's first block, and the simulator's manifest has no planned date. So that block was booked in the last second that a header can name, which is a stated limit | The check was wrong, and now holds such a shard to that second, within which it allows a fall. The first seed is a test |

## Planted bugs

**No planted bug could be run from `2fbfa265` until `b448b595`.** `the-clock-follows-the-date` named a field that had been renamed, and most bugs share one build.
`run --check`, which CI runs, only compares text. It still does, so only a whole run shows that every bug compiles.

With that line mended, all 216 were run on `864bc380`, and 214 were caught by every test that they name. That took about 50 minutes on about five cores, of which one model check took 23.

| Survivor | Why | Now |
|---|---|---|
| `count-a-retired-key` | Votes are now checked in batches, by another function. The old one only judges proofs of equivocation, and no test gave it a retired key | The bug is in the new function. `blame-for-a-retired-key` is in the old one, with a new test |
| `gateway-ends-unsigned` | It changed only format 2's branch, and its tests run in format 3. So no test reached that branch | The bug is in both branches, and its test runs in both formats |

There are now 217. On `c89f360f`, 57 were run and all were caught: those three, the one that had not compiled, and the others whose patch, changed file or test's file had changed since `864bc380`.
Seven more had such a change, and were **not run again**, since each takes all of the simulator's fixed seeds: `freeze-tells-nobody`, `never-dial`, `never-step-back`, `vote-after-wipe`, `vote-before-fsync`, `voter-times-out` and `wait-for-a-still-shard`.
Nor were the other 153. The shared build of all bugs passes `cargo check` after the renaming.

## The audit

[An earlier audit](limits-signing-and-changed-tests.md#changed-tests) covers the changes up to `4032fbfa`. This one read each later change that removed a line from a test, a checker, the simulator or a planted bug.
For the earlier changes it read the models, the replica's tests of lapses and fences, and the lab's checker again. For payrolls and ISO 20022 it only compared the names of the tests with the journal's tables.

| Change | Verdict |
|---|---|
| The simulator's large seeds, in `35af1ead` | **Eased.** Seed 12 failed with 180,000 accounts, and seeds with moves were put back to 50,000. A trace shows three copies that advance steadily and never begin again, so the check was wrong: it gave a copy of any size 10 s. `f09561d9` restores the size. The deadlines now count from when a copy last got further than it had ever been, so one that keeps beginning again still fails. A second reader accepted that, and noted that it is **less strict in time**: a copy that crawls now passes, and so does a stuck hold for as long as a copy advances |
| The client's narrowed window, with 400 blocks for 150 | **Eased,** as [was known](moves-and-upgrades-from-outside.md#tests-that-changed). The strict test is back, and is marked as T67 |
| The client's surges, and `a_dead_shard_draws_few_frames…` | They allow more refusals, and fewer aborts. That follows the design, and was not restored |
| `do_dates_disagree` | It adds one excuse: the destination is catching up after a leap, and the source is over four minutes ahead. The ledger declines from five. Otherwise it is no looser |
| The gateway's `line.rs` and `crowds.rs` | The old cases keep their limits, on a line that has already refused a call. A new case pins the 1.5 s. `starve` stops the gateway for longer, which is harder |
| The ISO 20022 register's test, and the refused move's | A field that is now accepted gave way to one that is still refused. More cooperatives keep a share as small as it was. Both demand the same |
| The burst at a distant gateway | It was cut from 60 messages to 4, and restored in `5a884b60` |
| The model and the replica's tests of lapses | No replica signs a lapse any more. A lapsed attempt is still tested, and so is the verifier of stored lapses |
| The replica's flood, which is twice as large | Its queue no longer serves the newest first, so the test demands progress in place of that |
| `tcp/coalescing.rs` | Each of its five cases is in `reactor.rs` |
| The council's model | It follows the signing rule, with three rounds for two and one more twin. It no longer models a resume. It allows a contested round to stall without the last shard, which SECURITY.md states |
| The ledger's `amendments.rs` | Its helpers moved to the harness, and no assertion went |
| The attacks' bench of 3 s | Liars lead more often, which is harder. No attack on real processes there has the default of 60 s |
| The lab's checker | It is looser only for a transfer that names a cooperative which moves |
| Two frames a block, in `shuttle.rs` and the stopwatch | They pin the new design as exactly as the old |
| The outside check's empty names, in `a2c7fa39` | It is as strict: a name that the client invents or omits still matches no statement |

No `#[ignore]` and no skip has been added since `76339acc`. Each new expected failure names a known issue.

The switches that are off by default are the trial format, the timeline's log, and a client's `stands_witness` and `coalesces_wakeups`.
The last two did not name their journal entries, and one gave a cost that it no longer had. Both comments are corrected.

The commits between `61b9ab97` and release 0.3.0 were squashed into `046401e0`, so those that this record names are not in the history.
