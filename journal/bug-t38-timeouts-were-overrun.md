# T38: calls outlasted their timeouts on a stalled shard

**Status.** Open. It is fixed as it showed. **Found by** an independent test, by a language model.

**How it showed.** Three replicas were paused. With `--timeout 1`, `accounts`, `positions` and `prove-credit` took 5 s.
At a gateway that had just started, a transfer with `wait=0` took 4.9 s, and `/v1/notices?wait=1` took 10 s. [A payroll's overrun](bug-w58-paid-now.md) had another cause.

**Cause.** A pulse is taken for 5 s whoever asks, and a report that had time left began another. A new gateway waited for its first pulse before the caller's `wait` began.

**Fix.**

- A read's pulse ends at its client's deadline, and a report's further pulses at the command's.
- A transfer's `wait` runs from when the dispatcher gets it. If the clock has not been compared by then, or in 1 s, the gateway goes by its own, as it does on a shard that has no pulse.
- A call for notices has its `wait`, or 3 s, to reach the shard. It is then a 503.

**Options.** Every pulse could end at the client's deadline, and `PULSE_PATIENCE` could go. That was not built, since those 5 s are also what "stalled" means.
`amend` refuses to call a shard lost while it has a pulse, so a short `--timeout` would have let it call a running shard lost.

**Tests.** `a_report_on_a_stalled_shard_ends_within_its_timeout` and `waits::a_call_for_notices_on_a_stalled_shard_keeps_to_its_wait`, and `waits::so_does_a_transfer`.

**Cost.** A call for notices with a short `wait` gets a 503 from a shard that takes over 3 s to answer. A gateway whose clock is wrong, and whose first pulse is slow, can send a transfer with a short `wait` that it would have refused.

## What is left

There is no one deadline for a call yet. At a gateway, a lookup, the search before a return or an acceptance, and the register of ISO 20022 each have 8 s of their own, whatever `wait` is.
`waits::so_does_a_lookup` is marked. A report can still spend its `--timeout` once on each answer that comes slowly.
