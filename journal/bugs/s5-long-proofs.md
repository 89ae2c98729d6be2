# S5. One liar made a gateway keep megabytes for each repeated key

**Status.** Fixed.

**How it showed.** A liar proved 2,000 old decisions through every header since, some 4,000. A gateway at which their keys were repeated took 492 MiB, and refused most of them.

**Cause.** A client took a true proof of any length from whoever was first. The gateway copied the headers into each receipt, and counted its receipts by their legs.

**Fix.**

- A proof through over 64 headers is only an [offer](../../crates/client/src/core/long_proofs.rs). The client notes its length, keeps nothing, and asks the next replica. It takes such a
  proof once three replicas have offered one as long, or when nothing shorter has come for 2 s. All that are in use, by the client or by its caller, are counted in bytes. Those of lone
  replicas stop at 32 MiB, which leaves 32 MiB more for those that three have offered. A relay that passes one on is shunned.
- The gateway keeps the client's shared proofs, and copies them into a receipt only for a download. Its cache also stops at 16 MiB.
- A client decoded up to 128 frames of any size before it heard one. It now stops at 4 MiB.

The other lists that a replica can send a client were read, and none is kept beyond its turn unless it is bounded or proved:

| Answer | What bounds it |
|---|---|
| Decisions, balances and counts | A path that leads to a certified root has the tree's own length. Decisions that nobody awaits are dropped. |
| Extracts, and a leader's block for a pulse | Their ancestors are dropped once checked. An answer has at most 128 extracts, all true. |
| Requests | At most 1,024, and only one with the decided digest is kept. |
| "Too old", "never" and "busy" | A bit for each replica of a wait. |
| A status | [The manifest](s10-padded-status.md). |
| A block | It must have the digest that was asked for. |
| A snapshot | Its likely size, or what three replicas claim. |

**Tests.** `a_liar_proves_old_decisions_to_a_gateway_through_every_header_since`, in [`denial.rs`](../../crates/lab/tests/denial.rs), where the gateway now takes 126 MiB and answers all 2,000.
All of [`long_proofs.rs`](../../crates/client/tests/client/long_proofs.rs), and `a_turn_ends_with_a_long_frame_and_loses_none`.

**Cost.** A true long proof takes two more questions, or some seconds if fewer than three replicas have it. While the callers hold 64 MiB of true long proofs, further ones wait.
A liar can still add 64 headers, or 16 KiB, to each proof of an old decision, and can make a receipt long if no correct replica answers in 2 s.

## What the first fix missed

An offer's certificate went into the turn's batch of signatures, but nobody looked at it afterwards. So a liar could spoil batch after batch with false offers, and was never shunned.
An offer is now checked like any proof before its length is noted, which costs the hashing of its headers. Test: `a_liar_who_offers_a_long_proof_with_a_false_certificate_is_shunned`.

The cache's limit in bytes had no test, and now has `long_proofs_push_the_oldest_out_and_leave_open_cases_alone`.
