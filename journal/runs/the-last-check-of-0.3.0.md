# The last check of 0.3.0

This was an independent test, by a language model that had written none of the product. [The outside check](../../testing/outside-check/README.md) recorded what callers sent and got back
on real processes, and judged that against [the promises](../../testing/outside-check/promise-list.md). **No run lost a transfer, paid twice or gave a wrong answer.**
One scenario, `slump`, missed the 10 s, as the known issue [T1](../bugs/t1-the-slump.md) says.

The final runs used a release build of `8ca35a91`. That is the released product but for the later renaming of words, which this check did not run.

## What was added

Six scenarios named `features` use undated keys, payrolls, ISO 20022, names, searches, caps, settlements and blocked accounts together, while a fourth shard is added and cooperatives move to and fro.
They add kills, pauses, empty and old disks, liars, lost quorums, blackouts, a missing store, gateways of four cooperatives, and overload.
The judge now follows a cooperative from shard to shard, so its earlier rules apply across moves too. It has 13 more promises, and rejects 39 doctored records for them. `--quick` leaves those 39 out.

## Every scenario, on new seeds

Up to seven runs went at once, on a shared machine of 32 cores. Most of the final ones ran at the lowest priority, beside the full test suite.

| | Before the last changes | `8ca35a91` |
|---|--:|--:|
| Seeds | 7101 to 7173, and 1 to 8 | 8101 to 8306 |
| Load average | 60 to 275 | 13 to 158 |
| Scenarios | 77 | all 79 |
| Runs | 93 | 82 |
| Held | 73 | 73 |
| Void | 19 | 7 |
| Broken | 1 | 2 |
| Commits | 1,031,286 | 910,739 |
| Receipts verified | 203,401 | 176,622 |
| Reads judged | 382,784 | 329,714 |
| Replicas' disks lost | 1,038 | 723 |
| Moves | 177 | 51 |
| Undated keys | 58,887 | 18,800 |
| Payments of ISO 20022 | 18,517 | 5,790 |
| Runs of payrolls | 12,082 | 7,699 |

The first column is of `61b9ab97`, and in 14 runs of a build with the new pacemaker and the new reads of an account's statement.

A *void* run breaks no promise, and shows nothing about the 10 s, since its recorder was starved. Its money and its answers are judged all the same.
Of the final ones, `batches`, `long-cut` and `full-no-store` held on another seed. `kills`, `amend-outages`, `full-disks` and `overload` were not run again, so **their 10 s are not shown on the final build**.
The longest wait in a run that held was 9.9 s, in `features-surge`, which leaves no margin on so busy a machine. Callers were refused 33,574 times while there were quorums, which is the known issue N13.

## Every failure

| Run | What it showed | Cause | Outcome |
|---|---|---|---|
| `slump`, 8205 | 5,552 waits of over 10 s, and up to 22 s | All replicas share one core with 100 busy loops | Known issue T1 |
| `shared-date`, 8147 | P27: a key was called premature while all clocks were right | The check's fault. The caller's own clock leapt by 80 s, 5 ms before the first node's did. The answer was true | The judge counts the callers' clock, with two doctorings. A second reader found it as strict for every other call. |
| `python-client`, 7146 | P29: the client's feed was not the statement | The check's fault. Python's entries have gained three fields, which were empty | The judge takes exactly those empty values, with two doctorings. A second reader found it as strict. The same record then holds |
| `many-clocks`, 8167, which is not counted above | No gateway started, and the run was stopped | The check's fault. The lab gave the replicas the gateways' ports, since it saw no claim on them in the run's own namespace | The run claims them there too. Seed 8306 held |

Two rules were wrong in their first drafts. One compared a proof's height with an entry's, without the 10¹² of a move. The other wanted every search to have all that was committed before it.
The documents promise that only of a search that finds nothing. So a search that finds a payment may lack a return which another gateway has just confirmed, unless the caller sends `Tallyport-Seen`.

One lead was not followed to its end. After a blackout, dozens of searches at a gateway with an old disk took 5 to 11 s each, and returns waited behind them, while plain transfers went on.
The load average was 150, and without the recorder's stalls the longest was 6.2 s. That scenario, `features-tenants`, held on the final build with 3.6 s.

## Upgrades

[`upgrade.py`](../scripts/upgrades/upgrade.py) now goes on to format 3. It deploys two shards on seven folders with the old release, and eight threads pay through that release's own Python client during the upgrade and `amend format 3`.
It then repeats every key, payroll and ISO 20022 id, verifies old receipts, and compares statements, balances, webhooks and exports with what callers were told. Last it restores old backups, and loses and rebuilds a shard.

| From | To | Transfers under load | Entries | Verdict |
|---|---|--:|--:|---|
| 0.1.0, `02298fda` | `8ca35a91` | 1,150 | 10,026 | Whole |
| 0.2.0, `76339acc` | `8ca35a91` | 1,981 | 12,399 | Whole |

Both were whole on `61b9ab97` too, where [`format-3-in-service.py`](../scripts/upgrades/format-3-in-service.py) also passed, with 4,106 payments. A payroll of 3,000 lines that was killed under the old release had its rest paid once, under a new name.

The upgrade found one sentence that promised too much. The payroll's page said that a payroll which an earlier release had been declined exits 2. Release 0.1.0 kept a decline only in its own folder,
so the new command pays such a payroll, once, as 0.1.0 did on a machine without that record. Nobody is paid twice, and the script now expects that payment.

## Not checked

The list of promises marks what is not judged. Among this release's features that is returns by pacs.004, opting out of names, the five and seven days of once-keys, full tables of keys,
and moves together with power cuts, wrong clocks or real distance.

The commits between `61b9ab97` and release 0.3.0 were squashed into `046401e0`, so those that this record names are not in the history.
