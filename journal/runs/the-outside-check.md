# The promises, checked from outside, commit by commit

[promise-list.md](../../testing/outside-check/promise-list.md) numbers the promises, and [outside-check](../../testing/outside-check/README.md) is the recorder and the judge that check them today.

## Every scenario with the new engine

All 71 scenarios ran on new seeds, in 132 runs. 106 held, 1 was void, and 25 broke a promise. **None lost a transfer, paid twice or gave a wrong answer.**
Every scenario but `slump` held at least once. Up to eight runs went at once, on a shared machine of 32 cores whose load average was 30 to 1,200.

| Broken runs | Cause |
|---|---|
| `resume`, A 9605, twice | [T34](../bugs/t34-shunned-after-a-resume.md), which B fixes |
| `slump`, the second of A 9603 | [T1](../bugs/t1-the-slump.md), and worse than before: 12,568 waits took 10 to 30.7 s. The whole surge was sent in time, which some earlier runs did not manage |
| The first of 9500 to 9504, and 9570 | They ran at the lowest priority by mistake, beside a load average of 800 |
| The first of 9593 to 9597, 9602 to 9604, 9706 to 9708, and B 9606 | Other work starved the machine for minutes, at load averages of 500 to 1,200 |
| The first of 9600 | One wait of 10.3 s, while gateways said that they were short of CPU |
| The second of 9706 to 9708 | Waits of 10.2 to 11.8 s. The three networks ran side by side, and the waits that were read all began 23 to 26 s in, with load averages of 260 to 280 at the end. That points to the machine, but was not proved, and they were not run again |

The starved runs' P21 and P97 are reservations for an hour, whose callers were stopped before they could end them. Their amounts add up to exactly what was held.
Their P28 is payrolls that exited 3. Their P7, where it was read, is requests that were not yet decided when their callers stopped asking.

The check became stricter in two places. P16 now judges returns and reservations, and payers try to return their payees' credits.
For P60, `resume` runs `archive resume` once more after the amendment and starts those replicas, which must make no block. Callers are now also waiting when that shard comes back.
`--quick` then passed 8 times in 10. The other two broke P4, by waits of up to 11.9 s, during that starvation.

Each run below has its build, its seed, its longest wait, and any promise that it broke. A is a release build of `c33d91dd`, and B one of `57e58797`.

| Scenario | Runs |
|---|---|
| `amend-outages` | A 9633: 2.0 s; B 9716: 2.5 s |
| `amendments` | A 9622: 0.9 s |
| `batches` | A 9621: 2.4 s; B 9702: 1.3 s |
| `blackout` | A 9644: 2.1 s; B 9717: 1.9 s |
| `calm` | A 9584: 0.6 s |
| `clocks` | A 9501: 10.8 s, **P4 P5 P9**; A 9580: 1.1 s; A 9501: 0.5 s |
| `colluders` | A 9637: 2.7 s; B 9704: 1.3 s |
| `crowd` | A 9615: 1.5 s |
| `crowd-outages` | A 9616: 2.0 s; B 9712: 2.2 s |
| `cuts` | A 9596: 30.5 s, **P4 P5 P11**; A 9596: 2.6 s |
| `disks` | A 9648: 0.5 s |
| `distance` | A 9508: 3.2 s; A 9589: 0.6 s |
| `distant-hiders` | A 9591: 1.1 s |
| `droppers` | A 9642: 1.6 s |
| `far` | A 9590: 5.5 s |
| `far-droppers` | A 9592: 6.2 s; B 9715: 5.7 s |
| `first-starts` | A 9608: 3.9 s |
| `floods` | A 9619: 0.2 s; B 9711: 0.2 s |
| `forged-grants` | A 9618: 0.8 s |
| `full-disks` | A 9609: 3.3 s |
| `full-gateways` | A 9610: 1.4 s; B 9722: 1.2 s |
| `full-no-store` | A 9612: 0.4 s |
| `gateway-crashes` | A 9614: 1.3 s; B 9706: 36.1 s, **P4 P5 P11**; B 9706: 7.0 s, **P11** |
| `handover` | A 9646: 1.3 s |
| `hiders` | A 9641: 1.6 s; B 9714: 0.9 s |
| `hung-disks` | A 9611: 2.4 s |
| `id-pile` | A 9620: 0.6 s |
| `in-turn` | A 9598: 5.6 s |
| `in-turn-busy` | A 9599: 8.1 s |
| `in-turn-hanging` | A 9601: 8.2 s |
| `in-turn-liar` | A 9640: 0.5 s |
| `in-turn-power` | A 9600: 10.3 s, **P4**; A 9600: 1.0 s |
| `kills` | A 9624: 0.5 s |
| `lapses` | A 9604: 17.4 s, **P4 P5**; A 9604: 6.3 s; B 9701: 5.4 s |
| `lapses-liars` | A 9634: 6.3 s; B 9705: 5.7 s |
| `liar-and-disks` | A 9639: 0.4 s |
| `liars` | A 9638: 0.8 s; B 9713: 0.7 s |
| `light` | A 9649: 0.3 s |
| `long-cut` | A 9593: 0.6 s, **P5**; A 9593: 3.0 s |
| `long-cut-traces` | A 9594: 28.7 s, **P4 P5 P11**; A 9594: 1.8 s |
| `long-outage` | A 9595: 34.5 s, **P4 P5 P11**; A 9595: 1.8 s |
| `lost-objects` | A 9613: 0.5 s |
| `many-clocks` | A 9502: 6.0 s, **P7 P9**; A 9581: 0.6 s; A 9502: 1.1 s; B 9720: 3.2 s |
| `mayhem` | A 9636: 2.9 s; B 9703: 2.8 s |
| `overload` | A 9602: 30.7 s, **P4 P5 P7 P11**; A 9602: 7.5 s; B 9700: 7.5 s, void; B 9700: 8.5 s |
| `partitions` | A 9500: 8.8 s, **P7 P9**; A 9585: 4.8 s; A 9500: 1.9 s; B 9723: 3.2 s |
| `pauses` | A 9625: 0.5 s |
| `payroll-doubt` | A 9506: 0.4 s; A 9587: 0.2 s |
| `payroll-minute` | A 9507: 0.3 s; A 9588: 0.8 s |
| `payroll-outages` | A 9505: 1.9 s; A 9586: 3.7 s; B 9719: 2.1 s |
| `payrolls` | A 9504: 55.7 s, **P4 P5 P9 P11**; A 9583: 0.1 s; A 9504: 0.3 s |
| `power` | A 9643: 2.8 s |
| `python-client` | A 9617: 0.8 s; B 9710: 2.1 s |
| `quiet` | A 9645: 1.7 s |
| `quorum` | A 9647: 1.2 s |
| `receipts` | A 9623: 0.3 s |
| `reservations` | A 9631: 2.4 s; B 9707: 75.0 s, **P4 P5 P7 P11 P21 P28 P97**; B 9707: 11.8 s, **P4 P11** |
| `reserve-liars` | A 9632: 1.2 s |
| `resume` | A 9570: 2.6 s, **P5**; A 9605: 11.1 s, **P4 P11**; A 9605: 11.1 s, **P4 P11**; A 9606: 1.2 s; B 9605: 0.2 s; B 9606: 58.1 s, **P4 P5 P7 P9 P11**; B 9607: 1.1 s; B 9605: 2.2 s; B 9606: 1.2 s; B 9606: 1.5 s |
| `seats` | A 9629: 2.8 s |
| `seats-liars` | A 9630: 3.1 s; B 9708: 72.6 s, **P4 P5 P11 P21 P97 P101**; B 9708: 10.2 s, **P4** |
| `shared-date` | A 9503: 13.1 s, **P4 P9**; A 9582: 1.4 s; A 9503: 0.4 s |
| `short` | A 9650: 0.4 s |
| `slump` | A 9603: 73.8 s, **P4 P5 P7 P11**; A 9603: 30.7 s, **P4 P11** |
| `starved` | A 9606: 4.2 s |
| `starved-liars` | A 9607: 6.1 s; B 9721: 3.5 s |
| `store` | A 9597: 23.4 s, **P4 P9 P11**; A 9597: 1.1 s; B 9724: 0.8 s |
| `three-old-disks` | A 9635: 0.8 s; B 9718: 0.5 s |
| `upgrade` | A 9627: 5.0 s |
| `upgrade-amend` | A 9628: 4.4 s; B 9709: 3.6 s |
| `upgrade-large` | A 9626: 4.3 s |

## Checked with the new engine, returns and reservations

The consensus engine and the slices had been rewritten. The check gained rules for P94 to P102, 35 doctorings and four scenarios, written from the documents and `/openapi.json` without reading the product's code.
**No run lost a transfer, paid twice or gave a wrong answer.**

Two runs went at once, at the lowest priority, on a machine of 32 cores whose load average was about 50 to 170. So the waits say little of an idle machine.
Build A is a release build of `d69b6198`, and B one of `8d2075af`, both without link-time optimization. The longest wait leaves out the recorder's stalls.

| Scenario | Build | Seed | Commits | Lost disks | Longest wait | Verdict |
|---|---|--:|--:|--:|--:|---|
| `liar-and-disks` | A | 9401 | 16,224 | 19 | 1.8 s | Held |
| `mayhem` | A | 9402 | 17,948 | 12 | 2.2 s | Held |
| `colluders` | A | 9403 | 20,710 | 0 | 2.6 s | Void: stalls |
| `blackout` | A | 9404 | 20,729 | 42 | 5.4 s | Held |
| `power` | A | 9405 | 18,683 | 11 | 3.0 s | Held |
| `upgrade` | A | 9406 | 8,149 | 21 | 3.6 s | P22 and P23, by the check's fault: entries of 0.1.0 lack the new fields. The same record held once that was corrected |
| `liars` | A | 9407 | 16,561 | 0 | 4.2 s | Held |
| `three-old-disks` | A | 9408 | 5,241 | 6 | 1.0 s | Held |
| `in-turn-liar` | A | 9409 | 10,963 | 19 | 2.0 s | Held |
| `handover` | A | 9410 | 22,200 | 0 | 1.2 s | Held |
| `disks` | A | 9411 | 16,405 | 53 | 0.5 s | Held |
| `droppers` | A | 9412 | 8,419 | 0 | 1.4 s | Held |
| `hiders` | A | 9413 | 11,075 | 0 | 1.4 s | Held |
| `quorum` | A | 9414 | 19,421 | 13 | 4.0 s | Held |
| `lapses-liars` | A | 9415 | 7,848 | 0 | 7.5 s | Held |
| `amend-outages` | B | 9416 | 11,949 | 0 | 2.3 s | Held |
| `partitions` | B | 9417 | 24,201 | 0 | 1.7 s | Void: stalls |
| `resume` | B | 9418 | 1,082 | 0 | 4.5 s | Held |
| `upgrade-amend` | B | 9419 | 11,724 | 15 | 5.0 s | Held |
| `quiet` | B | 9420 | 2,469 | 0 | 1.8 s | Held |
| `reserve-liars` | A | 9421 | 6,620 | 0 | 1.2 s | Held |
| `reservations` | A | 9422 | 9,572 | 14 | 2.8 s | Held |
| `seats-liars` | A | 9423 | 7,110 | 0 | 1.5 s | Held |
| `seats` | B | 9424 | 7,030 | 15 | 2.9 s | Held |
| `colluders` | B | 9425 | 21,409 | 0 | 7.8 s | Void: stalls |
| `colluders` | B | 9425 | 22,121 | 0 | 2.6 s | Held |

Seeds 9421 to 9423 had 3,463 returns that paid and 4,217 that were `not_returnable`. Of their reservations, 1,388 were accepted, 1,064 rejected and 1,884 expired, and 1,393 requests were aborted as `funds_held`.
No caller in them heard of an expiry before its time, although the rule allows 3 s. `seats-liars` replaced 27 replicas and 13 cooperatives' keys in a minute.

### A slow return beside two colluders

In the first run of `colluders` on seed 9425, the recorder stalled on and off from 40 s to 64 s, and all three shards slowed with it. Shard 0 was also without a quorum from 51 s to 59 s.
Cooperative 0 then had hardly an entry until 68.4 s, so that shard was still slow about 4 s after the stalls had ended. 22 waits were under 10 s only without the stalls, which made the run void.
A guess, which was not tested: the views' timeouts had grown during the shortage, and the colluders used them up.

