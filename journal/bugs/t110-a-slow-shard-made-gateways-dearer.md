# T110. A shard that slowed down made its gateways dearer

**Status.** Fixed.

**Found by** a study of a busy machine, by a language model.

**How it showed.** With blocks 180 ms apart a gateway took 444 µs a transfer, against 333 at 60 ms. So 400 gateways on 32 cores answered a shortage of CPU by using more.

**Cause.** Four rules took a slow network for something else.

| It took | For | And so |
|---|---|---|
| A slow beat | An idle shard | Sent a frame every 3 ms, and never slept. We counted 98 naps in 5 s, among 70 gateways |
| Calls that pile up | A busy caller | Stopped timing its frames, and started workers |
| A relay that waits for a core | A liar | Replaced it, and looked every open call up again |
| A read or a decision that is late | A replica that has failed | Asked two more after 100 ms each, and pinged all seven after 400 |

**Fix.** The shard's slowdown, which liars cannot raise, sets the spacing, the length of [a round](../decisions/a-gateway-in-rounds.md) and those patiences. Only calls that began lately count as load.

**Cost.** While its shard is pressed, a call waits up to half a block to be read, and its answer as long again. A reader of many pages waits that long for each.

**Tests.** In the client's `shuttle`, `the_slower_a_busy_shard_gets_the_fewer_frames_it_is_sent` and the three after it. In `relays`, the two about a pressed home. In the gateway, `calls_that_only_wait_for_a_slow_shard_start_no_worker`.
