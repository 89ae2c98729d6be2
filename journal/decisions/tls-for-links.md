# The links keep their own record layer, since TLS costs more

**Topic.** Connections.

**Decision.** Connections between replicas, and from clients, keep commonware's handshake and our own AES-GCM records. TLS 1.3
through rustls was built in `9c82920`, measured, and removed.

**Status.** In force.

**Key numbers.** With TLS a small frame cost a quarter more CPU, and a transfer about 4% more (5 and 14% on the two machines
that had cores to spare). It also needed 110 more lines of our own.

## The problem

We would sooner use a standard protocol than one that we assembled, however small. [The first choice](links.md) had dismissed
TLS unmeasured, for needing certificates. It does not: rustls takes raw public keys (RFC 7250), so the manifest's keys serve as they are.

## What was built

Both ends prove an Ed25519 key, and the application protocol names the version and the network. rustls did no I/O, since by
itself it reads 4 KiB with each system call. It was fed from the one buffer that all connections share. The 52 tests of the links passed,
with the attacking dialler ported to TLS.

## The figures

Each of four 8-core machines ran both builds twice, in the order own, TLS, TLS, own or its opposite. The first three columns
are from `cargo run --release -p tallyport-net --example cost`, and count sender, receiver and kernel. The last is from

    tallyport-lab run --workload clearing --rate 10000 --seconds 12 --shards 12 --cooperatives 120 \
        --accounts-per-cooperative 5000 --clients 12 --set voting=broadcast --set block_interval_ms=60

Each cell is our own, then TLS, as means of two runs in µs. Neither build had link-time optimization.

| Machine | A frame of 200 B | A frame of 40 KB | Opening a connection | Replica CPU per transfer |
|---|---|---|---|---|
| 1 | 8.9, 11.5 | 48, 37 | 404, 597 | 322, 368 |
| 2 | 8.3, 9.7 | 46, 35 | 403, 572 | 333, 351 |
| 3, slower | 12.0, 16.3 | 54, 42 | 448, 637 | 451, 455 |
| 4, slower | 13.2, 16.6 | 55, 43 | 455, 661 | 464, 453 |

The slower machines were at their limit in four of their eight runs, and then made fewer blocks, so their last column says little.
The largest replica had 72.6 MB with TLS, and 70.0 without. At 40 shards it has three times as many links.

## Why

- **Nearly all of our frames are small.** rustls allocates and copies a record twice on its way in, and keeps 4 KiB for each connection.
  It wins on large frames. We did not find out why, and that may be a gain that our own layer could have too.
- **It saves no code.** It replaces a 53-line cipher and the sealing of records. It adds 160 lines of settings, mostly two traits
  that must each be told to take a raw key.
- **It gives a peer more to ask for.** A key update costs its receiver a key derivation for 27 bytes, and
  [the links' meter](../../crates/net/src/tcp/rate_limit.rs) charges only long reads. That would have needed a new rule.

What we give up is a protocol that others have proved and fuzzed. Ours has one cipher, a counter for its nonce, and no negotiation.

## Not finished

In `9c82920` the test of a connection's memory fails, at 36 KiB against its bound of 16. That figure includes the test's own dialler, which
makes new TLS settings for each connection, so it overstates the replica's share.
