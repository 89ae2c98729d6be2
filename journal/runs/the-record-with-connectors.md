# The record, with payrolls, ISO 20022 and webhooks

An independent test, by a language model, ran [the load program and checker](../scripts/core/record/run.sh) on release binaries, after the fixes that followed 0.2.0.

## What is new in the record

| Now recorded | Checked against the books |
|---|---|
| Payrolls and single commands, from two folders at once, killed and paused | Nobody is paid twice or by half. Exit codes, each line's outcome and `paid_now` are true. The folder's next read has the payment |
| ISO 20022: payments, returns, questions, resends with new times, and rivals under one `TxId` or `UETR` at two gateways | An id pays once. `ACSC`, `RJCT` and `AM05` are true |
| Every gateway's webhook, to a receiver that fails 3% of messages | Each is signed. Nothing is skipped or changed. An event has one id everywhere |
| One client's calls over HTTP/2 | As for all others |

New faults replace a whole machine by one amendment, restart replicas while they start, and stop them in good order. Prunes under load now have a past of 43 days. The checker caught 22 of 22 damaged copies of a record.
Issues, redemptions, corrections of payrolls, camt.053 and the console are still not in the record.

## The runs

There were 22 runs of 60 to 140 s, on two or three shards: 357,693 JSON requests, 985,099 entries and 1,223 faults. They had six cores of a machine whose load was between 60 and 400.

| Seeds | Chief faults |
|---|---|
| 1, 19 | Prunes, with restarts or failing stores |
| 3, 6, 22, 30 | The upgrade from 0.2.0 and back, with amendments, new machines or outages |
| 5, 13, 15, 16, 23, 25 | New machines and seats, failing stores, rekeys, damaged logs |
| 7, 17, 26, 28 | Liars and colluders, with outages, distance or wrong clocks |
| 8, 27 | Steps of a shard's date |
| 9, 10, 11, 21 | Resumes, an outage of over 70 s, three old disks, blackouts with damaged files |

**No run lost a commit, paid twice or gave a stale read,** but for seed 3, whose gateways of 0.2.0 paid resends with new times, as the changelog warns. The load now keeps the time during an upgrade.

| What broke | Verdict |
|---|---|
| Commands hung beside a paused one | [H80](../bugs/h80-a-paused-transfer-hung-its-folder.md), fixed |
| Payrolls took minutes after changes of seat. In seed 30, returns of old credits took up to 15 s at new gateways | [T56](../bugs/t56-old-entries-waited-for-turns.md), fixed. The returns were not traced, but the same load without the upgrade had none after the fix |
| ISO 20022 took over 10 s, in most runs | Mostly [T46](../bugs/t46-iso-payments-wait-for-history.md). The rest led to a distant gateway that a near one starved for over 30 s, which is T55. After its fix that took 3.4 s |
| Reservations ended early when dates stepped | Taken for [N26](../bugs/n26-a-wrong-date-ends-reservations.md) |

Three more runs, seeds 32, 34 and 36, had the first two fixes, and the last two also T55's. Their 122,735 requests had no wrong answer.

## Untraced

- Seeds 34 and 36 still had 6 and 120 ISO transactions of over 10 s, at gateways that had answered before. JSON transfers took at most 6 s. Seed 36's gateways were short of CPU, and seed 34 had liars.
- Just after an outage, a payroll can exit 3 although its shards have been well for 10 of its 15 s.
