# T38: calls outlasted their timeouts on a stalled shard

**Status.** Fixed. **Found by** an independent test, by a language model.

**How it showed.** Three replicas were paused. With `--timeout 1`, `accounts`, `positions` and `prove-credit` took 5 s.
At a gateway that had just started, a transfer with `wait=0` took 4.9 s, and `/v1/notices?wait=1` took 10 s. [A payroll's overrun](w58-paid-now.md) had another cause.

**Cause.** A pulse is taken for 5 s whoever asks, and a report that had time left began another. A new gateway waited for its first pulse before the caller's `wait` began.

**Fix.**

- A read's pulse ends at its client's deadline, and a report's further pulses at the command's.
- If a new gateway's clock has not been compared within a transfer's `wait`, or in 1 s, the gateway goes by its own, as it does on a shard that has no pulse.
- A call to a gateway has [one deadline](#one-deadline-at-the-gateway).

**Options.** Every pulse could end at the client's deadline, and `PULSE_PATIENCE` could go. That was not built, since those 5 s are also what "stalled" means.
`amend` refuses to call a shard lost while it has a pulse, so a short `--timeout` would have let it call a running shard lost.

**Tests.** `a_report_on_a_stalled_shard_ends_within_its_timeout` and `waits::a_call_for_notices_on_a_stalled_shard_keeps_to_its_wait`, and `waits::so_does_a_transfer`.

**Cost.** A call for notices with a short `wait` gets a 503 from a shard that takes over 3 s to answer. A gateway whose clock is wrong, and whose first pulse is slow, can send a transfer with a short `wait` that it would have refused.

## One deadline at the gateway

After the first fix, `GET /v1/transfers/ID?wait=1` still outlasted its `wait`. The first pulse had 10 s of its own. A lookup, a search and the register of ISO 20022 had 8 s each, and one call could use them one after another.

Now a [`Deadline`](../../crates/gateway/src/dispatcher/deadline.rs) is made for each call, and is an argument of each of those waits. It ends after `wait`, or 3 s if that is longer. A `GET` that does not wait has 8 s.
The four patiences are deleted.

| Choice | Why |
|---|---|
| It begins when the body has arrived | A body may take 30 s. From the first byte, a caller with a slow link and a short `wait` would get a 503 every time. |
| A `GET` with `wait=0` has 8 s too | The documents of 0.2.0 give 0 as the default, so a program may send it. |
| An old key's sender is still told in 8 s, though the usual `wait` is 15 s | That is documented, and within the promised 10 s. |
| Steps of 1 s and 3 s remain, such as the lookup before a 429 | They now end by the deadline too. With all of the call's time, each refusal in a surge would take 15 s. |
| No timeout around the whole handler | It would turn a 202 that waits for the disk into a 503. |

**Tests.** `waits::so_does_a_lookup`, `waits::so_does_the_search_before_a_return` and `waits::so_does_the_search_before_an_acceptance`.

**Cost.** With a `wait` under 8 s, a lookup, a search or the register has less time than before, so a slow archive gives more 503s. A balance is a 503 after 8 s.
With the usual `wait`, a search on a stalled shard takes 15 s to fail, and not 8 s.

**Not under the deadline.** Writes to the gateway's disk are not. Statements, positions and other reports take no `wait`, and may be of any length. They catch up within 8 s, and then go on for as long as they get answers.
