# All connections use our own links, and not the consensus library's p2p layer

**Topic.** Connections.

**Decision.** Replicas and clients use one kind of authenticated TCP connection, built from commonware's handshake, AES-256-GCM
and framing of our own. The consensus library's p2p layer is not used.

**Status.** In force, but for [how frames reach the loop](one-loop.md). TLS, which this entry dismisses unmeasured, was [built and measured later](tls-for-links.md), and lost.

**Key numbers.** A frame of 200 bytes costs 14 to 23 µs of CPU when it is written alone, and 2.2 to 2.9 µs when ten share a
write. Opening a connection costs 0.6 to 0.9 ms.

**Words.** *Engine*: the consensus library, commonware's Simplex.

## The problem

A replica talks to the 6 others of its shard, to up to 273 replicas of other shards, and to clients.
The engine's p2p dials every peer that it knows and refuses every key that it does not, so it suits
only the first of these. Its mailboxes are preallocated from its rate limits, and its recommended
settings wait 60 s to reconnect. Other shards and clients needed links of our own in any case. The
question was whether to keep the engine's beside them, and what to build ours from.

## The options

1. **The engine's p2p in the shard, ours for the rest.** Two ports, two handshakes and two sets of
   bounds to defend, and a vote can never share a write with one of our frames to the same peer.
2. **Ours for everything, on commonware-stream.** This was our intention, until we read its record layer.
   It seals each message separately (twice, in its current version), and authenticates none of a
   message until all of it has arrived. Its size limit is set before the handshake, when we do not yet
   know whether the dialler may send 70 bytes or 16 MiB.
3. **Ours for everything, on the parts under commonware-stream:** the SAKE handshake and a
   cipher, neither of which does I/O. We add only framing: records of at most 16 KiB
   that carry a stream of frames. The manifest's Ed25519 keys serve as they are, where Noise would need
   a second key for each replica and TLS a certificate.

We chose 3. Options 1 and 2 were judged from their source, and were not built or measured.

The cipher was at first commonware's ChaCha20-Poly1305. It took 0.3 of a core on [one busy
shard](one-shards-ceiling.md), most of it while six replicas waited for their leader, so it is now
AES-256-GCM. That shard went from 87,000 transfers a second to 90,000, in one run each.

## What it costs

`cargo run --release -p tallyport-net --example cost` has 279 replicas send to one over loopback, all on
one thread, so each figure is sender, receiver and kernel together. These are the ranges of three runs,
on a 32-core machine that was busy with other work (load average 26).

| Frame | Frames to a write | Each |
|---|---|---|
| 200 B | 1 | 14-23 µs |
| 200 B | 10 | 2.2-2.9 µs |
| 2 KB | 1 | 18-24 µs |
| 40 KB | 1 | 92-98 µs |
| Opening a connection | | 0.6-0.9 ms |

A small frame costs what its write costs, which is the case for one connection that carries everything:
a frame that joins another's write is nearly free. Under `strace -c`, the example's 111,600 bursts and
279 openings made 113,274 sends and 115,227 receives. The figures leave out waking a sleeping thread,
which separate processes pay on top.

A client connection that is waiting for bytes holds 4 KiB, kernel buffers aside
(`cargo test -p tallyport-net --test memory` bounds it), because all connections read into one buffer.

## A silent partition

An open link has no timer, so only the kernel can notice that the other machine has gone. Cutting a
link with a firewall needs root. A socket filter that drops every packet does the same to one
connection and needs nothing, so [the tests](../../crates/net/tests/tcp/silence.rs) use that, on an idle
link and on a busy one.

## Two smaller choices

**An extra round trip when opening a connection.** "The newest connection wins" is right for a restarted peer and
wrong for simultaneous dials: each end can keep the one that the other closes. Keeping both reorders
frames. So no frame is sent until the listener has welcomed the connection and the dialler has
confirmed, and until then either end may abandon it without loss.

**Bytes count as unread until they leave the queue, not until they are freed.** Tying a link's flow control
to the life of its frames would bound memory more tightly. But then a reader that kept a frame, in a
cache say, would silence that link for good.
