# T67: where decisions are slow, a window refuses load that its shard has room for

**Status.** Open. [A window that mends it](../decisions/a-window-that-needs-evidence.md) is commit `dd1278c3`. It was not kept, since it did slightly worse under overload.

**How it shows.** A window is sized by the whole delay that the client sees, and grows at most twofold in a slow round trip. The excess is refused unsent, and keeps its keys.

| Case | Result |
|---|---|
| After an overload, every transfer of a sender takes 4 s | It is still refused after 15 s, and no longer after 40 s |
| `tallyport-lab latency --shards 2 --cooperatives 4 --accounts-per-cooperative 10000 --seconds 8 --fsync-us 100000 --rate 6000` | 5,515 of 48,565 transfers were refused at `61b9ab97`. At 3,000 and 4,000 a second none were |
| A burst at a gateway that is much further from its shard than the manifest says | [Part of it was refused](../decisions/bounding-the-debt.md#a-gateway-that-is-further-away-than-the-manifest-says). **That is fixed:** the horizon now counts the client's shortest ping. `a_client_that_is_further_away_…` failed without that |

The slow disks' row is on an edge. Home decides in 440 ms there, so its window grows 1.4 times in a round trip, and a cold start's backlog passes for overload. `11b315cc` refused none on six seeds.
Builds from after `5120089e` and before `adb80d4a` refuse 5,800 to 8,200 on seeds 0 to 3. With `adb80d4a` it is none to 6,500. [The causes](#what-made-the-slow-disks-row-worse) are below.

| Tried | Result |
|---|---|
| Squaring the gain that a slow path gives | With it in all windows, a scripted home that fell to a tenth of its speed aborted 517, where the test allows 300. In other shards' windows alone, 6,200 to 8,500 were refused |
| A horizon of 2.5 times the window's quickest decision, up to 1.5 s | None to 4,200. It was not run under overload, and is not kept |
| Twice the first size for other shards' windows | None to 8,700 |

Those three probably ran while frames missed their proposers, so they deserve another run.

**Test.** `it_serves_that_path_again_within_fifteen_seconds` is marked. It has the limit that `a_window_that_has_narrowed_does_not_throttle_a_slow_path_for_good` had before that was eased to 40 s.

## What made the slow disks' row worse

A language model traced it with switches in one build of `64d734cb`. There are three causes, all in the client, and the first is fixed.

1. **Slow disks passed for a want of CPU** (`104cbe1f`). Blocks came 110 ms apart and not 60, so the shard counted as [pressed](../decisions/a-gateway-in-rounds.md), and frames were no longer timed.
   A frame that is not timed is aimed by the age of the newest header. That age is believed only up to an interval and twice the manifest's delay of news, 160 ms, and here it was over 330 ms.
   So frames went to leaders that had had their turn. **Now a shard between sites is not pressed while its beat is steady,** which is up to two intervals. Frames are timed there, as they were before.
2. **Another shard's window holds a transfer until that shard's proof** (`adb80d4a`). That takes twice as long as home's decision, so the window starts more slowly. It is the fix of T83 and T94, and stays.
3. **A crowd's frames are a sixth of an interval apart even while home is not steady** (`104cbe1f`), as it is not after being idle. That is 10 ms where it was 3, and it tips one seed over the edge. It stays.

| Build | Refused, on seeds 0 to 3 | p50, ms |
|---|---|---|
| `11b315cc` | None | 501 to 535 |
| `64d734cb` | 0, 1,311, 4,505, 6,484 | 921 to 1,316 |
| **With the first fixed** | 0, 2,146, 946, 1,388 | 482 to 534 |
| And twice the first size for other shards' windows | 0, 1,202, 946, 0 | 484 to 598 |
| And no limit of 1.5 s on a wait during overload | 0, 2,146, 946, 1,388 | 482 to 534 |
| And the second undone: what home has decided takes no room | 0, 1,202, 0, 0 | 484 to 540 |
| And the second and third undone | None | 483 to 529 |

Two wrong guesses, on seeds 1 and 2: counting all open calls as load again, and undoing the longer patience with a relay (`5283fd0a`), each left the refusals about where they were.

**The cost.** Between sites, a gateway whose shard is short of CPU begins its rounds at twice the interval, and not at four thirds. What that costs in CPU was not measured. On one site nothing changes.

**Left to do.** Frames that are not timed are still aimed by that capped age, so on one site, or beyond two intervals, slow disks should still make them miss. Raising the cap by six times the slowdown,
in place of the fix above, gave a p50 of 575 and 493 ms on seeds 1 and 2, with 2,214 and 944 refused. That is the more general fix. It touches every slow shard, and there was no time to run it at full size.

**Test.** `between_sites_most_requests_of_a_busy_shard_make_its_next_block` limits the median, and fails without the fix.
