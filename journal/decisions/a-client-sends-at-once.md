# A client sends at once, and slows down only by what it sees

**Topic.** Format 2.

**Decision.** A client sends each request in a frame, to the next three leaders, and predicts nothing of a shard's speed. It makes new attempts for 5 s in which home makes blocks, and then
gives up with a [lapse](a-quorum-signs-a-lapse.md). The later home's answers are, the fewer packets it sends. [The protocol](../../docs/protocol.md#the-client) has the rules.

**Status.** In force. It has not been run at full size. On a starved machine it [recovered more slowly](#what-is-worse) than allowances did, until [a later decision](blocks-of-fifty-milliseconds.md).

**Key numbers.** Twenty times the usual load on a starved machine left 17,317 transfers without an answer in the first version, and none now.
The core has about 4,600 lines where it had 4,735, so it is hardly smaller. Its files now import one way.

## The problem

Allowances refused work while cores were idle. Without them nothing tells a client how much to send, so its own copies, lookups and questions must not become the overload.

## How much to send to a slow home

Each row is one simulated run, and adds to the row above. Fourteen replicas share one core:
`tallyport-lab overload --shards 2 --cooperatives 40 --accounts-per-cooperative 1000 --round-trip-ms 0 --speed 50000 --cores 1 --rate 500 --surge 10000 --from 2 --until 6 --seconds 12`.

| Client | No answer in 15 s | Longest wait |
|---|--:|--:|
| Allowances (`02298fda`) | 0 | 6.5 s |
| Three copies, retries by order, and a lapse asked for twice a second (`26977b63`) | 17,317 | 15 s |
| Departures half of home's lag apart | 0 | 13.8 s |
| The same for lookups. A lapse is asked for every 1.5 s, and only used ids are looked up | 0 | 14.9 s |
| Credit for retries fades in 2 s. One copy while home lags. Everything is sent again only if links closed | 0 | 10.6 s |
| One attempt under overload, with the replica's queues as they now are | 0 | 9.8 to 10.7 s |

Counting messages by kind found the causes. With no back-off, 158,000 questions about lapses and the decisions that were sent again each cost more than the frames did.
The fourth row cut lookups from 24,900 packets to 2,500, and gained nothing by itself, since bytes were then the limit.

The back-off costs nothing that can be seen among liars. On seeds 11 to 15 of `tallyport-lab latency --shards 4 --cooperatives 40 --accounts-per-cooperative 1000 --rate 1000 --seconds 16
--block-interval-ms 60 --round-trip-ms 20 --faults liars`, p99 was 490 to 712 ms with it, and 380 to 686 ms without.
Under `colluders-and-restarts`, on seeds 11 to 13, it is 318 to 470 ms, where `02298fda` has 1,894 to 2,224 ms. That includes the cheap restart, and this client's own share was not measured.

## When to give up

| Option | Three times the sustainable rate: longest wait | Against |
|---|--:|---|
| Always 5 s | 7.5 s | Under overload a renewal only takes a newer request's place |
| Always 3 s | 3.8 s | Two failed leaders in a row and a short queue make a failure of what would have committed |
| 4 s, with the last row's rule | Under 4.72 s | Distant sites then had lapses while there was room, and a slow shard paid too few payrolls |
| 3 s once other calls have lapsed (`9e07660f`) | 6.4 s | The first lapse comes 5 s into the overload |
| **3 s if blocks came without a pause, and the backlog is more than home answers in 2 s** | 5.0 to 5.2 s | One more rule. That test wants 4.72 s, and fails |

Each is one run of the first test of `overload.rs`, and the replica changed between them.

## What is worse

- **A starved machine takes over 6 s to recover from a surge,** where allowances took 3 s. Its queues hold 3 to 5 s of attempts, and its clock lags three slow blocks.
  `a_surge_on_a_starved_machine_is_decided_in_time_and_commits_resume_within_a_second` wants a p99 of 600 ms in the sixth second, and gets 2.2 s.
- **A renewed attempt can start 2 s later than the protocol's sum allows for.** If every other term were also at its worst, that request would take 12 s.
- **A gateway cannot let a request lapse once it has answered 202.** It [withdraws such a request](../runs/the-outside-check.md#a-202-outlasted-the-ten-seconds) instead, so its caller needs a new key.

## Wrong guesses

- **That f + 1 replicas' clocks can date a frame.** The simulator sets five clocks wrong at once. A deadline then lay far off, and could never lapse. Clocks now count only 2 s beyond a certified header.
- **That credit can be saved up.** A cap of 1,024 retries for each client paid for the whole storm of forty.
- **That whatever a stall held up should be sent again.** On a starved machine slow pongs look like stalls, and each one resent everything.
- **That deleting allowances would shrink the core by a third.** About 1,250 lines went, and attempts, lapses and the clock brought nearly as many. Most of the core is about proofs, relays and links, which stay.
