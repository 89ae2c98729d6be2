# T67: where decisions are slow, a window refuses load that its shard has room for

**Status.** Open. [A window that mends it](../decisions/a-window-that-needs-evidence.md) is commit `dd1278c3`. It was not kept, since it did slightly worse under overload.

**How it shows.** A window is sized by the whole delay that the client sees, and grows at most twofold in a slow round trip. The excess is refused unsent, and keeps its keys.

| Case | Result |
|---|---|
| After an overload, every transfer of a sender takes 4 s | It is still refused after 15 s, and no longer after 40 s |
| `tallyport-lab latency --shards 2 --cooperatives 4 --accounts-per-cooperative 10000 --seconds 8 --fsync-us 100000 --rate 6000` | 5,515 of 48,565 transfers were refused at `61b9ab97`. At 3,000 and 4,000 a second none were |
| A burst at a gateway that is much further from its shard than the manifest says | [Part of it was refused](../decisions/bounding-the-debt.md#a-gateway-that-is-further-away-than-the-manifest-says). **That is fixed:** the horizon now counts the client's shortest ping. `a_client_that_is_further_away_…` failed without that |

The slow disks' row is on an edge. Home decides in 440 ms there, so its window grows 1.4 times in a round trip, and a cold start's backlog passes for overload. `11b315cc` refused none on six seeds.
Builds from after `5120089e` and before `adb80d4a` refuse 5,800 to 8,200 on seeds 0 to 3, and we did not find which commit began that. With `adb80d4a` it is none to 6,500.

| Tried | Result |
|---|---|
| Squaring the gain that a slow path gives | With it in all windows, a scripted home that fell to a tenth of its speed aborted 517, where the test allows 300. In other shards' windows alone, 6,200 to 8,500 were refused |
| A horizon of 2.5 times the window's quickest decision, up to 1.5 s | None to 4,200. It was not run under overload, and is not kept |
| Twice the first size for other shards' windows | None to 8,700 |

**Test.** `it_serves_that_path_again_within_fifteen_seconds` is marked. It has the limit that `a_window_that_has_narrowed_does_not_throttle_a_slow_path_for_good` had before that was eased to 40 s.
