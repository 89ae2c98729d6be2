# The workload generator tracks balances, so that the share of declines stays constant

**Topic.** Testing and measuring.

**Decision.** The generator applies each transfer to a table of its own, and chooses amounts so that no account drains. Every
decline is planted, so a run of any length has the same mix.

**Status.** In force.

**Key numbers.** 0.8% of transfers are planted overdrafts, and 0.2% have unknown payees. The table costs eight bytes an account.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## The problem

`clearing` declines about 1% of its transfers, whether it runs for a minute or for ten. But a busy
shard pays more cross-shard transfers than it receives, since a transfer's other shards cannot be its
home. Its hottest accounts therefore drain at a steady pace. `hot-payer` is worse: in ten minutes at
50,000 a second its account pays 1,500,000 times, and opens with 1,000,000 minor units. No amount is
small enough to keep that account from draining.

## The options

**Amounts so small that nothing drains.** They would depend on the rate, the length and the size, so
a short run would not be the start of a long one, and `hot-payer` has no such amount.

**Let accounts drain.** Then the share of declines grows with time, on the hottest accounts, and a
decline costs less than a commit. A long run would flatter the system.

**Keep books.** The generator applies each transfer to a table of its own. A payer that is down to
half of its opening balance pays only token amounts until it is paid again, and the hot payer is
topped up when it has spent a quarter. Declines are planted: 0.8% overdrafts by a wide margin, and
0.2% unknown payees. It costs eight bytes an account, and was chosen.

The margin on both sides matters, because the network applies transfers in another order than the
generator did. With it, a correct network declines exactly the planted transfers.
