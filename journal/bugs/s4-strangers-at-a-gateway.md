# S4: a stranger made a gateway refuse every payment

**Status.** Fixed.

**How it showed.** A stranger asked for `/metrics` without pause on 250 connections, with 0.5 MB/s. All 50 of the cooperative's payments got a 429.

**The cause.** The first 256 connections ran on the thread that makes payments, whoever had opened them. A stranger's calls made each round of that thread so long
that the line refused everybody. Two more ways did the same: a read token's calls, and a flood of new connections, which stood in the line before any had shown a token.

**The fix.** [Every connection begins at the door](../../crates/gateway/src/server.rs), a thread that accepts it, shakes hands and reads the head of its call. Only the
spending token moves it to a thread that makes payments, and only then does it stand in the line. Readers have a thread of their own, and 32 places in the line.
Calls without a token stay at the door, where they have [a tenth of the time](../../crates/gateway/src/share.rs) among them and one call on a connection.
Health checks do not wait for that share. The console has the same server.

**What was not done.** Keeping the text of `/metrics` for a second would have cured only that route. Making new connections wait for the strangers' share would
have put every new payer behind the flood.

**The tests.** In `denial`: `a_stranger_asks_a_gateway_for_its_metrics…`, `a_stranger_opens_a_connection…` and `a_read_token_asks_a_gateway_for_the_manifest…`.
All three failed before. The second failed by only one payment of 25.

**The cost.** One more thread, and two once a read token is used. A new connection wakes a second thread once, and a reader's call crosses threads twice more. A caller without a token, such as a
browser that loads the console, needs a new connection for each call. A flood of TLS handshakes still delays new connections, since nothing tells them apart.
At 500 transfers a second each, gateways took 244 and 260 µs of CPU for a transfer, against 230 and 236 µs at b081d0c, in development builds on a busy machine. Other fixes of the client are in that difference too.

**What the first fix missed.** A reader's call stood in the line until the readers' thread took its turn, so that thread's delay counted as the gateway's. With 2,000 readers of
`statement.csv`, 74 of 200 payments got a 429 while the thread that makes payments was nearly idle. A reader now waits for one turn without standing in the line, and all 200 paid.
`crowds::readers_who_keep_their_own_thread_busy…` shows it.

**A flood of handshakes.** A stranger replayed a recorded first message without pause, while a caller paid 20 times in 4 s, each time on a new TLS connection. These are single runs of a release build, with a 2,048-bit RSA key, on a busy machine. Every payment committed.

| Flooded | Connections | Handshakes a second | Median payment | Slowest |
|---|---|---|---|---|
| Nothing | | | 0.04 s | 0.05 s |
| The gateway | 250 | 1,400 | 0.20 s | 0.30 s |
| The gateway | 4,000 | 1,300 | 3.1 s | 3.3 s |
| Three of its home's replicas | 250 each | 2,200 to 2,600 each | 0.37 s | 0.79 s |
| The same | 1,000 each | 2,400 to 2,900 each | 0.28 s | 0.52 s |

A new connection to a gateway waits for every handshake before it, so by this trend about 13,000 would hold it for 10 s. No flood of that size was run. A payment on a connection that was open already took 0.02 s under both floods of the gateway.
`access::a_stranger_that_begins_handshakes…` keeps the second row's case.
