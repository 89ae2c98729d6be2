# T83: one burst jams a gateway's line for over a minute

**Status.** Open. Two attempts failed, and neither is in the product.

**Found by** an independent test, by a language model, at `61b9ab97`.

**How it shows.** A gateway sends 500 transfers a second over 10 Mbit/s, of which that needs 1.6. Its caller adds 15,000 transfers once, which cost 5.6 MB. The line then stays full for over 75 s, half of the later transfers are refused, and one waited 30 s. A pause of three machines for 10 s does the same.

**Cause.** The queue is in the relay's socket, so every other replica has an empty link, and outdoes the relay. Changing relays costs nothing by itself. But `Waits::ask_replacements` then asks the new replica for every open call, with no credit and no bound, and the next replica outdoes that one.
In the test's model, a burst of 2.9 MB had drawn another 4.9 MB within a second, and 21 MB were queued after six. `Wait::wake` adds copies, but those need credit. No question is ever taken back.

## What we tried

These are single runs on real processes, on a crowded machine.

| Rule | Test: bytes carried for each useful one, and the longest wait | Real line: how long it was full, and the longest wait |
|---|---|---|
| None | 4.0, and the calls' deadline of 15 s | Over 90 s, 30 s |
| Ask nothing while more than f replicas that are not followed send needless copies | 3.5, 15 s | Over 90 s, 56 s |
| Wait 0.5 s before asking a replacement for over 256 calls, and ask nothing for up to 4 s while a link brings awaited decisions in old blocks | 2.3 to 3.1, 13 to 14 s | Not run |
| The same, with a first wait of 1 s | 1.25, 7.2 s | About 55 s, 13.4 s |
| With 1.5 s, longer pauses between blocks, and up to 6 s | Not run | About 35 s, 17.4 s |

**Copies are evidence that comes too late.** A copy proves needless only when it has crossed the line, and by then many seconds of them are queued.

The fourth row is [a patch](../scripts/clients/hold-back-copies.patch). It ends the jam, but misses the 10 s, and it passes the test, so the test is easier than a real line. We did not trace why. Probably each hold that runs out releases all of its questions at once.
It would also add a second to each change of a busy gateway's relay, and let a lying relay hold calls for 4 s more.

## What to try next

Bound what is asked, and do not guess from time. Keep repeated lookups in the client's outbox, send a replica a few hundred, and follow them with a `Ping`. Send more only after its `Pong`, which is behind their answers on the link, and drop a lookup whose call has ended meanwhile.
That needs no new message, a liar stalls only its own link, and a wide line is limited only by its round trip. Asking for the newest first would meet the old relay's queue in the middle. It was not built, since it belongs in one piece with the bound on long answers.

**Test.** `a_burst_is_over_once_the_line_has_carried_it`, in the client's `narrow_line.rs`, is marked. Its scripted replicas share one line of a fixed width.
