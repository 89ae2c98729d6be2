# L10 and L12: the client is a witness

**Status.** A [limit](../../SECURITY.md#limits-of-the-fault-model) where every witness is silent. Fixed where a gateway that knows of the lost block is up and can reach the replicas. [The rest](#what-is-left) is still L10, and [has since been narrowed](l10-silence-proves-nothing.md).

**Problem.** [The proof](l10-witnesses.md#what-no-rule-can-tell) that no rule can tell old disks from a restart dismissed the client in one line: it "may never call again".
But a commit is *confirmed* only if a client has its certificate, and that client is usually a gateway, which is up. With `02298fda` on real processes, eight callers paid through
a gateway while three disks were put back. The shard went on without their last commits, and the same gateway confirmed 11 more on the new branch before the test noticed.

**Fix.** A client [shows its latest certified header](../../crates/client/src/core/witness.rs), and a replica [acts on it](../../crates/replica/src/sync/shown.rs).
[docs/protocol.md](../../docs/protocol.md) has the rules. The wire format is version 6. Nothing that is hashed or certified has changed.

## How soon a gateway is heard

A replica cannot know which gateways exist, and a cooperative may run several. So it waits for none by name, and the gateway has to be quick.
The wait is 500 ms and two round trips from when the replica is level with four peers. With the usual timing it already gave its nonce just that long, so no start is slower.

One idle gateway, one replica started alone, and the time from its listening to the gateway's connection, on a busy machine:

| Outage, s | 1 | 1.3 | 2.1 | 2.2 | 3.3 | 5.1 | 5.4 | 60 |
|---|---|---|---|---|---|---|---|---|
| `02298fda`, ms | 378 | 616 | 818 | 791 | 598 | 399 | 42 | 265 |
| Now, ms | 104 | 22 | 20 | 78 | 176 | 135 | 28 | 13 |

Two things had to change for that.

- **The gateway dials unasked,** every 150 ms, and a client's link rests for at most 100 ms, not 500. Each failed dial was news to the client's routing, which avoids such a replica for a second. Dials that are made only for the header are now kept from it, so routing is as it was.
- **A machine that is off drops packets, and TCP repeats its first one only each second.** With a sender that tried every 150 ms, five such outages ended after 1,005, 1,026, 127, 2 and 966 ms.
  A client now makes a fresh try every 150 ms beside the first: 8, 122, 133, 43 and 109 ms (`cargo test --workspace --test tcp redialling -- --show-output`). The first try stays, or a slow path would never connect.

The bound of 400 ms is worked out: 150 from the last fresh try to the dial's timeout, 100 of rest, and 150 to the next frame. Nothing was measured between sites.

## Choices

None of the losers was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who repeats the header? | The client's core, until the replica answers that it votes | A greeting in the TCP links: the simulator would not run it, and a frame that a full queue dropped would never come again |
| Headers of other shards | A gateway neither keeps nor sends them, unless it dials that shard anyway | 273 more links a gateway at 40 shards. Or home could forward them. But home repeats a message until it is acknowledged, and is a witness from then on, so the commit is applied again either way. Only that shard's half of the receipt can be of a lost block |
| Keeping it | In the write that `data/height` already got once a block, behind the height. It is verified when it is read | A sync: a power cut at the gateway is one more fault, and would have cost every block |
| A voter that is behind a header | Stops after 1.5 s, by leaving the engine's questions unanswered | At once: a gateway is often a block ahead of the slowest replica |
| A fork | A halt that outlasts restarts, with a proof | An alarm alone: the undone money could be spent again while operators read it. The panic that a replica had for a fork among its peers gave no proof, and is now the same halt |
| Comparing old headers | By a digest for each final block in the log, 32 bytes each | Reading the log for each connection. Searching the archive would reach further, and is not done |

## Traps

- **The chain's own queue of certificates would have hidden the fork.** The store's certificates go there, and the first plan was to do the same. But it applies the oldest first, so a block of a lost branch would hold up the very blocks that conflict with it. The header waits outside until its block is here.
- **The latest header can destroy the evidence.** A gateway that returns to a forked shard soon has a higher header of the new branch. So it also shows the one that it had when the link closed.
- **A resume does not void all that it gives up.** A rival from before the resume's own view still verifies, and would have stopped the resumed shard for good. Only later views count.
- **True headers can come for ever.** A replica that had to have the latest would never vote while liars kept blocks coming. After the witnesses' 1.5 s each cooperative moves the target once more.
- **A wrong guess.** The planted bug `deaf-to-a-client` removes the rule that a starting replica waits for the block, and at first no test noticed. The certificate has the three old disks' own signatures, which gives them amnesia, and that alone stops the shard. The test now also asks the two that were only behind.

## Tests

`shown::` in the shard's tests has the lost commit, each way to a fork, each kind of header that must not count, and a flood, which gets half of a replica's time like any cooperative's work.
`witness::` has the client's side. `gateway::old_disks::` has real processes under load, with the gateway up, and with it down and back.

`after_a_restart_no_balance_is_older_…` puts a whole shard back, and its gateway would now keep that shard from starting. It cuts the header off the gateway's file, which also shows that an old file is read.

## An independent review

A language model that had not written this ran `shown::` with the replicas' markers kept, which changed only the timing, and one fork then went unproved. A block of no later view than the tip's is never a candidate.
So if the lost branch had taken fewer views, its next block was fetched and dropped for ever. The five did stop, but with no alarm and no proof, and only until a restart.
A peer's final blocks are now held against the tip as they come: `and_by_a_peers_blocks_though_the_first_is_of_no_later_view_than_the_tip`.

By reading, it found no false fork in true headers of any distance, across a jump to a snapshot or across resumes. A gateway drops a saved header that a resume has voided, since that no longer verifies.

## What is left

Five replicas sign a block. To undo it, all five must fail at once: at least three with old disks, and the others down. The remaining two must have missed the block.
No store and no other shard may speak of it within 1.5 s, and no gateway within 0.5 s. `admitted::three_old_disks_do_not_undo_a_commit` is that case.

- A link whose other machine vanishes without a word ends only after up to 5 s. A machine that is back sooner can miss the gateway. Pings to find that sooner would be about 19,000 frames a second at 400 gateways.
- A fork is proved only if the header comes while the log has the block of its height, or if it conflicts with the tip's own header.
- A second resume from disk images (L12) has the first one's signing id, so a gateway's header from in between counts, and stops the shard like any other. But the runbook stops the gateways for a resume, and moves their headers away. No test has that case.
- The console's page does not show a fork. It shows a stalled shard.
