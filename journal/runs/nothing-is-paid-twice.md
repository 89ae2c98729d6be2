# Keys, payrolls and ISO 20022, repeated under faults

An independent test, by a language model that wrote none of the product, listed what the user documents promise of repeats. It then ran [`pay-once/run.py`](../scripts/pay-once/run.py) on real processes.
**In eleven seeds and 141,257 calls, nothing was paid twice, and no answer was false.** Reading the code found three ways to pay an earlier release's payroll again, which are [below](#what-it-found).

## A run

Two shards of seven replicas serve four cooperatives. Two of those have two gateways each, and run commands from machines that come and go. About 23 stories begin each second, and each has up to three rival calls at once.

| A debt | Its repeats |
|---|---|
| A dated or an undated key | Alone, in a batch, by the command, by `GET ?key=`, and with a second body. Some dated keys are nearly too old or too early. |
| A return, under an undated key | It returns a small part of its credit, so a second payment would fit. |
| An ISO 20022 payment | Unchanged, with a new time, with another amount, with its `UETR` under another `TxId`, in a wrong currency, and as a pacs.028. |
| A payroll | Joint or line by line, shuffled, edited, corrected, and with rival corrections that differ in every line. |

A fifth of the payers lack the money, and get it once they have been told "no". Up to two replicas of each shard, and two gateways, are being killed, wiped or paused, or have a clock that is between 6 days behind and 100 days ahead.
Commands are killed, and have such clocks too. From seed 7 on, a whole shard is also paused now and then.

An odd seed begins on the binaries of 76339acc. It upgrades half of the gateways and then the replicas, and switches to format 3 under load, while the other gateways and the old command go on running.
Every seed then fills the tables of once-keys, and resumes a shard from a backup that lacks 18 debts' payments. It repeats every debt, moves to a successor network, and repeats every debt there.

## What is checked

The truth is both networks' statements, as new gateways prove them. Each network must also pass `audit`.

- What a debt has paid fits one of its versions, over both networks. A joint payroll is whole or absent.
- Each "paid", and each exit 0, has its entries, under the id that it named.
- Nothing is paid after a 402 or a `RJCT`. A 409 or an `AM05` is never given to the body that has paid.
- A declined line is paid only by a run with `--retry-declined`, and no two runs count one transfer in `paid_now`.
- No lookup by key denies a payment that was confirmed before it began.

With `CONTROL=1` a caller really pays one debt again under a new key. The judge reported that debt, and no other, on seeds 4 and 16. After each run it must also reject forged statements for each kind of debt.

## Results

| Seed | Product | Calls | Debts | Faults | Broken |
|--:|---|--:|--:|--:|--:|
| 5 | Just before `ec303156` | 10,791 | 1,634 | 399 | 0 |
| 6 | The same | 8,703 | 1,386 | 321 | 0 |
| 7 | `ec303156` | 13,884 | 2,059 | 534 | 0 |
| 8 | The same | 11,617 | 1,754 | 461 | 0 |
| 9 | The same | 14,350 | 2,151 | 537 | 0 |
| 10 | The same | 11,486 | 1,782 | 470 | 0 |
| 11 | The same | 14,768 | 2,210 | 602 | 0 |
| 12 | `87991948` | 11,712 | 1,756 | 486 | 0 |
| 13 | The same | 16,528 | 2,471 | 613 | 0 |
| 14 | The same | 9,624 | 1,468 | 347 | 0 |
| 15 | The same | 17,794 | 2,690 | 687 | 0 |

The calls were 48,647 with dated keys, 37,314 with undated ones, 11,437 returns, 36,910 of ISO 20022, and 6,949 runs of payrolls. About half of them claimed an outcome. Most others met a fault, a network that takes no undated key, or a successor that has no receipt.
Replicas had 490 kills, 222 wipes, 197 pauses and 480 wrong clocks, and gateways 234, 112, 99 and 234. Commands had 1,281 kills and 1,998 wrong clocks. There were 110 outages of a shard, 6 switches, 11 resumes and 11 successors.

`PHASE_SECONDS` was 12 for seeds 5 and 6, and 15 for seed 14. The script grew harder as it went. Seeds 5 to 11 had only 14 answers of `attempt_aborted`, and no superseded payroll. Longer outages and rival corrections gave seeds 12, 13 and 15 together 90 and 9.

Three smaller trials also held:

- Reservations and their answers were repeated under undated keys, also at a wiped gateway.
- A payroll of 6,000 lines ran on three machines at once, through twelve kills, a full table and a rekey.
- All clocks leapt 8 and then 100 days ahead, and came back. No repeat paid, and each undated key was still known.

## What it found

| Fault | How it ended |
|---|---|
| A successor would pay a payroll that 0.2.0 had paid on the day of the switch, or early for a later pay day. | It was mended before `tallyport payroll` landed. A script then showed the refusal. |
| [W137](../bugs/w137-a-payrolls-key-as-its-name.md): an old `--key TIME/NAME` that was given as `--name` paid again. | Fixed. |
| [W139](../bugs/w139-a-payroll-paid-early-and-pruned.md): a payroll that was paid before its date, and then pruned, paid again. | Fixed. |

## Runs that do not count

- The very first run used an unfinished build, and ended when `archive rebuild` refused: shard 0 had taken a message that the backup lacked. It did not recur, and was [traced later](a-refused-rebuild.md).
- Seeds 1 and 2 ran before there were undated keys, with 20,011 calls. Seed 1 held. **On seed 2 the judge was wrong.** It objected to two answers of `ACSC` for a payment that the resume then undid, though both came before any shard had executed that resume.
  It now excuses the answers about those 18 debts that end before `amend resume` does, and no later one.

## What it does not show

- No replica lied, and no link was cut. The load was light, on four shared cores, and the build was the tests' and not a release.
- No key lapsed, since that takes five days of the steady clock.
- It sent no pacs.004 and no joint transfer of two cooperatives, and did not use the Python client.
- A successor of an upgraded network takes no new ISO id, no undated key and no new payroll for some days. So only the even seeds pay those there.
- On a successor, an undated key that has paid stays `unknown`, and a return that has paid is a 404. Neither is an outcome, so an outbox must end those by hand.
