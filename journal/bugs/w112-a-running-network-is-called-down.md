# W112. `status` called a running network down

**Status.** Fixed.

**Found by** an independent test, by a language model. A cooperative had replaced its key in another folder, or the council the auditor's. `status` said "Down. No replica answers", exited 1, and advised starting the network. See [the script](../scripts/operator/status-calls-a-running-network-down.sh).

**Cause.** A replica gives no reason when it refuses a key, and a refused link counted as silence.

**Fix.** Before it says "Down", `status` asks for amendments, which needs no key. If five replicas of a shard answer that, and still none takes the key, it says so and exits 3.

**Test.** `operating::status_does_not_call_a_network_down_that_turns_its_key_away`.

**Cost.** "Down" comes up to 2 s later where packets are dropped.

An independent test, by a language model, showed the same fault in a console whose only key was replaced: it raised `ShardStalled`. See [the script](../scripts/operator/a-console-without-its-key.sh). Its `/metrics` now asks the same question, and answers 503 with the reason, so `NoMetrics` fires instead. The test is `operating::a_console_whose_only_key_is_turned_away_calls_no_shard_stalled`.
