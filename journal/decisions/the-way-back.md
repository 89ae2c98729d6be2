# A shard restarts from its backup only if nothing shows a later block

**Topic.** The archive.

**Decision.** An object store holds two snapshots of a shard and every final block since the older. One replica may always be
seeded from that backup. A whole shard may go on from it only if nothing shows a later block, and only once each operator has
typed the height after which loss is accepted.

**Status.** In force, but for [how it resumes](a-resume-is-an-amendment.md). In force. [Heartbeats](standing-votes.md#what-went-wrong) between shards now keep a shard busy for up to 6 s after
its last transfer, and a rebuild is refused for that time too.
A resume is now [an amendment](a-resume-is-an-amendment.md), which voids the lost blocks.

**Key numbers.** The backup is 1 to 7 s behind the shard, and its blocks take 296 bytes a transfer. A busy shard that loses all
seven disks in one second cannot be rebuilt.

**Words.** *Notice*: an unsigned hint that let a credited shard vote before it was asked, since removed.

## The problem

A snapshot in a store looks like a backup, and is a trap. A shard that restarts from an older
block than one that it certified reverses commits whose receipts people hold. It also sends other shards different
batches under numbers that they have taken, and waits for batches that they have dropped. The audit would then fail, or worse, pass.

## What to keep

| Option | Behind by | Cost for a shard of 10 MB at 1,250 transfers a second | |
|---|---|---|---|
| A snapshot each hour | An hour | 3 KB/s | Nearly always refused. It cannot even help a replica whose log is intact, since a log holds under a minute. |
| That, and one whenever the shard falls quiet | Seconds, if it is quiet | Up to 100 KB/s | It needs rules for "quiet" and for "stalled". An idle shard still certifies five empty blocks a second, so an hour later it would fork 18,000 heights. |
| **Snapshots, and the log after them** | 1 to 7 s | The blocks, 370 KB/s, and an eighth more | One rule. A stalled shard's last block is shipped like any other. |
| Blocks in the store before each vote | Nothing | A round trip to S3 in every block | The archive would be on the commit path. |

The costs are estimates, except in the third row, which was chosen. Its blocks took 296 bytes a transfer, and a snapshot 12 MB, which is one snapshot in
four minutes (`tallyport-lab run --workload clearing --shards 2 --cooperatives 20 --accounts-per-cooperative 50000 --rate 2500 --seconds 45 --keep`).
We began with the second option, and dropped it when we saw that an idle shard still makes blocks. Segments
cannot stand in for the log: they have what blocks decided, and not the messages and notices that went in.

Replicas that share a store agree through one small object, `head`, and not by listing, because a folder of a thousand shipments
would be listed 40 times a second at full size. When two replicas race, some blocks are uploaded twice. No conditional put is needed, and Garage has none.

## What may be promised

An archive that is off the commit path cannot prove that it has the last block. What it can do is look for every trace that a later
block would leave:

- **Other shards are the best witnesses.** Their certified state counts the batches that they took from the lost
  shard, and those that it acknowledged. If both counts fit the rebuilt state, the streams can go on and the money adds up,
  whatever else was lost. A test in `crates/ledger/tests/ledger/audit.rs` takes each shard back to each of its states, and fails
  without either count. If one does not fit, nothing can make it safe, so no flag overrides the refusal.
- **A later segment, shipment, receipt or running replica** is a certificate, and refuses too.
- **A transfer inside the shard, in its last seconds,** leaves no trace but at its cooperative. So the command prints
  each cooperative's last entry for it to compare, and `resume` takes the height as an argument.

So a busy shard that loses seven disks in the same second is lost, and the command says so. When disks fail one after another, the third stalls the shard, and the four that are left ship its last block.

**What this missed.** Certificates of the lost blocks stayed valid, so another shard could take a slice of one later, and make money.
A resume now [voids them](../bugs/l12-void-after-a-resume.md).
