# T31. A request that waits for room can take over 10 s

**Status.** Open.

**This is open.** It covers three findings, which may have three causes. The first is fixed, and the second went with the [questions about lapses](../decisions/a-lapse-ends-in-an-abort.md). The third has the marked test, `no_attempt_can_start_later_than_the_sum_of_the_ten_seconds_allows`.

| Finding | Evidence | Cause |
|---|---|---|
| A key at a gateway that had just started had no outcome after 10 s | One seed of [the sweeps](../runs/sweeps-of-format-2.md) | Traced below |
| Under overload on a busy machine, lapses took up to 14.5 s | [The outside check](../runs/the-outside-check.md#late-lapses) | Not found. An untested guess is that the question about a lapse waits behind its cooperative's own frames in the replica's scheduler |
| A renewed attempt's worst case adds up to 12 s | [Arithmetic](../decisions/a-client-sends-at-once.md), and no run | It can start 2 s later than the protocol's sum allows for |

## The seed

`tallyport-lab sim --gateways --amendments --seed 920241` fails at `551c2ce5` and at `b1e5a56d`. Its test is
`a_gateway_that_starts_during_a_cut_ends_every_key_in_ten_seconds`, in [simulator.rs](../../crates/lab/tests/simulator.rs). Any change of timing changes a seed's run, so a pass at a later commit proves no fix.

The key is a joint transfer, and only the gateway on host 18 gets its co-payer's signature. The times come from `--trace tallyport=trace`, and from temporary
lines in the simulator that printed the gateways' calls and the clients' messages. Those left the traffic digest as it was.

| Simulated time | What happened |
|---|---|
| 9.72 s | The gateway starts while home's five correct replicas are cut off. It asks for a pulse, and only the two liars get the question |
| 9.74 s | The key is sent. `Dispatcher::admit` waits until that first taking of the pulse has ended |
| 9.82 s | The cut heals, and the 10 s begin. The gateway reaches the correct replicas with other messages, but does not repeat the question |
| 14.72 s | The pulse fails after `PULSE_PATIENCE`, which is 5 s. The key is admitted, and its first frame reaches a leader at 14.76 s |
| 17.07 s | The request has not started, and its attempt is renewed. Home is starting others, and `stream_weight` is 8 |
| 19.47 s | Home has started the request, and sends its draw to the other shard |
| 19.82 s | The 10 s end, with no outcome |

**Two waits of up to 5 s ran one after the other:** 4.9 s for a pulse whose questions were lost, and 4.7 s for a start. The client's `PATIENCE` counts from when the client
gets the request, so it knows nothing of the first wait. The other gateway also started during the cut, and also admitted the key only after its 5 s.

That the second wait was for room in the stream is inferred from the seed's limits, and was not traced. The simulator loses a frame without closing its link. Whether a real link can lose the question so was not tested.

## Wrong guesses

The sweeps' record suspected what is left of seed 901076, in which a gateway retried without end after a 202. This request never lapsed before its 10 s ended, so no withdrawal was due.
The seed's key replacements were not the cause either: the last took effect at 10.9 s, before the request's first frame was signed.

## The seed's fix

Since `96c93697` a client repeats a pulse's unanswered questions each second, under the same serial, and a replica ignores a serial that it holds. The seed's longest wait with quorums is then 5.7 s.
`a_pulse_whose_questions_were_lost_takes_only_a_second_longer` fails without that.

The two waits still add up. Counting a request's patience from the call's arrival at the gateway would prevent it, and was not built.

## An attempt on the third

A patience of 3 s in place of 5 s ends all renewals, and would make the sum hold. The tests of slow disks still passed with it, but a slow shard paid 16 of 180 payrolls where the tests demand 20.
Since a lapse is now an abort, that would fail real payments to mend a case that no run has shown. It was not kept.
