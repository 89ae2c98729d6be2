# T41: a surge that saturates the replicas' machine takes over 10 s

**Status.** Open. With uneven traffic, four real shards on one core [took up to 14.3 s](../runs/uneven-overload.md).

**This is open.** [Narrow windows](../decisions/a-lapse-ends-in-an-abort.md) are all that has been tried.

**Found by** an independent test, by a language model.

**How it shows.** On 32 cores, [a surge to 120,000 a second](../runs/the-main-job-in-format-2.md) waited 10.9 s. [One later run](../runs/the-ten-seconds.md#surges) did not show that, but surges to 330,000 took up to 11.2 s.
Those had been kept under [T54](t54-a-burst-of-aborts.md), whose tests are of a single burst.

The simulator shows it on a smaller machine. Each row is one run of

    tallyport-lab overload --shards 4 --cooperatives 100 --accounts-per-cooperative 1000 --cores 1 --round-trip-ms 0 --rate 500 --from 1 --until 11 --seconds 13 --seed 1

| `--speed` | `--surge` | Offered | Refused | Withdrawn | No answer in 15 s | Longest wait, s |
|--:|--:|--:|--:|--:|--:|--:|
| 100,000 | 2,000 | 21,617 | 0 | 0 | 0 | 0.5 |
| 100,000 | 4,000 | 41,820 | 12,491 | 2,074 | 0 | 6.5 |
| 100,000 | 8,000 | 81,821 | 48,510 | 8,063 | 0 | 7.9 |
| 100,000 | 24,000 | 241,342 | 181,197 | 44,043 | 0 | 13.3 |
| 50,000 | 2,000 | 21,617 | 8,438 | 1,808 | 0 | 8.2 |
| 50,000 | 4,000 | 41,820 | 24,028 | 9,005 | 0 | 14.8 |
| 50,000 | 8,000 | 81,821 | 34,020 | 23,982 | 15,815 | Over 15 |
| 50,000 | 24,000 | 241,342 | 57,362 | 20,577 | 157,489 | Over 15 |

The slower core carries about 1,000 a second. So the simulator needed about four times its capacity, where the first real run was barely over its own. That the two have one cause is not proved.

**Cause.** [The longest waits are of what the surge's first second sends](../decisions/a-window-that-lasts-until-the-proof.md#where-an-overloaded-transfer-waits), before any client has seen the queue. In the last row most of the surge was sent and not refused, which suggests that windows narrow too late.

**Test.** `a_surge_that_saturates_the_one_core_of_all_replicas_for_ten_seconds_is_decided_in_time` is marked, and plays the row of 14.8 s.
