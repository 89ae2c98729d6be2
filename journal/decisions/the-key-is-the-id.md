# The caller's idempotency key is the request's id, so a gateway is only a cache

**Topic.** Gateways and clients.

**Decision.** An idempotency key carries a time, and the key and the body decide the whole signed request. The ledger decides
each id once, so any number of gateways can serve one cooperative. A gateway keeps no key, outcome or receipt on disk, and syncs
only before it answers 202.

**Status.** In force. It replaced most of [the first gateway](the-gateway.md). A gateway has since gone from four threads
[to one](a-gateways-cpu.md).
A key that comes too late now has [a certificate of absence](../bugs/t7-accepted-too-late.md).

**Key numbers.** Before, one key paid three times at three gateways. Now 200 of 200 simulated seeds pass, with 405 wipes of a
gateway's disk. The price is that a key must first be sent within a minute of its time.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Pulse*: new final blocks from three different
leaders, as proof of liveness. *Storm*: a simulated run's schedule of faults. *Desk*: a gateway's request dispatcher.

## The problem

The first gateway made an id of its own, and filed the caller's key beside it. One key, sent to two gateways
and then to one with a new disk, paid three times. A gateway whose clock was three minutes slow made ids that
could never run. Each transfer also waited for two syncs. `gateway/keys.rs` and `gateway/clocks.rs`, among the
end-to-end tests, fail on 1a76bef in those ways.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who remembers a key? | A store that the gateways share | A second consensus system, which a cooperative must run and never lose. |
| | The ledger, for any text | Every key for ever in each replica's memory: 4.3 billion a day at 50,000 a second. |
| | **The ledger, as an id** | It already remembers ids. The price is that a key must be sent within a minute of its time. |
| Where is a key's time? | In a second header, or the body | A caller that sends the present time with each repeat has an unchanged key, and pays twice. |
| | **In the key** | One string is the whole identity. |
| Who ends an unsigned transfer? | The gateway's timer | It says `unsigned` while another gateway, which has the signatures, pays. |
| | Waiting until home forgets the id | A quiet cooperative's ids are never forgotten. |
| | **A withdrawal** | The same body with an expiry of 0, signed by the submitter alone. Home picks one of the two. |
| What keeps a new gateway's reads fresh? | The highest tip of five replicas | A block is final before most replicas know it. |
| | A request with a random id | It works, and leaves a decision in the archive for every start. |
| | **The shard's pulse** | A block made after the question. It also dates the shard, and a halted shard has none. |
| What does a 202 promise? | Nothing | No disk at all, but callers of the first gateway rely on the promise. |
| | **That the request will be pursued** | A sync for the few requests that outlast their caller's wait. |

## What it costs

- A key with no time is refused. `rent-01` worked before.
- A repeat of an old key is a question to the network, and no longer to the gateway's disk.
- A transfer with co-payers asks whether its id is used before it asks for signatures. It waits for the answer
  no longer than its key is old, so a new key is not kept waiting.
- Two copies of a receipt prove one decision in the same blocks, and may have different signers.

## A gateway's CPU

`tallyport-lab run --gateways --workload uniform --rate 1000 --seconds 10 --shards 4 --cooperatives 8`, so 125
transfers a second at each gateway, feed included. Each row is two runs, in turn, on a machine that was busy
with builds. The new rows are of the dev profile.

| Gateway | µs for each transfer |
|---|---|
| 1a76bef, release profile | 1,177 and 1,334 |
| Now, with its four worker threads | 926 and 1,051 |
| Now, with one | 742 and 788 |

So the syncs were the smaller part. The gateway kept its four threads then, since we had not measured how
many transfers a second one thread carries.

## Traps

- Comparing a withdrawal's expiry of 0 with the date is not enough to abort it. Block time can step back, and at a date of 0 it
  would debit co-payers who never signed. So home tests for a withdrawal explicitly.
- Python's `uuid6` keeps its keys in order by adding a millisecond to each. 50,000 keys made at once were dated
  50 s ahead. The client now makes its own.
- A lookup of an unused id gets no answer. We first took 3 s of silence for a 404, which a slow archive would have
  turned into "no such transfer". A 404 now needs five replicas to say that the id is unused, or never decided.

## How it is tested

`tallyport-lab sim --gateways` runs two real desks for one cooperative, in the simulator's usual storms. Every
key goes to both, while they are killed, wiped and given wrong clocks. Before the archive, 42 of 150 seeds
failed, each with a key that a gateway called unknown. With it, 200 of 200 pass. They have 405 wipes, 2,008
answers of `unsigned` and 120 of `too_late`. Of the first 16 seeds, all catch a gateway that dates ids itself or
does not file a 202, and 9 catch one that ends an unsigned key alone.
