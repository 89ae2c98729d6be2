# The lab plays its load through real gateways, over HTTP

**Topic.** Testing and measuring.

**Decision.** With `--gateways` every cooperative is a gateway process, and the lab plays its banking system over HTTP. The lab
knows the gateway's JSON and nothing else, so the same load can drive an older build.

**Status.** In force. A gateway [no longer dials every shard](only-home.md), which was the reason for the warm-up below.

**Key numbers.** The path matters: at `1a76bef`, p99 was 705 ms through 400 gateways and 413 ms through pooled clients.

**Words.** *Player*: a load generator. *Pooled client*: one client that acts for many cooperatives, with no gateway.

## The problem

Our figures came from a few clients that pooled 400 cooperatives. Measured outside the lab at 1a76bef, with
sites 20 ms apart, p99 was 705 ms through 400 gateways and 413 ms through pooled clients. That load was not
the lab's workload, its checker was not ours, and its generator once ran out of sockets.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to read an older network | Its own `tallyport dev`, `tallyport verify` and `tallyport-lab survey` | Old decoders in the lab; reading balances over HTTP | Formats change freely until the first release. 20 million reads would take longer than the run, and prove nothing. |
| When to verify receipts | A sample, afterwards | Each, before it counts | The gateway has verified it. A second call for each transfer would load the gateway as no caller does. The checker still holds every answer to the certified balances. |
| How a player finds a co-payer | `--hosts`, a port for each cooperative, and a token derived from its key | Signing in the player; players that talk to each other | Transfers with several payers are 0.9% of `clearing`, so their path sets p99, and it includes a call to another site. |
| Sockets | One for each outstanding call, never closed, and at most 16,000 for a process | Polling with `wait=0`; closing idle ones | Polling adds latency, and closed sockets use up ports. Each cooperative has its share, so a stuck gateway starves no other. |
| Warming up | One transfer to every shard from an account that does not exist | Dropping the first seconds | A gateway dials a shard when it first needs to. The transfer moves nothing, so the checker need not know of it. |

A wait for a socket counts in the latency, and shows in `send_lag_ms`. The key is made after that wait.

## What it does not do

A gateway refuses to read another cooperative's account, so a trace with such a read is bad input. A gateway's
entries have no leg numbers, so the checker matches them by account, side, amount and height.
