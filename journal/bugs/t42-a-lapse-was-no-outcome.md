# T42: a transfer that could not start had no outcome

**Status.** Fixed.

**Found by** an independent test, by a language model, which held the documents against the requirements.

**How it showed.** Under overload a transfer ended in a 429, exit code 3 or `Unknown`, with the proof of a lapse. The promise is a certified commit or abort.
Both checkers, and then the README, had been changed to accept the lapse. Callers differed too: after a 202, and so in Python's batches, the same transfer was aborted.

**Cause.** The client gave up with a proof that ended its attempts, and not the id.

**Fix.** [The client withdraws what has lapsed](../decisions/a-lapse-ends-in-an-abort.md), for every caller. Both checkers count a lapse as a miss, and report the refusals that were made while there were quorums.

A gateway called every withdrawal of a joint transfer `unsigned`, which would now be false for one that all had signed. Format 2 cannot record why a request was withdrawn.
So the date of the abort's block tells: signatures are awaited until the key expires, and a withdrawal over 12 s before that is `expired`.
A margin of 3 s failed `a_late_signature_completes_nothing_at_a_shard_whose_date_is_behind`, whose shard is 10 s behind.

**Tests.** `a_transfer_that_cannot_start_ends_in_a_certified_abort` lost its mark, and passes unchanged. The others of `gateway/lapses.rs` and of the client's `lapses.rs` cover the command, payrolls, joint transfers and the race with the request.
Tests that demanded a lapse's 429 or its proof were deleted or turned round. Two of `overload.rs` that demanded refusals and no aborts now take withdrawals too, and two of the client's `attempts.rs` allow refusals during a surge.

**Cost.** It is [listed with the design](../decisions/a-lapse-ends-in-an-abort.md#cost).

## An independent test

An independent test, by a language model, sent each key through [several programs of both releases](../scripts/aborts/overload-record.sh), with small blocks or a silent shard, while a gateway was paused and killed.
It had commands, both Python clients' batches, payrolls on three machines, joint transfers, returns and acceptances, and up to four replicas of 0.2.0 in a shard.
In five runs about 150 of 3,400 keys were withdrawn. None paid twice or had two outcomes, and no hold was left. No payment of ISO 20022 happened to be withdrawn, and the console was not tried.

Pauses of up to 8 s of a gateway, of home or of the payee's shard caused no withdrawal under a light load. The outside check's `lapses` held, with 1,615 such aborts and a longest wait of 7.7 s.
It found [T58](t58-an-early-key-was-withdrawn.md) and [W115](w115-signed-and-called-unsigned.md). These verdicts on the changed tests are from reading them.

| Tests | Verdict |
|---|---|
| Both checkers | Stricter. But the outside check's `lapses` no longer has to show a refused key that pays later |
| Proofs of lapses, in the client, Python, the simulator and the outside check | Rightly deleted with their code. Only `replica/tests/shard/lapses.rs` still asks replicas for what they sign for 0.2.0 |
| `gateway/lapses.rs` | As strict, but `verify` of a stored lapse had lost its test. It has one again |
| The two surges of the client's `attempts.rs` | The same waits and commits. They allowed any number of refusals during the surge. They now allow 4,000 and 10,000, where up to 3,728 and 9,771 are made, and none while under a second of home's work waits. Their home aborts at no cost |
| The two edited in `overload.rs` | As strict: a lapse was counted as a refusal before |
| The three marked for T54 | Unchanged, and honestly marked. Their replacement keeps the commits, and excuses unknown outcomes after the long stall |
| T31's marked test | As strict, since a withdrawal starts no payment |
| The payrolls' simulation, which was not changed | It had no client that withdraws. `each_payee_is_paid_once_though_clients_withdraw_attempts` now plays 3,000 such runs |
