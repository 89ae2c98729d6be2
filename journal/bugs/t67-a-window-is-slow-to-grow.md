# T67: where decisions are slow, a window refuses load that its shard has room for

**Status.** Open. [A window that mends it](../decisions/a-window-that-needs-evidence.md) is commit `dd1278c3`. It was not kept, since it did slightly worse under overload.

**How it shows.** A window is sized by the whole delay that the client sees, and grows at most twofold in a slow round trip. The excess is refused unsent, and keeps its keys.

| Case | Result |
|---|---|
| After an overload, every transfer of a sender takes 4 s | It is still refused after 15 s, and no longer after 40 s |
| `tallyport-lab latency --shards 2 --cooperatives 4 --accounts-per-cooperative 10000 --seconds 8 --fsync-us 100000 --rate 6000` | 5,515 of 48,565 transfers were refused at `61b9ab97`. At 3,000 and 4,000 a second none were |
| A burst at a gateway that is much further from its shard than the manifest says | [Part of it is refused](../decisions/bounding-the-debt.md#a-gateway-that-is-further-away-than-the-manifest-says). Payments of ISO 20022 ask again by themselves |

**Test.** `it_serves_that_path_again_within_fifteen_seconds` is marked. It has the limit that `a_window_that_has_narrowed_does_not_throttle_a_slow_path_for_good` had before that was eased to 40 s.