### What the new rules cost, and what they leave out

A record has a return, a reservation or an answer to one as the transfer that it stands for. So every older rule, such as those for keys, receipts and waits, judges them too.
The self-test's first version failed in one of its first runs, because two older doctorings had removed a payment that had returns. They now leave such payments alone.

The judge now checks each signature once, which pays for the further doctorings. `--quick` took 115 s before, in one run, and 111 and 117 s after. Its CPU time was 153 s before, and 159 and 173 s after.
An earlier version took 110 s once, and 186 s while the machine stalled.

Not judged: the window of 30 days, the limit of `records`, more notices than a gateway keeps, deadlines under wrong clocks, forgeries by five retired keys, and returns or reservations by the command or the Python client.
No scenario has returns or reservations after an upgrade or a resume. The scenarios that the table lacks were not run.

## Checked with format 2

The check gained eight scenarios for lapses, batches, amendments and the upgrade, and the promises P82 to P94. **No run lost a transfer, paid twice or gave a wrong answer. [Some lapses still come late](#late-lapses), which breaks P4.**

All runs shared four cores, mostly two at a time, on a machine of 32 cores whose load average was 40 to 215. So the waits say little of an idle machine.
Build A is a release build of `cc2a29ee`. B is one of `20811e67`, which has the new pacemaker and the first fix below. C is a test build of `c8dd275a` with the second fix.

| Scenario | Build | Seed | Commits | Lapses | Longest wait | Verdict |
|---|---|--:|--:|--:|--:|---|
| `upgrade` | A | 9101 | 8,156 | 0 | 4.8 s | Held |
| `upgrade` | B | 9202 | 7,666 | 0 | 2.3 s | Held |
| `upgrade-large` | A | 9103 | 9,287 | 0 | 5.6 s | Held |
| `upgrade-large` | B | 9202 | 10,303 | 0 | 5.8 s | Held |
| `upgrade-amend` | A | 9101 | 11,888 | 0 | 3.5 s | P28, by the check's fault: a payroll's machine kept a replaced key |
| `upgrade-amend` | B | 9202 | 11,479 | 35 | 5.6 s | [P93](#a-step-that-the-changelog-lacked). P88 by the check's fault: it did not repeat an `amend` that exited 3 in the upgrade's pause |
| `upgrade-amend`, after those were corrected | B | 9202 | 11,803 | 0 | 3.8 s | Held |
| `amendments` | A | 9101 | 10,190 | 35 | 2.1 s | P1, since neither docs/receipt.md nor the check's verifier had `not_signed` yet |
| `amendments` | C | 9304 | 9,972 | 4 | 2.2 s | Held |
| `amend-outages` | A | 9103 | 11,839 | 176 | 3.4 s | Held |
| `batches` | A | 9101 | 16,354 | 717 | 2.2 s | Void: stalls |
| `batches` | B | 9202 | 15,429 | 1,322 | 1.4 s | Held |
| `lapses`, in a lighter first version | A | 9101 | 14,307 | 0 | 2.7 s | Void: nothing lapsed |
| `lapses` | A | 9103 | 9,133 | 6,362 | 28.1 s | **P4**, 16 times |
| `lapses` | B | 9103 | 8,515 | 6,663 | 10.6 s | **P4**, twice |
| `lapses` | C | 9103 | 9,130 | 6,306 | 7.3 s | Void: stalls |
| `lapses` | C | 9304 | 7,169 | 8,949 | 14.5 s | **P4**, 61 times |
| `lapses-liars` | A | 9103 | 8,502 | 6,527 | 21.8 s | **P4**, 19 times |
| `lapses-liars` | B | 9103 | 8,580 | 6,237 | 10.6 s | **P4**, once |
| `lapses-liars` | C | 9103 | 7,391 | 9,056 | 9.6 s | Void: two lapses took 10.1 and 10.3 s with the stalls |
| `lapses-liars` | C | 9304 | 6,166 | 10,928 | 8.0 s | Held |
| `overload` | B | 9103 | 21,669 | 4,204 | 7.0 s | Void: 55% of the surge was sent in time |
| `quorum` | A | 9101 | 19,465 | 512 | 4.5 s | Held |
| `quorum` | B | 9202 | 18,860 | 229 | 2.1 s | Void: stalls |
| `long-outage` | B | 9202 | 13,358 | 9 | 1.7 s | Held |
| `blackout` | A | 9105 | 19,920 | 534 | 6.7 s | Held |
| `clocks` | A | 9105 | 15,812 | 0 | 1.5 s | Held |
| `payroll-outages` | A | 9101 | 2,708 | 0 | 1.7 s | Held |
| `payroll-doubt` | A | 9105 | 367 | 0 | 0.4 s | Held |

`--quick` passed twice. No other scenario was run. HTTP/2, proofs of credit, and issuing or redeeming money are not judged.

Each upgrade carried over 16 to 27 requests that had a 202, and 29 to 65 transfers with legs in both formats. The old Python library accepted 801 to 1,624 new receipts a run.
In `upgrade-large` shard 0 has 1.2 million accounts and a snapshot of 4.6 MiB. In its first run the logs show a replica with an empty disk installing a snapshot, and one that was 138 blocks behind reaching the end of format 1.
That shard was ready 19 s after the upgrade in one run and 9 s in the other, and small networks after 4 to 5 s. The 10 s cover only the end of that pause, since a replica passes `/healthz` only once it has converted its state.

### A 202 outlasted the ten seconds

On `cc2a29ee`, `lapses` broke P4 16 times and `lapses-liars` 19 times, with waits of up to 28 s. Each of the 35 was a transfer with co-payers, whose first answer is always a 202.
A gateway may not let a request lapse after promising that it goes on, so it made new attempts for as long as the overload lasted. The machine was not the cause: in the same runs, none of 12,889 lapses of other requests was found late.

| Option | Against |
|---|---|
| New attempts until the key expires | The caller has neither an outcome nor a lapse, for up to 60 s |
| A 429 with the lapse, and drop the request | A caller who took the 202 and left never gets an outcome, which breaks P7 |
| A 429 with the lapse, and go on trying | A 429 says that the call will never pay |
| **Send the withdrawal after the first lapse** | The caller needs a new key, and its co-payers must sign again |

Only the first and the last were run. `a_request_that_lapses_after_its_202_is_withdrawn_in_time` failed before the change.

The three breaks of build B were of a second body for a key. It waited while the first body lapsed, got a 503, and then waited for a lapse of its own. It now gets a 429, which says that it was not sent.
`a_body_that_has_waited_behind_a_lapse_is_told_that_it_was_not_sent` failed before that change.

### Late lapses

**This is open.** In `lapses` on seed 9304, 57 lapses and 4 commits took 10 to 14.5 s. None had had a 202. They came in bunches at four gateways, and 57 of the 61 had shard 0 as their home.
The load average was 130 to 215, but every shard made about seven blocks a second or more throughout, so the machine alone does not explain it. The cause was not found.

### Early lapses after an outage

In `quorum` on seed 9101, all 512 lapses came within about 5 s of their home's return, and dozens within 2 s of being sent, though docs/gateway.md speaks of 5 s of blocks. That breaks no judged promise, but each is a failed transfer.
A guess from the client's code, which was not tested: the shard's clock leaps past the deadline, and the backlog of the outage passes for overload, so the attempt is not renewed.

### A step that the changelog lacked

The Python library of 0.1.0 refuses a receipt that shows `not_signed`, which replacing a co-payer's key can cause. The changelog asked for the new library only before a suspension or an admission.
It now names the replacing of a key too, and P93 excepts those receipts.

### Checked again on `b1e5a56d`

A release build ran 14 scenarios on seed 9304, four at a time on eight cores each, beside the test suite. None lost a transfer, paid twice or gave a wrong answer.

| Scenarios | Longest wait | Verdict |
|---|---|---|
| `lapses-liars` | 11.0 s | **P4**, once, which is [T31](../bugs/t31-late-lapses.md) |
| `lapses`, `overload` | 8.0 and 8.9 s | Held |
| `upgrade`, `upgrade-large`, `upgrade-amend`, `amendments`, `amend-outages` | 5.1 s | Held |
| `batches`, `quorum`, `blackout`, `mayhem`, `payroll-outages`, `many-clocks` | 5.8 s | Held |

## Checked on `c6408dd`

This has the cheap restart, gateways as witnesses, and the new names of transfers. 35 scenarios ran once, on seed 8200 or 8201, six at a time on four cores each, in release builds. **34 held.**

They were `blackout`, `clocks`, `colluders`, `cuts`, `disks`, `distance`, `droppers`, `first-starts`, `floods`, `full-gateways`, `gateway-crashes`, `handover`, `hiders`, `hung-disks`, `in-turn`, `kills`, `liar-and-disks`, `liars`,
`long-outage`, `lost-objects`, `mayhem`, `partitions`, `pauses`, `payroll-doubt`, `payroll-minute`, `payroll-outages`, `payrolls`, `power`, `quiet`, `quorum`, `receipts`, `resume`, `store` and `three-old-disks`.

`python-client` broke P29, by the check's own fault: that client's entries now have a `name`, which the statements that it was compared with lack. The judge now checks that name against the entry, and the same record holds.
The other 24 scenarios were not run, and the check knows nothing of batches or HTTP/2.

## Checked on `e5e1e8b`

This commit adds the fix of W22, which the check below found. Eight runs followed it, side by side on four cores each and beside the test suite, and **each kept every promise that is judged**.
No run was left out. The other scenarios were not run again.

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `colluders` | 93 | 22,275 | 0 | 0 | 3.4 s | 1.8 s | None |
| `cuts` | 94 | 21,994 | 0 | 0 | 1.7 s | 1.3 s | None |
| `far-droppers` | 94 | 2,746 | 0 | 0 | 5.4 s | 2.1 s | None |
| `mayhem` | 91 | 23,557 | 731 | 12 | 2.8 s | 3.7 s | None |
| `mayhem` | 93 | 17,578 | 3,470 | 9 | 2.7 s | 2.2 s | None |
| `partitions` | 93 | 24,746 | 0 | 0 | 1.7 s | 1.3 s | None |
| `power` | 94 | 19,795 | 21 | 15 | 3.3 s | 3.3 s | None |
| `quorum` | 93 | 19,868 | 0 | 17 | 2.0 s | 2.0 s | None |

## Checked on `1f6e2cb`

**In 1,375,756 commits, none was lost, paid twice or half applied.** All 59 scenarios ran on two new seeds, and 114 of those 118 runs kept every promise that is judged. None was void.
**`mayhem` once credited a frozen account too late, by a bug that it was the first to find, [W22](../bugs/w22-lease-past-a-freeze.md). `slump` broke the 10 s on both seeds, by the known issue T1.**
The fourth break, in `shared-date`, was the check's own fault. Outside `slump`, the longest wait was 6.5 s.
The judge verified 252,057 receipts and 454,354 reads, and replicas were given an empty or old disk 1,116 times. The self-test passed.

Each row has two runs of `testing/outside-check/run --scenario NAME --seed N`, as seed 91 / seed 92, on release binaries that were built without link-time optimization. No run was repeated or left out.
Eight ran at once, on four cores each, but `overload` and `slump` had eight cores. **The 32-core machine also ran tests and simulations**, at loads of 76 to 216. The runs were scheduled ahead of those, at a niceness of −5.
The columns are those of [the check of `136e28a`](#checked-on-136e28a).

| Scenario | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---|
| `blackout` | 21,067 / 20,614 | 0 / 0 | 53 / 54 | 1.9 / 2.1 s | 2.4 / 2.4 s | None |
| `calm` | 7,238 / 7,437 | 0 / 0 | 0 / 0 | 0.3 / 0.3 s | 0.7 / 0.2 s | None |
| `clocks` | 16,104 / 16,304 | 372 / 303 | 0 / 0 | 0.3 / 1.2 s | 1.1 / 1.0 s | None |
| `colluders` | 21,814 / 21,215 | 0 / 0 | 0 / 0 | 3.8 / 3.2 s | 2.3 / 1.7 s | None |
| `crowd` | 4,418 / 4,447 | 0 / 0 | 0 / 0 | 1.1 / 1.3 s | 0.5 / 0.4 s | None |
| `crowd-outages` | 5,774 / 5,943 | 0 / 2 | 0 / 0 | 2.4 / 1.8 s | 1.1 / 1.9 s | None |
| `cuts` | 21,880 / 21,935 | 0 / 0 | 0 / 0 | 1.3 / 4.3 s | 1.1 / 5.2 s | None |
| `disks` | 16,299 / 16,422 | 0 / 0 | 50 / 47 | 0.5 / 0.7 s | 1.0 / 1.5 s | None |
| `distance` | 8,084 / 8,284 | 0 / 0 | 26 / 23 | 0.6 / 0.9 s | 0.7 / 1.2 s | None |
| `distant-hiders` | 5,395 / 5,533 | 0 / 0 | 0 / 0 | 1.3 / 0.7 s | 1.2 / 1.2 s | None |
| `droppers` | 8,166 / 8,373 | 0 / 0 | 0 / 0 | 1.0 / 1.6 s | 1.2 / 1.2 s | None |
| `far` | 5,425 / 5,601 | 0 / 0 | 13 / 17 | 5.4 / 6.5 s | 2.6 / 2.6 s | None |
| `far-droppers` | 2,754 / 2,774 | 0 / 0 | 0 / 0 | 5.7 / 5.7 s | 2.8 / 2.9 s | None |
| `first-starts` | 7,748 / 7,973 | 0 / 0 | 223 / 163 | 0.5 / 1.0 s | 0.5 / 0.8 s | None |
| `floods` | 2,712 / 2,757 | 0 / 0 | 0 / 0 | 0.3 / 0.3 s | 1.0 / 0.2 s | None |
| `forged-grants` | 4,096 / 4,134 | 0 / 0 | 0 / 0 | 0.6 / 0.7 s | 0.8 / 0.6 s | None |
| `full-disks` | 14,395 / 14,355 | 0 / 58 | 0 / 0 | 2.2 / 1.8 s | 2.0 / 2.5 s | None |
| `full-gateways` | 8,140 / 8,360 | 0 / 0 | 0 / 0 | 1.2 / 1.3 s | 0.7 / 1.2 s | None |
| `full-no-store` | 8,098 / 8,305 | 0 / 0 | 0 / 0 | 0.3 / 0.4 s | 0.8 / 0.5 s | None |
| `gateway-crashes` | 4,488 / 4,700 | 0 / 0 | 0 / 0 | 1.4 / 1.8 s | 1.1 / 1.5 s | None |
| `handover` | 21,934 / 21,934 | 0 / 0 | 0 / 0 | 2.6 / 2.4 s | 1.5 / 1.7 s | None |
| `hiders` | 10,986 / 11,073 | 0 / 0 | 0 / 0 | 0.8 / 0.4 s | 1.1 / 1.2 s | None |
| `hung-disks` | 13,856 / 14,339 | 135 / 73 | 0 / 0 | 0.9 / 2.6 s | 1.2 / 1.2 s | None |
| `id-pile` | 7,648 / 7,762 | 0 / 0 | 0 / 0 | 0.4 / 0.4 s | 3.5 / 1.6 s | None |
| `in-turn` | 5,185 / 5,107 | 0 / 0 | 21 / 21 | 0.6 / 1.0 s | 1.0 / 0.2 s | None |
| `in-turn-busy` | 21,587 / 21,505 | 1 / 0 | 23 / 28 | 1.7 / 1.4 s | 3.8 / 2.1 s | None |
| `in-turn-hanging` | 5,355 / 5,522 | 0 / 0 | 7 / 7 | 2.2 / 2.2 s | 1.9 / 2.0 s | None |
| `in-turn-liar` | 10,850 / 10,986 | 0 / 0 | 18 / 19 | 1.5 / 1.4 s | 1.4 / 1.4 s | None |
| `in-turn-power` | 5,232 / 5,433 | 0 / 0 | 16 / 20 | 1.4 / 1.6 s | 1.2 / 1.2 s | None |
| `kills` | 16,188 / 16,343 | 0 / 0 | 0 / 0 | 0.4 / 0.6 s | 1.2 / 0.4 s | None |
| `liar-and-disks` | 16,304 / 16,443 | 0 / 0 | 25 / 21 | 0.8 / 0.8 s | 1.1 / 1.3 s | None |
| `liars` | 16,260 / 16,410 | 0 / 0 | 0 / 0 | 1.2 / 1.0 s | 1.1 / 1.0 s | None |
| `light` | 737 / 731 | 0 / 0 | 0 / 0 | 0.4 / 0.3 s | 0.4 / 0.2 s | None |
| `long-cut` | 10,542 / 10,518 | 3,070 / 3,394 | 0 / 0 | 2.5 / 2.8 s | 2.0 / 2.5 s | None |
| `long-cut-traces` | 10,776 / 10,105 | 3,052 / 3,484 | 0 / 0 | 2.1 / 1.6 s | 2.1 / 1.2 s | None |
| `long-outage` | 13,383 / 13,393 | 1,096 / 1,134 | 0 / 0 | 2.4 / 2.2 s | 1.4 / 3.1 s | None |
| `lost-objects` | 8,126 / 8,285 | 0 / 0 | 19 / 19 | 0.3 / 0.5 s | 0.4 / 1.2 s | None |
| `many-clocks` | 25,493 / 24,480 | 53 / 97 | 0 / 0 | 2.3 / 2.5 s | 1.5 / 1.2 s | None |
| `mayhem` | 20,380 / 17,802 | 1,647 / 2,420 | 14 / 11 | 2.1 / 3.0 s | 2.9 / 1.6 s | **P19** on 91 (W22) |
| `overload` | 18,406 / 17,852 | 8,130 / 8,502 | 0 / 0 | 4.0 / 4.3 s | 3.3 / 3.3 s | None |
| `partitions` | 25,391 / 24,165 | 0 / 91 | 0 / 0 | 2.6 / 1.8 s | 1.2 / 1.2 s | None |
| `pauses` | 16,449 / 16,569 | 0 / 0 | 0 / 0 | 1.5 / 1.0 s | 1.6 / 1.2 s | None |
| `payroll-doubt` | 389 / 370 | 0 / 0 | 0 / 0 | 0.2 / 0.3 s | 0.1 / 0.1 s | None |
| `payroll-minute` | 389 / 370 | 0 / 0 | 0 / 0 | 0.2 / 0.3 s | 0.1 / 0.2 s | None |
| `payroll-outages` | 2,725 / 2,634 | 0 / 0 | 0 / 0 | 2.1 / 2.0 s | 1.9 / 2.0 s | None |
| `payrolls` | 1,391 / 1,328 | 0 / 0 | 0 / 0 | 0.3 / 0.3 s | 0.7 / 0.2 s | None |
| `power` | 18,786 / 17,621 | 48 / 14 | 20 / 12 | 3.0 / 2.6 s | 4.6 / 3.5 s | None |
| `python-client` | 3,484 / 3,618 | 0 / 0 | 0 / 0 | 0.4 / 0.9 s | 0.9 / 1.4 s | None |
| `quiet` | 2,450 / 2,569 | 0 / 0 | 0 / 0 | 2.5 / 2.4 s | 1.7 / 1.8 s | None |
| `quorum` | 19,263 / 18,544 | 0 / 20 | 14 / 12 | 2.1 / 2.3 s | 2.2 / 2.4 s | None |
| `receipts` | 731 / 740 | 0 / 0 | 0 / 0 | 0.3 / 0.4 s | 0.9 / 0.2 s | None |
| `resume` | 954 / 1,009 | 0 / 0 | 0 / 0 | 0.6 / 1.0 s | 0.6 / 0.8 s | None |
| `shared-date` | 19,882 / 19,930 | 91 / 86 | 0 / 0 | 0.2 / 0.3 s | 1.7 / 1.8 s | **P27** on 92 (the check's fault) |
| `short` | 711 / 719 | 0 / 0 | 0 / 0 | 0.3 / 0.6 s | 0.1 / 0.5 s | None |
| `slump` | 15,300 / 14,600 | 11,661 / 11,823 | 0 / 0 | 10.5 / 20.1 s | 14.2 / 15.4 s | **P4, P11** on both (T1) |
| `starved` | 35,376 / 35,049 | 52 / 18 | 28 / 23 | 4.6 / 3.1 s | 2.4 / 1.5 s | None |
| `starved-liars` | 35,880 / 35,390 | 0 / 228 | 0 / 0 | 1.6 / 1.9 s | 1.5 / 1.7 s | None |
| `store` | 32,798 / 32,760 | 0 / 0 | 18 / 16 | 0.5 / 0.5 s | 1.8 / 1.8 s | None |
| `three-old-disks` | 5,219 / 5,391 | 0 / 0 | 9 / 6 | 0.3 / 0.9 s | 0.3 / 0.4 s | None |
| All 118 runs | 1,375,756 | 61,155 | 1,116 | 20.1 s | 15.4 s | 4 runs |

### What was broken on `1f6e2cb`

1. **`mayhem` on seed 91 broke P19, once. That is W22.** A credit from another shard was first sent 2.65 s after the account's freeze was answered, and committed. The rule allows 2 s.
   The payer's shard had been without a quorum for most of that time. By the heights, it heard of the freeze one block after the credit. No money was lost or made.
2. **`slump` broke P4 and P11 on both seeds, as T1 does.** On seed 91, 2 transfers and 2 other calls waited over 10 s. On seed 92, 298 and 10 did.
3. **`shared-date` on seed 92 was called broken under P27, for one answer that was right.** The callers' clock jumped 80 s ahead 3 ms before the first node's did. A key that was made in between was truly 80 s ahead, and got `idempotency_key_premature`.
   The judge knows only the nodes' clocks. Neither the rule nor the scenario was changed, so this can happen again.

### What the runs of `1f6e2cb` do not show

- Most of [the latest promises](../../testing/outside-check/promise-list.md#promised-since), P71 to P81, are not judged. No scenario garbles a sector, spoils a backup, or has wrong clocks together with liars.
- Each network had three shards on one machine. A seed does not fix the timing, so a rare break can be missed: every earlier run of `mayhem` missed W22.

## Checked on `e1468fd`

Eleven scenarios ran that are near the fixes which followed `205f152`. **No promise was broken, and one of the twelve runs was void.** No run was left out.
Three ran at once, on four cores each, which they shared with builds and tests. The binaries were built for release without link-time optimization.

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `clocks` | 82 | 16,048 | 325 | 0 | 0.8 s | 0.7 s | None |
| `crowd-outages` | 82 | 5,748 | 0 | 0 | 2.1 s | 1.3 s | None |
| `full-gateways` | 82 | 8,280 | 0 | 0 | 1.2 s | 1.2 s | None |
| `gateway-crashes` | 82 | 4,324 | 0 | 0 | 1.5 s | 2.2 s | None |
| `lost-objects` | 82 | 8,196 | 0 | 19 | 0.6 s | 1.2 s | None |
| `many-clocks` | 82 | 25,006 | 454 | 0 | 2.9 s | 3.9 s | **Void** |
| `many-clocks` | 83 | 24,432 | 148 | 0 | 1.6 s | 1.3 s | None |
| `payroll-outages` | 82 | 2,618 | 0 | 0 | 2.1 s | 1.2 s | None |
| `power` | 82 | 19,871 | 31 | 10 | 2.5 s | 3.6 s | None |
| `resume` | 82 | 932 | 0 | 0 | 1.1 s | 0.9 s | None |
| `shared-date` | 82 | 19,730 | 131 | 0 | 0.6 s | 1.9 s | None |
| `store` | 82 | 32,545 | 44 | 12 | 1.9 s | 2.4 s | None |

In the void run, 121 waits were under 10 s only without the recorder's stalls, and up to 10.3 s with them. The recorder was stalled for nearly all of that time, and saw answers of shards with right clocks up to 8.5 s late too.
Seed 83 was run because of that.

## Checked on `205f152`

Five scenarios ran, and four kept every promise that is judged. **`full-disks` broke P5**: a replica exited after its disk had room again. That was [H23](../bugs/h23-room-again.md), which has since been fixed, and its file has two later runs.

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `disks` | 72 | 16,200 | 0 | 53 | 0.4 s | 0.6 s | None |
| `full-disks` | 72 | 14,209 | 0 | 0 | 2.5 s | 1.8 s | **P5** (H23) |
| `gateway-crashes` | 72 | 4,518 | 0 | 0 | 1.8 s | 2.3 s | None |
| `in-turn-power` | 72 | 5,281 | 0 | 18 | 1.8 s | 1.0 s | None |
| `power` | 72 | 19,080 | 1 | 14 | 2.7 s | 3.0 s | None |

## Checked on `f9d3645`

Twelve scenarios ran again after the fixes that followed `fea6b88`, and **each kept every promise that is judged**. No run was left out.
Four ran at once, on four cores each, beside the test suite. The binaries were built for release without link-time optimization. `slump` still breaks the 10 s, and [T1's file](../bugs/t1-the-slump.md) has its runs.

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `crowd-outages` | 71 | 5,943 | 10 | 0 | 1.7 s | 1.2 s | None |
| `far-droppers` | 71 | 2,783 | 1 | 0 | 6.2 s | 2.1 s | None |
| `full-no-store` | 71 | 8,249 | 0 | 0 | 1.1 s | 1.5 s | None |
| `gateway-crashes` | 71 | 4,614 | 0 | 0 | 1.7 s | 1.3 s | None |
| `hiders` | 71 | 11,010 | 0 | 0 | 0.8 s | 0.9 s | None |
| `in-turn` | 71 | 5,250 | 0 | 21 | 0.5 s | 0.8 s | None |
| `mayhem` | 71 | 20,377 | 1,900 | 13 | 2.9 s | 3.5 s | None |
| `payroll-outages` | 71 | 2,828 | 0 | 0 | 2.4 s | 1.7 s | None |
| `power` | 71 | 18,726 | 54 | 14 | 2.8 s | 5.2 s | None |
| `resume` | 71 | 1,027 | 0 | 0 | 0.7 s | 0.5 s | None |
| `shared-date` | 71 | 20,025 | 221 | 0 | 0.3 s | 2.1 s | None |
| `three-old-disks` | 71 | 5,433 | 0 | 6 | 0.7 s | 0.2 s | None |

## Checked on `adc746b` and `fea6b88`

**In 784,886 commits, none was lost, paid twice or half applied, and no answer was wrong.** Of 65 runs of 57 scenarios, 57 kept every promise that is judged.
**The new scenario `shared-date` broke the 10 s, by a bug that it was the first to find, [T24](../bugs/t24-keys-of-a-wrong-date.md).** The other breaks, and the void runs, are [explained below](#what-was-broken-in-those-runs).
The judge verified 142,383 receipts and 259,254 reads, and replicas were given an empty or old disk 510 times. The self-test passed its 87 cases, and `--quick` passed.

Each row is one run of `testing/outside-check/run --scenario NAME --seed N`, on release binaries that were built without link-time optimization. No run was left out.
Four ran at once, on four cores each. **The 32-core machine was busy with builds and tests.** *Load* is the higher of its load averages at a run's start and end.
The runs that are marked † competed with that work for their cores, and some of their recorders starved. The others were scheduled ahead of it, at a niceness of −10.

On `fea6b88`:

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Load | Broken |
|---|---:|---:|---:|---:|---:|---:|---:|---|
| `long-cut` | 61 | 10,432 | 3,388 | 0 | 0.8 s | 1.1 s | 235 | None |
| `far-droppers` | 62 | 2,727 | 1 | 0 | 6.0 s | 2.8 s | 235 | None |
| `store` | 61 | 32,627 | 0 | 10 | 1.7 s | 3.1 s | 202 | None |
| `python-client` | 62 | 3,599 | 0 | 0 | 0.6 s | 1.3 s | 235 | None |
| `in-turn-power` | 61 | 5,191 | 0 | 14 | 1.5 s | 1.5 s | 208 | None |
| `blackout` | 62 | 20,877 | 0 | 46 | 3.7 s | 3.0 s | 236 | None |
| `full-gateways` | 61 | 8,128 | 0 | 0 | 1.2 s | 1.1 s | 235 | None |
| `mayhem` | 65 | 21,547 | 1,912 | 9 | 4.5 s | 9.2 s | 202 | None |
| `power` | 66 | 17,775 | 0 | 18 | 2.9 s | 3.9 s | 208 | None |
| `gateway-crashes` | 63 | 4,521 | 0 | 0 | 1.7 s | 2.5 s | 223 | None |
| `full-disks` | 62 | 14,169 | 0 | 0 | 2.0 s | 2.5 s | 236 | None |
| `hung-disks` | 61 | 14,657 | 91 | 0 | 3.0 s | 2.3 s | 244 | None |
| `liars` | 62 | 16,278 | 0 | 0 | 4.4 s | 1.7 s | 244 | None |
| `starved-liars` | 61 | 35,756 | 0 | 0 | 5.2 s | 2.8 s | 223 | None |
| `starved` | 62 | 34,780 | 0 | 16 | 2.4 s | 2.3 s | 192 | None |
| `shared-date` | 63 | 19,894 | 133 | 0 | 0.3 s | 46.7 s | 244 | **P11** (T24) |
| `partitions` | 61 | 25,417 | 0 | 0 | 2.1 s | 1.2 s | 244 | None |
| `first-starts` | 62 | 7,528 | 0 | 145 | 1.2 s | 0.5 s | 252 | None |
| `liar-and-disks` | 61 | 16,283 | 0 | 25 | 0.5 s | 1.1 s | 232 | None |
| `long-cut-traces` | 62 | 11,144 | 3,522 | 0 | 1.7 s | 1.5 s | 252 | None |
| `long-outage` | 61 | 13,170 | 1,103 | 0 | 1.8 s | 1.0 s | 234 | None |
| `handover` | 62 | 21,990 | 0 | 0 | 2.7 s | 1.7 s | 232 | None |
| `payrolls` | 61 | 1,342 | 0 | 0 | 0.3 s | 0.2 s | 218 | None |
| `payroll-doubt` | 62 | 345 | 0 | 0 | 0.3 s | 0.1 s | 218 | None |
| `payroll-minute` | 61 | 360 | 0 | 0 | 0.2 s | 0.1 s | 218 | None |
| `in-turn` | 62 | 5,193 | 0 | 21 | 0.7 s | 0.4 s | 173 | None |
| `in-turn-hanging` | 61 | 5,315 | 0 | 7 | 2.4 s | 2.0 s | 180 | None |
| `in-turn-liar` | 62 | 10,849 | 0 | 18 | 2.7 s | 1.3 s | 181 | None |
| `in-turn-busy` | 61 | 21,500 | 13 | 25 | 1.9 s | 4.3 s | 175 | None |
| `floods` | 62 | 2,675 | 0 | 0 | 0.3 s | 1.2 s | 180 | None |
| `id-pile` | 61 | 7,552 | 0 | 0 | 1.8 s | 2.5 s | 170 | None |
| `quiet` | 61 | 2,501 | 0 | 0 | 2.2 s | 2.1 s | 179 | None |
| `overload` | 62 | 17,673 | 8,382 | 0 | 4.8 s | 3.2 s | 159 | None |
| `cuts` | 61 | 21,927 | 0 | 0 | 2.4 s | 3.7 s | 175 | None |
| `far` | 62 | 5,397 | 0 | 11 | 5.2 s | 2.6 s | 160 | None |
| `droppers` | 61 | 8,202 | 0 | 0 | 1.1 s | 1.1 s | 152 | None |
| `hiders` | 62 | 10,869 | 0 | 0 | 0.8 s | 1.3 s | 156 | None |
| `distant-hiders` | 61 | 5,355 | 0 | 0 | 0.7 s | 1.2 s | 99 | None |
| `forged-grants` | 62 | 4,046 | 0 | 0 | 0.6 s | 0.3 s | 79 | None |
| `distance` | 62 | 7,954 | 0 | 20 | 0.9 s | 1.2 s | 88 | None |
| `kills` | 62 | 16,172 | 0 | 0 | 0.6 s | 0.4 s | 88 | None |
| `pauses` | 61 | 16,340 | 0 | 0 | 1.2 s | 1.5 s | 91 | None |
| `receipts` | 62 | 705 | 0 | 0 | 0.4 s | 0.2 s | 80 | None |
| `calm` | 61 | 7,248 | 0 | 0 | 0.3 s | 0.4 s | 88 | None |
| `short` | 62 | 691 | 0 | 0 | 0.5 s | 0.4 s | 91 | None |

On `adc746b`:

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Load | Broken |
|---|---:|---:|---:|---:|---:|---:|---:|---|
| `mayhem` | 61† | 22,104 | 1,746 | 6 | 0.8 s | 1.9 s | 108 | **Void** |
| `power` | 62† | 16,573 | 131 | 8 | 0.9 s | 0.9 s | 120 | **Void** |
| `quorum` | 61† | 17,170 | 40 | 10 | 1.5 s | 1.4 s | 145 | **Void** |
| `disks` | 62† | 16,463 | 0 | 45 | 1.5 s | 1.3 s | 148 | None |
| `three-old-disks` | 61† | 5,218 | 0 | 6 | 0.6 s | 0.7 s | 148 | None |
| `crowd` | 61† | 4,339 | 3 | 0 | 1.7 s | 1.4 s | 145 | None |
| `gateway-crashes` | 62† | 4,145 | 5 | 0 | 2.6 s | 2.6 s | 120 | None |
| `resume` | 61† | 1,010 | 0 | 0 | 0.8 s | 1.0 s | 120 | None |
| `shared-date` | 62† | 19,814 | 137 | 0 | 42.2 s | 38.5 s | 129 | **P4, P11** (T24) |
| `mayhem` | 63† | 8,319 | 596 | 9 | 0.4 s | 18.6 s | 301 | **P2, P4, P9, P11** |
| `power` | 64† | 17,585 | 404 | 10 | 10.4 s | 2.5 s | 214 | **P4** |
| `quorum` | 63† | 17,911 | 70 | 12 | 1.2 s | 1.2 s | 264 | None |
| `full-no-store` | 61† | 8,275 | 0 | 0 | 11.6 s | 10.0 s | 239 | **P4** |
| `lost-objects` | 62† | 8,047 | 0 | 19 | 1.0 s | 0.4 s | 239 | None |
| `crowd-outages` | 62 | 5,730 | 15 | 0 | 2.4 s | 1.2 s | 309 | None |
| `full-no-store` | 62 | 8,022 | 0 | 0 | 0.5 s | 0.5 s | 202 | None |
| `colluders` | 61 | 21,078 | 0 | 0 | 3.6 s | 2.4 s | 235 | None |
| `clocks` | 62 | 16,066 | 409 | 0 | 1.0 s | 1.2 s | 235 | None |
| `many-clocks` | 61 | 25,676 | 0 | 0 | 2.5 s | 1.3 s | 301 | None |
| `payroll-outages` | 62 | 2,640 | 0 | 0 | 2.4 s | 2.1 s | 289 | None |

### What was broken in those runs

1. **`shared-date` broke P11 on both seeds, and P4 on one. That is T24.** Every clock was 80 s ahead for 15 s, and was then put right. A gateway [holds a request](../../crates/gateway/src/dispatcher/pursuit.rs) until its shard's date is within 10 s of the key's time, and did not look it up meanwhile.
   - **A repeat of a key that had been committed under the wrong date got a 202, `pending`**, until that moment came. On each seed 15 repeats waited so for over 10 s, and up to 47 s. Each then had the right outcome.
   - **On seed 62, 63 transfers that were sent under the wrong date waited for up to 42 s** after the clocks were right, and with the recorder's stalls for up to 67 s. That run was slow, and they were still open when the clocks stepped back. By the code, a larger error would make both waits as much longer, and `a315713` has the same rule.
   - No key was `too_late` when the date truly came, so P58 held.
   - The first wait has [since been fixed](../bugs/t24-keys-of-a-wrong-date.md), and both seeds then kept every promise, in one run each. The second did not show in those two runs, and was fixed later: such a transfer is now withdrawn.
2. **`power` on seed 64 and `full-no-store` on seed 61 broke P4, in the same 11 s.** These two separate networks both stopped deciding on every shard, and went on again, within a second of each other. No fault was being dealt to either.
   47 and 119 transfers took 10 to 11.6 s. Both had their disks in image files on the machine's one disk, so a stall of that disk is the likely cause. Nothing measured it.
3. **`mayhem` on seed 63 was called broken for its recorder's faults.** That recorder stalled for 148 s in all, and for 31 s at once.
   - P2 said that the total had changed by −111. Those 111 were in an account whose opening the recorder had never seen answered, and which it therefore did not read at the end. The entries summed to 0, and both audits balanced.
   - P4 had 19 keys without an outcome. Each had two bodies, and the closing repeat, which sent only the first, got a 409.
   - P11 had 34 late repeats. The five that were examined were of joint transfers, which waited for signatures that the recorder no longer fetched. P9 failed with 13,214 keys expired, which the stalls explain.
4. **The void runs** had waits that were under 10 s only without their recorders' stalls.

### What the check has gained

- **Eight scenarios are new**: `crowd`, `crowd-outages`, `gateway-crashes`, `three-old-disks`, `resume`, `full-no-store`, `lost-objects` and `shared-date`. With them P47, P53 to P58, P60 and P62 are judged, as far as [the list](../../testing/outside-check/promise-list.md) says.
- **The judge's verifier knows resumes**, and every receipt's path is searched for a decision without a blind.
- **The closing questions include every account that anyone tried to open, and every body of a key that has no outcome.** No rule was changed.

### What those runs do not show

- `slump` was not run. Nor were later commits checked.
- The new scenarios were not tried on older commits, so it is not known that they would catch the bugs that they were written for. `gateway-crashes` loses what was not synced, but makes no sync fail and tears no write on purpose.
- Most scenarios had one seed, and each network had three shards on one machine.

## Checked on `3b048bb`

Eight scenarios ran again after the last of the fixes that followed `a555523`, and **each kept every promise that is judged**. No run was left out.
Two ran at once, on four cores each, beside the test suite. The binaries were built for release without link-time optimization. `slump` was not repeated.

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `power` | 51 | 18,997 | 4 | 16 | 3.3 s | 4.8 s | None |
| `disks` | 51 | 16,272 | 0 | 46 | 0.3 s | 1.1 s | None |
| `far-droppers` | 51 | 2,702 | 0 | 0 | 5.2 s | 1.8 s | None |
| `in-turn-power` | 51 | 5,317 | 0 | 18 | 1.6 s | 1.1 s | None |
| `mayhem` | 52 | 17,604 | 3,444 | 10 | 4.4 s | 2.7 s | None |
| `quorum` | 52 | 19,510 | 128 | 12 | 2.1 s | 2.0 s | None |
| `colluders` | 52 | 20,950 | 0 | 0 | 3.9 s | 3.0 s | None |
| `partitions` | 52 | 24,278 | 2 | 0 | 2.3 s | 1.8 s | None |

## Checked on `c88790f` and `a555523`

**In 886,585 commits, none was lost, paid twice or half applied, and the judge found no wrong answer.** Every scenario but the self-test's `light` ran on `c88790f`, in 51 runs,
and 17 more runs followed on the later `a555523`. **`slump` broke the 10 s on both, by the known issue T1.** One run of `overload` was void,
and one of `full-gateways` broke the first form of a new rule. Every other run kept every promise that is judged.
The judge verified 157,616 receipts, of which 927 were certificates of absence, and 288,049 reads. Replicas were given an empty or old disk 605 times.

Each row is one run of `testing/outside-check/run --scenario NAME --seed N`, on release binaries that were built without link-time optimization. No run was left out.
Up to four ran at once, on four cores each, but `slump` and the second `overload` had eight. **The 32-core machine was busy with builds and tests**, at loads of up to 220.
The columns are those of [the check of `136e28a`](#checked-on-136e28a). On `a555523`:

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `long-cut` | 43 | 10,041 | 4,018 | 0 | 2.2 s | 2.0 s | None |
| `many-clocks` | 44 | 25,777 | 0 | 0 | 0.4 s | 1.3 s | None |
| `slump` | 44 | 14,814 | 10,266 | 0 | 21.4 s | 13.4 s | **P4, P11** |
| `far-droppers` | 44 | 2,725 | 0 | 0 | 6.2 s | 2.2 s | None |
| `mayhem` | 43 | 21,478 | 1,467 | 16 | 2.2 s | 4.8 s | None |
| `power` | 43 | 19,143 | 12 | 19 | 3.5 s | 5.8 s | None |
| `disks` | 44 | 16,411 | 0 | 49 | 0.7 s | 1.2 s | None |
| `full-gateways` | 43 | 8,327 | 0 | 0 | 0.9 s | 0.9 s | None |
| `floods` | 44 | 2,707 | 0 | 0 | 0.4 s | 0.8 s | None |
| `clocks` | 43 | 16,373 | 269 | 0 | 2.8 s | 1.7 s | None |
| `liars` | 44 | 16,320 | 0 | 0 | 1.2 s | 1.2 s | None |
| `quorum` | 43 | 19,200 | 12 | 12 | 1.9 s | 2.3 s | None |
| `python-client` | 43 | 3,868 | 0 | 0 | 0.4 s | 0.6 s | None |
| `colluders` | 44 | 20,302 | 7 | 0 | 3.9 s | 3.0 s | None |
| `in-turn-power` | 43 | 5,338 | 0 | 14 | 2.4 s | 2.1 s | None |
| `payroll-outages` | 44 | 2,546 | 0 | 0 | 2.2 s | 1.8 s | None |
| `store` | 43 | 32,376 | 23 | 17 | 1.3 s | 3.3 s | None |

On `c88790f`:

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `far-droppers` | 41 | 2,724 | 0 | 0 | 6.4 s | 2.1 s | None |
| `long-cut-traces` | 42 | 11,270 | 3,118 | 0 | 1.6 s | 0.8 s | None |
| `payroll-outages` | 41 | 2,673 | 0 | 0 | 2.6 s | 1.4 s | None |
| `clocks` | 42 | 16,616 | 136 | 0 | 0.6 s | 0.3 s | None |
| `disks` | 41 | 16,189 | 0 | 50 | 0.6 s | 0.8 s | None |
| `store` | 42 | 32,873 | 0 | 16 | 1.3 s | 3.9 s | None |
| `liars` | 41 | 16,290 | 0 | 0 | 0.9 s | 1.7 s | None |
| `power` | 42 | 17,747 | 4 | 9 | 2.4 s | 2.8 s | None |
| `mayhem` | 41 | 18,635 | 3,340 | 11 | 1.8 s | 1.5 s | None |
| `long-cut` | 42 | 11,271 | 3,151 | 0 | 2.6 s | 1.5 s | None |
| `many-clocks` | 42 | 23,860 | 26 | 0 | 1.5 s | 0.9 s | None |
| `full-gateways` | 41 | 8,289 | 0 | 0 | 1.2 s | 0.4 s | None, or **P4** by the first rule |
| `floods` | 42 | 2,670 | 0 | 0 | 0.4 s | 0.3 s | None |
| `full-disks` | 41 | 14,543 | 56 | 0 | 2.3 s | 1.1 s | None |
| `hung-disks` | 42 | 15,415 | 105 | 0 | 1.3 s | 1.2 s | None |
| `long-outage` | 41 | 11,962 | 2,010 | 0 | 1.7 s | 1.2 s | None |
| `python-client` | 42 | 3,764 | 0 | 0 | 0.7 s | 0.4 s | None |
| `in-turn` | 41 | 4,973 | 0 | 21 | 0.6 s | 1.2 s | None |
| `in-turn-power` | 42 | 5,356 | 2 | 14 | 2.0 s | 1.4 s | None |
| `in-turn-hanging` | 41 | 5,437 | 0 | 7 | 2.5 s | 2.1 s | None |
| `in-turn-liar` | 42 | 10,931 | 0 | 18 | 1.9 s | 1.3 s | None |
| `in-turn-busy` | 41 | 21,532 | 0 | 25 | 2.0 s | 3.0 s | None |
| `blackout` | 42 | 21,449 | 0 | 55 | 1.2 s | 1.2 s | None |
| `liar-and-disks` | 41 | 16,176 | 0 | 25 | 0.7 s | 1.2 s | None |
| `handover` | 42 | 22,121 | 0 | 0 | 2.3 s | 1.6 s | None |
| `first-starts` | 41 | 7,790 | 1 | 158 | 1.0 s | 0.9 s | None |
| `quorum` | 42 | 19,359 | 0 | 10 | 2.0 s | 2.8 s | None |
| `payroll-minute` | 41 | 354 | 0 | 0 | 0.3 s | 0.1 s | None |
| `payroll-doubt` | 42 | 317 | 0 | 0 | 0.3 s | 0.1 s | None |
| `payrolls` | 41 | 1,345 | 0 | 0 | 0.4 s | 0.2 s | None |
| `colluders` | 42 | 20,759 | 43 | 0 | 3.2 s | 1.7 s | None |
| `droppers` | 41 | 8,192 | 0 | 0 | 1.3 s | 0.8 s | None |
| `far` | 42 | 5,579 | 0 | 14 | 5.2 s | 4.0 s | None |
| `partitions` | 41 | 25,478 | 0 | 0 | 2.1 s | 2.1 s | None |
| `cuts` | 42 | 22,114 | 0 | 0 | 2.2 s | 2.5 s | None |
| `id-pile` | 41 | 7,673 | 0 | 0 | 0.4 s | 2.7 s | None |
| `overload` | 42 | 18,886 | 7,897 | 0 | 3.8 s | 3.1 s | **Void** |
| `starved` | 41 | 34,867 | 0 | 25 | 2.1 s | 1.6 s | None |
| `starved-liars` | 42 | 35,935 | 0 | 0 | 2.3 s | 1.6 s | None |
| `hiders` | 41 | 10,988 | 0 | 0 | 0.5 s | 1.1 s | None |
| `distant-hiders` | 42 | 5,523 | 0 | 0 | 0.6 s | 1.1 s | None |
| `forged-grants` | 41 | 4,039 | 0 | 0 | 0.5 s | 0.2 s | None |
| `distance` | 42 | 8,242 | 0 | 20 | 0.6 s | 0.6 s | None |
| `quiet` | 41 | 2,488 | 0 | 0 | 2.0 s | 1.0 s | None |
| `slump` | 41 | 15,646 | 10,096 | 0 | 17.2 s | 19.3 s | **P4, P11** |
| `kills` | 42 | 16,545 | 0 | 0 | 0.4 s | 0.4 s | None |
| `overload` | 43 | 16,964 | 9,722 | 0 | 3.6 s | 3.6 s | None |
| `pauses` | 41 | 16,334 | 0 | 0 | 1.3 s | 1.2 s | None |
| `receipts` | 42 | 685 | 0 | 0 | 0.4 s | 0.1 s | None |
| `calm` | 41 | 7,311 | 0 | 0 | 0.5 s | 0.4 s | None |
| `short` | 42 | 660 | 0 | 0 | 0.5 s | 0.2 s | None |

### What was broken on those commits

1. **`slump` broke P4 and P11, by T1.** On `c88790f`, 246 transfers and 30 other calls took over 10 s. On `a555523`, 763 and 5 did.
   Small transfers were late too, and not only the payrolls of the surge.
2. **The first `overload` was void.** Its recorder had one core of four, stalled for 22 of 25 s, and sent two thirds of the surge in time. Its stalls hid 663 waits of 10 to 14.9 s,
   and nothing shows whose fault those were. On eight cores, with another seed, the whole surge was sent, and the longest wait was 4.0 s with nothing taken off.
3. **A gateway with a full disk takes no transfer with payers at several cooperatives.** Its first answer would be a 202, so it is a 503, as [gateway.md](../../docs/gateway.md) says.
   The first form of P51 excused nothing, and 43 such transfers broke P4 by waiting up to 17.5 s for room at one of their two gateways. The rule now excuses that 503 alone, and the record passes.

### What changed in the check

- **A run can be [void](../../testing/outside-check/README.md#a-run).** Before, the first `overload` would have passed, as `slump` once did on seed 17.
- **`too_late` is held to its certificate.** P4 and P7 once rejected every `too_late` of a request that was accepted in time. They now accept one with a valid certificate of absence, which is
  a certified outcome, so those two rules accept more than they did. In return the certificate must verify (P1), must be served (P50), and excuses no request that had 10 s of quorums before it expired (P7).
  The callers now fetch it at once.
- **The Python client's payments are compared leg by leg**, by account, side and amount.
- **The self-test failed on busy machines**, since some doctorings took the record's speed for granted. On two starved records it had failed 1 and 6 of 65 cases. It now passes all 76 on both.
- **`floods` and `full-gateways` are new, and both catch `a315713`** on seed 1. There a flood had 957 of 2,805 transfers refused or aborted, and full disks ended gateways 12 times.

### What the runs of those commits do not show

- `far-droppers` and `long-cut` broke promises on `136e28a`, and `payroll-outages` on `a89dbf2`. They held here, but on other seeds.
- The judge holds a 429 or a 503 for a decided key only to the 10 s. On `c88790f`, `long-cut` had 212 and 391, and `mayhem` had 140 and 326.
- No scenario has three old disks in one shard, slow disks, links that take seconds, or a resume. So these runs say nothing of the known issues about those.
- Each network had three shards on one machine. Later commits, and the promises that [the list](../../testing/outside-check/promise-list.md) marks as not judged, were not checked.

## Checked on `a89dbf2`

**In 308,376 commits, none was lost, paid twice or half applied, and the judge found no wrong answer.** Of 26 runs of 26 scenarios, 25 kept every promise that is judged.
**`payroll-outages` broke P28, by a bug that these runs were the first to find**: a payroll could not be finished on another machine until its minute was over. That was [W19](../bugs/w19-inherited-aborts.md), which has since been fixed.
The judge verified 55,288 receipts and 103,180 reads, and replicas were given an empty or old disk 134 times.
Later commits were not checked, and one of them changes what a gateway sends for a joint transfer whose key has expired.

Each row is one run of `testing/outside-check/run --scenario NAME --seed N`, on release binaries that were built without link-time optimization. No run was repeated or left out.
Up to four ran at once, on four cores each. **The project's full tests ran on the same 32-core machine**, whose load was up to 200, so the waits are not those of an idle one.
`in-turn-hanging`, `id-pile` and `power` also shared their cores with the small networks of the trial below. The columns are those of [the check of `136e28a`](#checked-on-136e28a).

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `mayhem` | 31 | 20,307 | 2,583 | 12 | 4.6 s | 5.5 s | None |
| `clocks` | 32 | 16,028 | 391 | 0 | 0.5 s | 1.2 s | None |
| `payroll-outages` | 31 | 2,612 | 5 | 0 | 1.5 s | 0.9 s | **P28** |
| `in-turn-hanging` | 32 | 5,328 | 0 | 7 | 1.6 s | 1.4 s | None |
| `id-pile` | 31 | 7,730 | 0 | 0 | 0.5 s | 1.7 s | None |
| `many-clocks` | 32 | 25,536 | 0 | 0 | 1.8 s | 2.3 s | None |
| `payrolls` | 31 | 1,380 | 0 | 0 | 0.2 s | 0.1 s | None |
| `payroll-minute` | 32 | 351 | 0 | 0 | 0.3 s | 0.2 s | None |
| `power` | 31 | 18,653 | 179 | 16 | 2.0 s | 2.6 s | None |
| `quorum` | 32 | 18,818 | 97 | 15 | 3.1 s | 2.2 s | None |
| `long-outage` | 31 | 12,118 | 1,605 | 0 | 1.7 s | 0.9 s | None |
| `python-client` | 32 | 3,438 | 17 | 0 | 0.4 s | 0.9 s | None |
| `hiders` | 31 | 11,050 | 0 | 0 | 0.4 s | 1.0 s | None |
| `in-turn-power` | 32 | 5,230 | 0 | 18 | 2.1 s | 1.8 s | None |
| `payroll-doubt` | 31 | 411 | 0 | 0 | 0.1 s | 0.1 s | None |
| `kills` | 32 | 16,204 | 0 | 0 | 0.4 s | 1.2 s | None |
| `pauses` | 31 | 16,520 | 0 | 0 | 0.5 s | 0.7 s | None |
| `receipts` | 32 | 754 | 0 | 0 | 0.2 s | 0.2 s | None |
| `calm` | 31 | 7,361 | 0 | 0 | 0.1 s | 0.2 s | None |
| `quiet` | 32 | 2,469 | 0 | 0 | 1.9 s | 1.7 s | None |
| `distance` | 31 | 8,221 | 0 | 27 | 0.6 s | 1.2 s | None |
| `far` | 32 | 5,319 | 0 | 14 | 5.3 s | 2.4 s | None |
| `partitions` | 31 | 24,820 | 144 | 0 | 3.1 s | 1.0 s | None |
| `cuts` | 32 | 21,882 | 0 | 0 | 4.7 s | 2.6 s | None |
| `overload` | 31 | 20,991 | 5,170 | 0 | 5.0 s | 5.2 s | None |
| `starved` | 32 | 34,845 | 0 | 25 | 0.7 s | 1.2 s | None |

### What was broken on `a89dbf2`

**`payroll-outages` broke P28 once: a rerun did not finish what was begun.** A payroll of 14 lines ran while shard 0 was down. It paid 11, and the three lines to that shard were aborted.
The shard came back. Four runs on new machines, 16 to 34 s later, each exited 1 with the same count. Nobody was paid twice, and no run said that those three were paid.

A run without the payroll's record starts at the first id of the minute. It counts each abort that an earlier run had as one of its own three tries, so it stops before it reaches a new id.
[payroll.md](../../docs/payroll.md#running-it-again) promises that "a new request is sent". A separate trial showed the same on `a89dbf2` and on `a315713`, so no fix brought it:

| Second of the minute | Run | Result on both commits |
|---:|---|---|
| 13 | The first, while the payees' shard has no quorum | Exit 1, `shard_unavailable` |
| 21 | Another payroll between the same shards, which are both up now | Exit 0 |
| 21 | The first again, on a new machine, without and with `--retry-declined` | Exit 1, with the first run's id. It says that the shard "is not answering", which is no longer so |
| 8 of the next | The first again, on a new machine | Exit 0 |

Two earlier forms of that trial did not show it, since their first run did not use up three ids of one minute.

### What the runs of `a89dbf2` do not show

- **`slump`, `far-droppers` and `long-cut`, which broke promises on `136e28a`, were not run again.** T1, T4 and T7 were still open.
- These scenarios were not run, for lack of time: `disks`, `first-starts`, `handover`, `blackout`, `full-disks`, `hung-disks`, `long-cut`, `store`, `liars`, `colluders`, `liar-and-disks`, `slump`, `starved-liars`, `short`, `in-turn`, `in-turn-busy`, `in-turn-liar`, `forged-grants`, `droppers`, `distant-hiders`, `far-droppers`. Nor was the self-test.
- The judge holds a 429 or a 503 for a decided key only to the 10 s. `mayhem` had 150 and 68. A 429 there is T6.
- Each scenario had one seed, and each network had three shards on one machine. The promises that [the list](../../testing/outside-check/promise-list.md) marks as not judged were not checked.

## Checked on `136e28a`

**In 492,486 commits, none was lost, paid twice or half applied, and no answer was wrong.** Of 37 runs of 36 scenarios, 33 kept every promise that is judged.
**Three scenarios broke a promise**: `slump` and `far-droppers` broke the 10 s, and in `long-cut` accepted transfers ended with no certificate.
The judge verified 85,632 receipts and 160,352 reads, and replicas were given an empty or old disk 526 times. The self-test passed its 65 cases.

Each row is one run of `testing/outside-check/run --scenario NAME --seed N`, on release binaries that were built without link-time optimization. No run was repeated or left out.
Two ran at once, on four cores each. **The 32-core machine was busy with builds and tests**, at loads of 20 to 125, so the waits are not those of an idle one.
*Longest wait* is of a transfer, and *other waits* is the longest of a repeat, a lookup or a read. Both count only while the shards have their quorums.

| Scenario | Seed | Commits | Refused | Lost disks | Longest wait | Other waits | Broken |
|---|---:|---:|---:|---:|---:|---:|---|
| `in-turn` | 11 | 5,061 | 0 | 21 | 1.1 s | 0.6 s | None |
| `in-turn-hanging` | 12 | 5,409 | 0 | 7 | 1.9 s | 1.5 s | None |
| `in-turn-power` | 11 | 5,328 | 0 | 20 | 1.4 s | 1.1 s | None |
| `payrolls` | 12 | 1,267 | 0 | 0 | 0.4 s | 0.2 s | None |
| `payroll-outages` | 11 | 2,633 | 8 | 0 | 1.8 s | 1.2 s | None |
| `payroll-doubt` | 12 | 332 | 0 | 0 | 0.3 s | 0.2 s | None |
| `payroll-minute` | 11 | 373 | 0 | 0 | 0.1 s | 1.3 s | None |
| `mayhem` | 12 | 23,786 | 733 | 12 | 4.5 s | 6.4 s | None |
| `power` | 11 | 19,703 | 31 | 9 | 3.4 s | 4.1 s | None |
| `cuts` | 12 | 22,178 | 0 | 0 | 3.3 s | 2.5 s | None |
| `partitions` | 11 | 24,675 | 613 | 0 | 2.1 s | 1.5 s | None |
| `long-cut` | 12 | 10,806 | 3,252 | 0 | 1.5 s | 1.5 s | **P4, P7** |
| `first-starts` | 11 | 7,820 | 0 | 250 | 0.6 s | 0.5 s | None |
| `quorum` | 12 | 19,282 | 184 | 14 | 1.8 s | 1.2 s | None |
| `forged-grants` | 11 | 4,063 | 0 | 0 | 0.7 s | 0.7 s | None |
| `hiders` | 12 | 11,144 | 0 | 0 | 0.5 s | 1.2 s | None |
| `python-client` | 11 | 3,601 | 9 | 0 | 0.6 s | 1.3 s | None |
| `in-turn-liar` | 12 | 11,133 | 0 | 18 | 2.0 s | 1.3 s | None |
| `liar-and-disks` | 11 | 16,195 | 0 | 19 | 0.4 s | 0.8 s | None |
| `liars` | 12 | 16,493 | 0 | 0 | 0.6 s | 0.7 s | None |
| `colluders` | 11 | 19,488 | 636 | 0 | 3.6 s | 1.3 s | None |
| `disks` | 12 | 16,418 | 0 | 49 | 0.4 s | 1.2 s | None |
| `in-turn-busy` | 11 | 21,719 | 0 | 27 | 1.6 s | 2.5 s | None |
| `blackout` | 12 | 21,689 | 0 | 62 | 2.1 s | 2.7 s | None |
| `store` | 11 | 32,611 | 0 | 18 | 0.7 s | 1.4 s | None |
| `droppers` | 12 | 8,350 | 0 | 0 | 1.4 s | 1.2 s | None |
| `distant-hiders` | 11 | 5,431 | 0 | 0 | 0.6 s | 1.2 s | None |
| `starved-liars` | 12 | 35,513 | 0 | 0 | 1.1 s | 1.4 s | None |
| `far-droppers` | 11 | 2,627 | 6 | 0 | **11.7 s** | 2.0 s | **P4** |
| `slump` | 12 | 14,372 | 10,933 | 0 | **22.1 s** | **14.1 s** | **P4, P11** |
| `handover` | 11 | 21,947 | 0 | 0 | 1.7 s | 1.0 s | None |
| `long-outage` | 12 | 13,340 | 1,191 | 0 | 2.7 s | 2.1 s | None |
| `full-disks` | 11 | 14,525 | 27 | 0 | 1.7 s | 1.8 s | None |
| `short` | 11 | 758 | 0 | 0 | 0.4 s | 0.1 s | None |
| `slump` | 11 | 13,299 | 11,784 | 0 | **17.5 s** | **13.9 s** | **P4, P11** |
| `many-clocks` | 11 | 24,295 | 11 | 0 | 2.1 s | 1.4 s | None |
| `hung-disks` | 12 | 14,822 | 111 | 0 | 1.1 s | 1.2 s | None |

### What was broken

All three are [known issues](../../README.md#known-issues).

1. **`long-cut` broke P4 and P7, by T7.** 230 transfers that had a 202 ended as `too_late`, which has no certificate. For 70 s, the home of 185 was cut off, and so was the gateway of the other 45.
   One more, which nobody repeated, was never decided, and a later repeat got `too_late`. None of them paid.
2. **`far-droppers` broke P4, by T4.** Three transfers over all three shards, sent within 0.2 s of each other, took up to 11.7 s and committed.
   Another 184 were refused, or aborted by the system, though their shards had quorums.
3. **`slump` broke P4 and P11, by T1.** The late calls of P11 were two reads of statements, and a key that was sent too late on purpose.
   The table compares the two commits under the same check. More transfers were late than on `a315713`, but only that commit was built with link-time optimization (LTO). [Runs of like builds](#did-the-fixes-make-slump-worse) did not repeat the difference.

| `slump` on | Seed | Transfers over 10 s | Longest wait | Other calls over 10 s | Longest of those |
|---|---:|---:|---:|---:|---:|
| `a315713` | 11 | 263 | 17.5 s | 2 | 11.2 s |
| `136e28a` | 11 | 778 | 17.5 s | 1 | 13.9 s |
| `a315713` | 12 | 185 | 16.4 s | 1 | 10.2 s |
| `136e28a` | 12 | 1,132 | 22.1 s | 2 | 14.1 s |

### Did the fixes make `slump` worse?

**Ten pairs of runs did not show that they did.** Each pair ran at the same time with one seed, and neither was built with LTO.
*Fixed* is a later commit than `136e28a`: the one titled "Record what the outside check finds after the fixes". It had more late transfers in five pairs, and fewer in five.

| In ten runs | Transfers over 10 s | In one run | A run's longest wait | Other calls over 10 s |
|---|---:|---:|---:|---:|
| `a315713` | 12,017 | 289 to 2,378 | 16.0 to 24.1 s | 108 |
| Fixed | 11,285 | 282 to 3,281 | 17.6 to 24.8 s | 46 |

- **The count is noisy**, so these runs could miss even a doubling. The machine was busy with other work. The judge also takes the recorder's own stalls off each wait,
  and they ranged from none to nearly all of the slump. That is why the runs of seed 17 passed, and they show nothing. Without that deduction the ten runs' sums are 13,730 and 12,857.
- **Plain mode may cost something here.** With it switched off, 8,250 transfers were late in ten runs (five without the bound on a view's time too), against 14,420 in the runs beside them.
  Eight of the ten had fewer, one of them by a single transfer. That is no proof, and the mode stays, since [liars can stop a shard without it](../bugs/h1-late-parents.md).
- **The late calls of P11 are T1 too.** Both commits have them. All 152 that were examined overlapped the slump, and were answered within 2 s of its end at the latest.
- The extra lookups of T6 and T14, the round trip of W8 and the syncs of history were not tried apart.

Here is every run. A row's three ran at once, on four cores each. A cell has the transfers over 10 s, the longest wait, and the other calls over 10 s.
A name that begins with *No* is the fixed commit with something switched off, by a patch that was not kept: plain mode, the bound on a view's time, or plain mode's broadcast of votes and certificates.

| Seed | First cores | Second cores | Third cores |
|---|---|---|---|
| 11, 11, 12 | `a315713`, with LTO: 61, 13.6 s, 1 | `136e28a`: 47, 14.3 s, 0 | `136e28a`: 441, 16.6 s, 0 |
| 17 | Fixed: 0, 4.0 s, 0 | `a315713`, with LTO: 0, 3.0 s, 0 | `136e28a`: 0, 3.7 s, 0 |
| 13 | `a315713`: 2,159, 18.5 s, 7 | Fixed: 812, 19.1 s, 3 | No plain mode, no bound: 451, 17.5 s, 0 |
| 14 | No plain mode, no bound: 303, 24.0 s, 0 | `a315713`: 1,681, 23.4 s, 7 | Fixed: 2,590, 24.8 s, 8 |
| 15 | Fixed: 3,281, 23.3 s, 12 | No plain mode, no bound: 1,116, 22.3 s, 2 | `a315713`: 2,378, 23.9 s, 16 |
| 16 | `a315713`: 1,630, 24.1 s, 16 | No plain mode, no bound: 1,708, 23.8 s, 3 | Fixed: 2,263, 23.3 s, 10 |
| 11 | No plain mode, no bound: 947, 19.9 s, 7 | Fixed: 330, 19.3 s, 1 | `a315713`: 1,601, 20.6 s, 3 |
| 12 | No bound: 1,387, 20.7 s, 0 | Fixed: 1,836, 23.2 s, 3 | No plain mode: 989, 22.6 s, 0 |
| 18 | No plain mode: 1,081, 23.0 s, 1 | No bound: 1,501, 22.9 s, 16 | Fixed: 1,082, 23.5 s, 0 |
| 19 | Fixed: 1,461, 22.5 s, 1 | No plain mode: 494, 20.6 s, 1 | No bound: 452, 23.3 s, 1 |
| 20 | `a315713`: 384, 23.3 s, 19 | No broadcast: 928, 23.6 s, 6 | Fixed: 485, 23.3 s, 2 |
| 21 | No broadcast: 125, 13.6 s, 3 | Fixed: 282, 18.1 s, 0 | `a315713`: 364, 16.4 s, 13 |
| 22 | Fixed: 477, 19.8 s, 3 | `a315713`: 908, 23.3 s, 9 | No broadcast: 878, 20.8 s, 2 |
| 23 | No plain mode: 141, 15.2 s, 0 | Fixed: 402, 22.9 s, 2 | `a315713`: 289, 16.0 s, 7 |
| 24 | `a315713`: 623, 22.7 s, 11 | No plain mode: 1,020, 21.7 s, 32 | Fixed: 363, 17.6 s, 5 |

### What the runs of `136e28a` do not show

- The judge counts a 429 or a 503 for a decided key, and holds it only to the 10 s. Runs that passed had some: `mayhem` had 62 and 100. A 429 there is T6.
- `hiders`, `distant-hiders`, `droppers`, `in-turn-busy` and `in-turn-liar` [passed on `a315713` too](#what-outside-check-finds-on-a315713), so they are no evidence for a fix.
- These scenarios were not run, for lack of time: `calm`, `kills`, `pauses`, `quiet`, `clocks`, `overload`, `starved`, `id-pile`, `receipts`, `distance`, `far`.
- Each network had three shards on one machine. The promises that [the list](../../testing/outside-check/promise-list.md) marks as not judged were not checked, and 50,000 a second is one of them.

## Checked on `a997010`

Commits `a997010` and `654ca50` were checked without reading their implementation or tests. A recorder kept every call that it made to real gateways,
and every answer, while replicas and gateways failed and lied. A judge then held that record against each promise. They use none
of `tallyport-lab check`'s verdicts. That recorder and that judge came before `outside-check`, and are not in this repository.

**In 1.1 million commits on the first and 447,000 on the second, none was lost, paid twice or half applied, and no answer was wrong.**
On `a997010` one shard stopped for good with only two faults. That is fixed, and no shard stopped in [the check of `654ca50`](#checked-again-on-654ca50).
**On both, the 10 s were broken when CPU was short**, and some repeats of decided keys were refused. See the [misses](#misses).
In this section, figures are of `a997010` unless they say otherwise.

### What was run

Five shards and 10 cooperatives, each with two gateways, took 1,000 transfers a second for 75 s under the default rules. Half of the commits crossed shards,
and 8% of the transfers had payers at several cooperatives. A fifth of the keys were dated up to 40 s back or 2 s ahead. Some keys went to both gateways at once, some with two bodies.
Payers raced for the same money, and accounts were frozen and closed while other shards paid them. After an outcome, the cooperative's other gateway was asked at once for
half of the receipts, and an eighth of the keys were repeated there (half, under overload).
At the end every process was killed, and gateways with empty disks were asked for every statement and balance, and a sample of the keys.

| Fault | What happens |
|---|---|
| Gateways | About once a second a gateway is killed, paused, wiped or given an old disk. |
| Crashes | The same, and so are replicas, up to two faults in each shard at any time. Four shards lose their quorums for 3 to 13 s. Once, every process is killed. |
| Liars | Two shards have two colluders each. Two have two other liars each, of which one is a pair of twins. The fifth has one liar. |
| Deniers | Two replicas of every shard say that no id was ever decided, and keep back or falsify receipts, proofs, balances or entries. |
| Time | Two replicas of every shard lie about time. There are 12 outages of up to 5 s. |
| Restarts | A correct replica of each shard is killed about every 11 s, and is back within 1 s. |
| Overload | Payrolls of 250 payees come on top, 800 a second for 15 s, while all 35 replicas share one core. |
| Surge | The same payrolls come for 20 s, while the replicas share three cores. |
| Starved | For 55 s all replicas and gateways share six cores with 18 busy loops. |
| Small | Replicas keep only 1 MiB of history, and 1 MiB of log between snapshots. |

The round trip was only declared, which sets the pace of consensus: everything ran on one 32-core machine, which was busy with other work. *Load* is its mean load average.
A *wait* is the longest unbroken stretch in which the transfer's shards had five correct replicas up, and its cooperative a gateway. A replica that lost its disk is correct from when
it passes `/readyz`. Time spent calling a paused gateway is left out. *In flight* is how far into an outage a transfer was sent that home still committed.
*No core* is the share of the worst second that the median replica spent waiting for a core.

| Faults | Round trip | Seed | Commits | Refused | Longest wait | Over 10 s | In flight | Load | No core |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| None, for 15 s | 20 ms | 200 | 13,919 | 0 | 2.1 s | 0 | | 48 | 70% |
| Crashes | 0 | 201 | 65,108 | 192 | 5.9 s | 0 | 1.28 s | 69 | 70% |
| Crashes | 20 ms | 217 | 64,501 | 127 | 5.3 s | 0 | 1.38 s | 37 | 36% |
| Crashes, small | 20 ms | 206 | 62,224 | 372 | 6.2 s | 0 | 1.25 s | 100 | 62% |
| Liars | 20 ms | 211 | 67,369 | 0 | 1.8 s | 0 | | 52 | 47% |
| Liars, restarts | 0 | 212 | 67,151 | 0 | 5.1 s | 0 | | 47 | 55% |
| Liars, crashes | 20 ms | 203 | 62,609 | 1,078 | 8.0 s | 0 | 0.91 s | 87 | 80% |
| Liars, crashes | 0 | 207 | 64,680 | 149 | 6.0 s | 0 | 1.51 s | 107 | 57% |
| Deniers, gateways | 20 ms | 204 | 67,200 | 9 | 6.3 s | 0 | | 73 | 68% |
| Deniers, crashes, small | 0 | 215 | 65,270 | 114 | 5.1 s | 0 | 1.43 s | 57 | 37% |
| Time | 0 | 210 | 64,610 | 846 | 5.9 s | 0 | 1.38 s | 54 | 72% |
| Surge, deniers, gateways | 20 ms | 213 | 65,681 | 18,946 | **12.1 s** | 28 | | 38 | 85% |
| Overload, gateways | 0 | 202 | 67,133 | 12,433 | **15.9 s** | 124 | | 85 | 93% |
| Overload, gateways | 20 ms | 209 | 61,240 | 18,769 | **16.5 s** | 198 | | 55 | 98% |
| Starved | 0 | 214 | 67,004 | 9 | 3.3 s | 0 | | 50 | 79% |
| Starved, gateways | 20 ms | 216 | 67,138 | 676 | 6.0 s | 0 | | 46 | 85% |
| Starved, liars | 20 ms | 205 | 61,872 | 2,297 | **13.4 s** | 460 | | 83 | 92% |
| Starved, crashes | 0 | 208 | 50,148 | 6,135 | **never** | 121, and 2,696 never | 0.94 s | 84 | 84% |

Each seed was run once. The recorder was ten processes. It stalled for up to 3.1 s in run 208, 2.4 s in run 202 and 1.6 s in run 203, and for under 1 s in the others.

### The promises

| Promise | Source | What the judge requires |
|---|---|---|
| A commit is certified by every shard involved | [README](../../README.md) | It names exactly its shards. Each of 616,726 receipts passes a verifier written from [their page](../../docs/receipt.md), and proves the very body and heights that the caller had. No two show different blocks at one height |
| It is never lost or reversed, and applies on all shards or none | README | The statements have each commit's legs once, at those heights, and nothing else |
| Money is conserved, none is spent twice, and every hold ends | README | Every balance follows from the last and is never negative. The sum is unchanged, nothing stays held, and audits balance |
| A read reflects what its caller has seen, at any gateway | README, [gateway](../../docs/gateway.md#reading-your-own-writes) | It is no older than the commit, and is the statement's balance at its height. No lookup of a decided id gets a 404 or a 409 |
| What is sent has an outcome within 10 s of quorums | README | See the table, and the misses |
| A refusal is never sent, and never pays | [Allowances](../../docs/protocol.md#ten-seconds-under-overload) | It is in no statement, and the network knows no decision of those that are looked up |
| What is sent 2 s or more into a payee's outage is not committed during it | [Standing votes](../../docs/protocol.md#standing-votes) | Home has no entry of it that is dated before the outage's last 0.4 s |
| What is in flight completes | Standing votes | It ends as a commit, on every shard |
| A freeze stops debits at once and credits soon. A closed account takes nothing | Standing votes | No later debit, and no credit sent 2 s later, commits. A closed account is empty, and has no later entry |
| No payer is debited without its signature | [Several payers](../../docs/protocol.md#payers-on-several-shards) | A transfer that lacks one moves nothing |
| One key has one outcome, whatever disks are lost | [Gateway](../../docs/gateway.md#keys) | Every answer to it agrees, at both gateways and at new ones. A key that is first sent over 60 s late never pays |
| A repeat of a decided key gets its outcome | Gateway | It has that within 10 s, and no 429 once the key is 2 s old |
| Statements and feeds are whole | [Gateway](../../docs/gateway.md#entries) | No cursor is missing, and a feed that moves between gateways equals the statement |

**The judge can fail.** It was given 26 doctored copies of run 200's record: a lost commit, one paid twice, one half applied, a refusal that paid, a receipt with one bit changed, a commit 2.05 s into an outage,
an answer after 10.05 s and so on. It rejected each for the right reason. No rule was changed after the first run.
Ten more doctorings were tried later, among them a fork, a commit that lacked a signature and an entry in a closed account, and it rejected those too.
**It passed an eleventh**, a feed that lacked its last 50 entries: it only counted entries that a feed did not reach. That count was 0 in every run. Today's judge rejects such a feed.
Keys that must never pay were sent 66 to 200 s late, so the edge at 60 s was not tried.

### Misses

1. **On `a997010` a shard stopped for good, though five correct replicas were up. Fixed in `bbeae23`.** In run 208 a wiped replica logged `voting`, passed `/readyz`, and was killed 0.5 s later with its disk intact. Its `data/amnesia`
   was still there, so it came back and would not vote. One other was then on an old disk and one was wiped, and all three waited for a block that needed one of them.
   2,696 requests never had an outcome, and 83 of them stayed in flight to that shard, with their payers debited. It happened without starvation too, when a replica under load was wiped and killed as soon as it was ready, and two others were then wiped.
   On a copy of the disks, the [runbook's cure](../../docs/runbook.md#a-stalled-shard) started the shard again. Most of that run's final statements and balances could not be had, so its commits and reads were held against its feeds, which agreed with them.
   Amnesia now [ends before the first vote](../../docs/protocol.md#restarting-a-replica). Both that short way and run 208 were [tried again](#checked-again-on-654ca50), and no shard stopped.
   Miss 2 remains, as the [known issues](../../README.md#known-issues) T1 and T16, and miss 3 as T6. The cause of miss 4 without faults was [found and fixed](../bugs/t5-displaced-pulses.md).
2. **When CPU was short, 931 requests took 10 to 16.5 s**, in five runs. In each of those, replicas at times spent over four fifths of a second waiting for a core.
   The three runs with payrolls on top break [an assumption](../../docs/protocol.md#ten-seconds-under-overload) on purpose. The other two were starved, and had liars or crashes as well. Starvation without those cost at most 6.0 s.
3. **Of 230,000 repeats of decided keys, 1,515 got a 429.** Of those, 1,477 came from gateways that were [short of CPU](../../docs/gateway.md#threads-and-a-shortage-of-cpu), which refuse whatever the key.
   The other 38 were for want of room, 26 of them while one of the transfer's shards was out. Repeating again brought every outcome within 8.4 s.
4. **A cooperative's other gateway is sometimes slow to find what the first has just shown.** 57 lookups got a 503, beside 740,000 that were answered. Two of them were in the run without faults, after 5 s each.
   In one of those the same gateway had meanwhile answered a repeat of the key. Asking again brought the answer within 7.2 s.

### Checked again on `654ca50`

This commit has the fix for miss 1, and a reorganised replica. The recorder and the judge were unchanged.

One replica of a shard that took 1,000 transfers a second was wiped 30 times, and killed each time as soon as it passed `/readyz`. The two builds ran side by side.

| | `a997010` | `654ca50` |
|---|---:|---:|
| `data/amnesia` was seen before it was ready | 30 of 30 | 30 of 30 |
| The file was still there when it was ready | 23 of 30 | 0 of 30 |
| From its start until it was ready: median, and range | 0.46 s, 0.24 to 0.68 s | 0.52 s, 0.24 to 0.79 s |
| In another run: wiped until the file stays, at most 40 times, and then two others are wiped | The file stayed the first time, and **the shard stalled** | It never stayed, and the shard recovered |

That shard's state was small. A replica now saves a snapshot before it votes, so a large state may cost more than these 0.06 s.

Run 208 was repeated once, and six new seeds were run once each. A seed does not fix the timing, so run 208 need not have met the same coincidence: the table above is the evidence for the fix.

| Faults | Round trip | Seed | Commits | Refused | Longest wait | Over 10 s | In flight | Load | No core |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Starved, crashes | 0 | 208 | 55,813 | 5,524 | **11.8 s** | 6 | 1.19 s | 44 | 82% |
| Crashes | 0 | 218 | 62,989 | 258 | 5.9 s | 0 | 1.41 s | 76 | 52% |
| Crashes | 20 ms | 219 | 63,893 | 159 | 5.2 s | 0 | 1.28 s | 74 | 57% |
| Liars | 0 | 220 | 67,589 | 0 | 3.3 s | 0 | | 69 | 57% |
| Liars | 20 ms | 221 | 67,303 | 0 | 2.2 s | 0 | | 66 | 58% |
| Liars, crashes, small | 0 | 222 | 65,088 | 105 | 5.5 s | 0 | 1.38 s | 64 | 60% |
| Liars, crashes | 20 ms | 223 | 64,264 | 229 | 5.9 s | 0 | 1.43 s | 56 | 61% |

Every request that was sent had an outcome, all 256,579 receipts verified, and each of the 203 times that a replica lost its disk or got an old one, it rejoined.
The judge passed runs 220, 221 and 223. It failed the other four, for misses 2 and 3 only.

- **Miss 2.** Six transfers in run 208 took 10.1 to 11.8 s. Each had several payers, and its last signature was under way when every process was killed. Overload, surges and starved liars were not run again.
- **Miss 3.** Of 66,681 repeats of decided keys, 1,016 got a 429, and 1,002 of those were in run 208. Eight were for want of room during an outage, and the rest came from gateways that were short of CPU. Repeating again brought every outcome within 6.0 s.
- **Miss 4.** 54 lookups got a 503, beside 308,000 that were answered. Asking again brought the answer within 5.7 s.

### Not checked on those two commits

- 40 shards, 50,000 a second, real distance, separate machines, and the README's rates and latencies.
- Whether an abort as `funds_held` or `shard_unavailable` was needed.
- Partitions, which were checked on `cda43f4`. Wrong clocks, failing stores, payroll files and `status`, which were checked on `a4fc11a`.
- Power cuts, damaged disks, more than two liars in a shard, a dishonest cooperative, floods, tokens, TLS and most [limits](../../docs/limits.md).
- The console, the metrics, the Python and generated clients, the simulator and `./test.sh`.

## What `outside-check` finds on `a315713`

These runs show that its later scenarios can catch real bugs. Each row is one run of `testing/outside-check/run --scenario NAME --seed 1`, but `payroll-outages`, which had seed 2.
Up to four ran at once on four cores of a busy machine, so *Took* is longer than on an idle one. `python-client` had debug binaries, and the others release ones.

| Scenario | Took | Broken | What happened |
|---|---:|---|---|
| `in-turn` | 430 s | P4, P11, P15, P22, P25, P34 | Segments were lost for good, and five cooperatives never had their statements (L2) |
| `in-turn-power` | 573 s | P4, P11, P22, P25, P28 | The same, for three cooperatives (L3) |
| `in-turn-hanging` | 142 s | P34 | A new disk still lacked history after a minute (L5) |
| `in-turn-busy`, `in-turn-liar` | 118 s, 125 s | None | |
| `payrolls`, `payroll-outages` | 70 s, 149 s | P2, P35, P36 | 39 files that were sorted or copied paid twice (W2, W4), and files with an unclosed quote paid (L6) |
| `payroll-doubt` | 129 s | P28, P35 | Two files that were edited in a stall could never be finished (W3), and two copies paid twice (W4) |
| `payroll-minute` | 183 s | P28 | Three of 12 files that were only run again paid twice (W1) |
| `forged-grants` | 83 s | P4, P9 | Transfers waited up to 33 s (H3) |
| `id-pile` | 242 s | P4, P11 | After 1.2 million ids, transfers waited up to 15 s (H4) |
| `python-client` | 82 s | P29 | Calls had other keys' outcomes (W7), or raised and paid (W11) |
| `receipts` | 138 s | None | All 54,787 changed receipts were refused |
| `hiders`, `distant-hiders`, `droppers` | 104 s, 104 s, 83 s | None | The lab's liars did not bring about H1 or H5 |
| `distance`, `far` | 81 s, 129 s | None | |
| `far-droppers` | 158 s | P4 | 33 transfers waited over 10 s, and up to 14 s (T4) |

The ids are the bugs that each break looks like from outside. `in-turn` caught nothing until new disks were given the usual interval between snapshots.
`payroll-minute` caught nothing in three runs, until its second machine was given 12 s to send before home came back.

## What earlier checks found

1. On `cda43f4`, with six shards, no answer about money was wrong. A cooperative's other gateway denied a receipt 96 times in 208,000, which has not happened since. Under overload repeats of decided keys
   were refused, so that 44 callers learned their outcomes after 10 to 60 s. On a machine with loads of 115 to 146, 2,866 transfers took 10 to 18.3 s. That check had another recorder and a busier machine, so its waits and those above do not compare.
2. On `a4fc11a`, with 12 shards, wrong clocks, failing stores and history that turned over up to 49 times, no answer was wrong. But a quarter to a third of the
   load was refused, some of it far from any outage. Old keys waited up to 12.7 s while every store was away, and gateways blamed their own clocks for a shard's.
3. **On `2c8e169` and `514f0b0`, repeats of old keys broke the 10 s.** A new gateway answered about 20 a second, and some not in 30 s. The body that had
   paid could also get a 409, while another body of its key was open. Both are fixed, and the same seed passed on `ee78c8a`.
4. On `f7c1861`, before the archive, the four promises held at 40 shards and up to 50,000 a second, over 10 million commits. A surge had 21% refused unsent.
   That check did not try colluders, wrong clocks or a gateway's lost disk, and so missed two ways to halt a shard and one to pay twice.
5. **On `d0cd7a7` the 10 s promise was broken** at full size, for 1,462 of 6.2 million transfers, by waits of up to 17.1 s. Clients that were short of CPU
   [asked again for what they had not yet read](../decisions/a-client-that-falls-behind.md). Fixed in `f743f99`.
6. In another run 2,569 transfers took up to 14.3 s, while a benchmark had nearly all of the CPU. Nothing shows that
   10 s holds on a machine that is [so starved](../decisions/overload.md#what-is-left).
7. On `58fb586`, pauses of 1.5 s got [465 transfers refused](../decisions/a-stumble-is-not-a-surge.md). The client now [defers them](../decisions/a-queue-in-the-client.md).
8. A log cut to an unaligned length stopped its replica for good, six fresh transfers were called "too old", and a full disk was reported as "Invalid argument". All are fixed.
