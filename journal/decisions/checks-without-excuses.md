# The simulator and the checker excuse less

**Topic.** Testing and measuring.

**Decision.** A review of `a315713` listed what the checks let pass, and the tests that had been fitted to their results. Each excuse
is gone, or has a reason below. [What is still excused](an-adversary-that-aims.md#what-is-excused) is listed in one place.

**Status.** In force. The stricter checks found no new bug, and more cases of three open ones: [T1](../bugs/t1-the-slump.md), [T8](../bugs/t8-slow-disks.md) and [T10](../bugs/t10-refusals-with-room.md).

## The excuses

| At `a315713` | Now |
|---|---|
| 1. No seed had distance or a lasting slow disk | Gone. `--ground distant` and `--ground slow-disks` have them, and `--campaign` has long runs |
| 2. A refusal was never a violation, and the checker counted the 10 s from the sending | In the simulator it is one on every ground that has room, at gateways too. The first 5 s after a quorum is back count only with `--strict`, because of T10. The checker calls it one with `run --has-room`, and then counts from when a transfer was due |
| 3. With gateways the 10 s began 3 s after the storm, reads had no deadline, and a decided key could get a 429 | Gone. Keys and reads have their 10 s whenever the gateway is well and has quorums. A 429 for a decided key is then a violation, with or without room. Half of the gateways in a `--campaign` are harmed only in its first 3 s, since no 10 s would otherwise end in it. In the sweeps below that was so in every long storm, which had taken harm away from seeds that had it |
| 3. A key's 10 s began when it was no longer refused, and when the gateway with its signatures could send it | The first stays for an undecided key under tiny limits, or within those 5 s. The second stays, since nothing has been submitted before |
| 4. `shard_unavailable` and `expired` were never false | The first is judged like a refusal, but always keeps the 5 s. The simulator calls the second false if no correct replica could have voted for such a date. A history has no expiry dates, so the checker cannot |
| 5. A frozen account could be paid until home had been told | It stays, since that is the [design](standing-votes.md). A payment that asks for the full vote must fail at once |
| 6. A replica that had lost its disk was faulty for good, and only two of a shard ever did | Gone. It is correct from its first vote in a later view than it had voted in. With `--in-turn` every disk is lost |
| 7. "Never decided" was excused with no grace after an outage, or for an id that was misdated or belated | It stays, and is checked to be true. Every ground that has room has the real grace, vote deadline and `stream_weight`. No wrong date ever comes true in a seed, so [H8](../bugs/h8-forgotten-dates.md) has tests of its own |
| 8. A failing store, the last payment under a short vote deadline, and the flooder's own deadline | They stay. The review found them sound |
| 9. Tests were fitted to their results | See below |
| 10. No test was ignored. `fuzz/` and `postgres/` were outside `./test.sh` | A few are ignored, since they need a release build or a whole machine. `./test.sh` checks that `fuzz/` compiles, and still leaves out `postgres/` |

**Why the checker needs a flag.** A history cannot show that the machine had CPU to spare, and the checker must never accuse a correct
network. Without `--has-room`, refusals count only in `failed_share`. `merge` has no such flag, so runs across machines are judged as before.

## The tests that were fitted

| Test | It had been | Now |
|---|---|---|
| `overload::a_surge_on_a_starved_machine…` | Moved to ask for 250 commits from the surge's third second | It asks from the second again, and passes |
| `overload::what_was_sent_is_decided_in_time…` | Played on two shards, which passed, and not on eight | `ten_seconds::so_it_is_though_eight_slow_shards_fall_to_a_quarter` has the eight. Its longest wait was 13.1 s, and is 8.5 s after the latest fixes of T1. It stays marked, since any change of timing moves it by seconds |
| `overload::a_flood_that_fills_every_block…` | Played on one seed | It plays three. The eight shards that once had 2.25 times the usual p99 had 1.02 and 1.05 times, on seeds 1 and 2 in a run of 8 s |
| `attack_26_a_liar_floods_its_peer_with_forged_votes` | True at one rate of flooding | The same bound holds at ten rates, from 1 to 200 votes a millisecond |
| `a_false_snapshot_takes_under_280_mib_for_60` | Given 280 MiB, where 240 had been guessed | Unchanged. [The limit](../../docs/limits.md) is twice the length plus 32 MiB, and a growing list is briefly there twice, which makes 304 MiB |
| The played peers of `halts.rs` | Made to repeat their chain | Unchanged. A real peer sends a chain only when asked, from the height that the asker names. It was the players that were wrong |

## Sweeps

All are new seeds of `tallyport-lab sim`. They ran on three builds, while other fixes came in. No refusal had the 5 s at a gateway in those that are marked *.

| Flags | Seeds | Failed | Longest wait with quorums |
|---|---|---|---|
| None | 350, from 102000 and 111000 | 0 | 5.3 s |
| `--ground slow-disks` | 100, from 112000 | 0 | 8.9 s |
| `--ground distant` | 100, from 113000 | 0 | 8.1 s |
| `--gateways` | 450, from 100000 and 110000 | 0 | 5.9 s |
| `--gateways --in-turn` | 40, from 105000 | 0 | 3.9 s |
| `--gateways --campaign 30` | 40, from 106000 | 0 | 6.6 s |
| `--gateways --ground roomy` * | 100, from 101000 | 0 | 5.0 s |
| `--gateways --ground distant` * | 100, from 103000 | **2** | 9.8 s |
| `--gateways --ground slow-disks` * | 100, from 104000 | **1** | 9.6 s |
| `--gateways --ground roomy` | 100, from 120000 | 0 | 4.5 s |
| `--gateways --ground distant` | 100, from 121000 | 0 | 9.6 s |
| `--gateways --ground slow-disks` | 100, from 122000 | **1** | Over 10 s |

The last is 122095, in which four transfers [missed the 10 s](../bugs/t8-slow-disks.md) among liars, after an outage.
The other three are 103053, 103070 and 104068, and each had keys refused with quorums. The two that were traced have payrolls, and a gateway that had just been
started. In 103070 one key was refused until its 10 s were over. That is T10, and `simulator::nor_do_they_among_distant_sites` is marked for it.
Seven more seeds failed only the first check of `expired`, and passed when it had been put right.

**Wrong guesses.** The check of `expired` was twice too strict at first. A block may have been dated a moment before the clocks were put right, and a
gateway whose own clock is wrong may withdraw a new key. Both are what a wrong clock is allowed to cost.

## A false alarm in the roll call

`sim --ground slow-disks --seed 6200439` said that four replicas lacked their last 25 to 30 entries. They had them. That run has about 60 segments on slow disks, an answer spans at most 16 or 500 ms of reading,
and the roll call asked only once every 250 ms. It now asks for the next entries as soon as an answer has brought some, and gets them all. What each replica owes, and its 10 s, are as before.
A still longer history on such disks could raise the same alarm.
`the_roll_call_reads_a_long_history_to_its_end` plays the seed.

## New seeds on `f725114`

| Flags of `sim` | Seeds | Failed | Longest wait with quorums |
|---|---|---|--:|
| `--ground distant` | 1,000 from 6100000 | None | 9.6 s |
| `--ground slow-disks` | 1,000 from 6200000 | 6200166 aborted a healthy transfer as `shard_unavailable` (T10). 6200439 was the false alarm above. | 9.2 s |
| `--campaign 600` | 200 from 5100000 | None | 7.9 s |

## New seeds on `1f6e2cb`

| Flags of `sim` | Seeds | Failed | Longest wait with quorums |
|---|---|---|--:|
| None | 3,000 from 7100000 | None | 6.6 s |
| `--in-turn` | 1,250 from 7200000 | None | 5.1 s |
| `--ground distant` | 250 from 7300000 | None | 9.2 s |
| `--ground slow-disks` | 250 from 7400000 | None | 8.5 s |
| `--gateways` | 125 from 7500000 | None | 5.3 s |
| `--campaign 600` | 50 from 7600000 | None | 8.5 s |

## A false alarm in the fuzzer

libFuzzer ran that commit for ten minutes, through 6.7 million inputs, with no crash. A longer run of the mutating targets then reported a forged request, in round 2,000,390 of `to_replica`.
It was a genuine request with tags of junk attached. No signature covers tags, and a replica that cannot verify them checks the signature, so the target now compares bodies and signatures alone.
After that, each of the twelve ran for 100 s and found nothing.
