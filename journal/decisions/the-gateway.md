# The first gateway stored every key and outcome on its own disk

**Decision.** The first gateway made its own request ids, and stored each caller's idempotency key and each outcome in an
embedded database, with two syncs for each transfer.

**Status.** Superseded by [the key is the id](the-key-is-the-id.md). Partly superseded. Only the status codes, and what co-payers sign, stand. A gateway now
[stores no keys or outcomes](the-key-is-the-id.md), and its entries are [only a cache](statements-by-links.md). All figures are
of the old design.

**Key numbers.** It carried 10,000 transfers a second. With the machine to itself it added 4.9 to 6.5 ms at p99, against a
target of 20 ms, for about 200 µs of CPU a transfer.

## The problem

A gateway must pay once for a key whatever crashes, carry 10,000 transfers/s, and add at most 20 ms
at p99 to the Rust client. On a shared machine it met the 20 ms in only two of the three quietest
runs. It later met that target with the machine to itself.

## Decisions

- **The key is filed with the signed request, before it is sent.** An id cannot be derived from a
  key, since ids carry their time. A day at this rate is 864 million keys, so they are in fjall and
  not in memory beside our own log.
- **One writer takes every step**, in groups that share a sync. Two calls with one key, or a last
  signature and an expiry, are ordered there, and need no lock of their own.
- **The outcome is filed before it is shown**, which is a second sync in each transfer's path.
  Without it a restart could show a balance older than a commit, or find that the network had
  forgotten an outcome that a caller once saw.
- **An abort is a 402, and anything undecided a 202.** With 200 for all, a caller that looks only at
  the status takes an abort for a payment; with 504 for a timeout, it pays again.
- **Age is block time, and a UUIDv7 key that may have been forgotten is refused.** Any bounded
  retention lets a late repeat pay twice, unless the key tells its age. Retention counts from the
  outcome, and a block is kept by a count of its receipts. Both writes came after the figures below.
- **Co-payers sign plain fields, and gateways never call each other.** The submitter's signature
  stays inside until the last has come, so "unsigned" is an abort that needs no certificate.
- **Entries are copied into an archive**, since replicas keep them briefly and have no index by account.

## Finding the cost

`gateway_cost` (in `crates/cli/examples`) plays one cooperative's transfers, three in ten across
shards, on two fresh networks of four shards. Every answer and every balance is checked. All 28
replicas, the gateway and the load share one 32-core machine and **one disk**, and other builds and
tests ran beside them. Times are in ms. These are single runs, of 6 to 15 s, with the client at p50
23–26 and p99 60–70:

| Gateway | p50 | p99 |
|---|---|---|
| First version: whole receipts, 16 MiB memtables (four runs) | 32–37 | 103–126 |
| Its folder in memory, so nothing durable | 27 | 65 |
| On disk, without syncs | 29 | 88 |
| At least 3 ms between syncs | 35 | 79 |
| Each block's certificate kept once | 33 | 83 |
| That, and 2 ms between syncs | 35 | 81 |
| 4 MiB memtables, and 2, 1 or 0 ms between syncs | 33, 36, 31 | 76, 92, 75 |

We had guessed that the two syncs were the cost. They are about 4 ms of the median, but the long
tail stayed without the syncs, and went only when the gateway's folder was in memory. So we cut the bytes, made flushes small,
and left syncs unpaced. Two more runs, with 1,000 and 2 MiB memtables, ended in a 429, which means
a stall of 1.5 s or more. We did not find its cause.

## The final figures

`gateway_cost --seed N`, three times over, at a later commit. Every run committed all that was
offered, 9,962 to 10,046 a second. *Sync* is the p99 and the longest of a 4 KiB sync made every 20 ms
during the run, and *load* the load average at its end, each for the client's run and then the gateway's.

| Seconds | Seed | Client p50, p99 | Gateway p50, p99 | Added at p99 | Sync | Load |
|---|---|---|---|---|---|---|
| 15 | 1 | 29, 77 | 46, 1,300 | 1,200 | 2, 8; 69, 173 | 14; 17 |
| 15 | 2 | 36, 412 | 44, 167 | −245 | 11, 23; 4, 19 | 18; 20 |
| 15 | 3 | 109, 386 | 39, 107 | −279 | 7, 12; 5, 20 | 30; 25 |
| 15 | 1 | 31, 118 | 41, 107 | −11 | 3, 6; 4, 15 | 31; 40 |
| 15 | 2 | 30, 110 | 42, 258 | 148 | 4, 15; 3, 123 | 15; 16 |
| 15 | 3 | 29, 77 | 49, 136 | 59 | 3, 13; 4, 11 | 13; 13 |
| 10 | 1 | 30, 85 | 41, 100 | **16** | 4, 9; 5, 17 | 20; 23 |
| 10 | 2 | 29, 77 | 40, 95 | **18** | 2, 6; 2, 7 | 17; 16 |
| 10 | 3 | 29, 77 | 39, 106 | **29** | 2, 3; 2, 19 | 13; 14 |

In the first six the machine decided the result: the client's own p99 ranges from 77 to 412. In the
last three the gateway added 10 to 11 ms at the median, took 274 to 286 µs of CPU a transfer, copying
its feed included, and peaked at 149 to 211 MB. Not measured: a disk of its own, HTTPS, and runs long
enough for deep compactions or for forgetting.

With the machine to itself, at `8f78e7f` (`--seconds 10`), each run again committing all that was offered:

| Seed | Committed a second | Client p50, p99 | Gateway p50, p99 | Added at p99 | Gateway µs, MB |
|---|---|---|---|---|---|
| 11 | 10,045 | 21, 54 | 25, 60 | **5.5** | 203, 143 |
| 12 | 10,023 | 21, 55 | 25, 61 | **6.5** | 207, 177 |
| 13 | 10,032 | 21, 55 | 25, 60 | **4.9** | 200, 147 |

## The tests can fail

Five bugs were planted by hand: heights not restored, a read token that spends, a cursor one short,
keys not filed, and unsettled requests not taken up. The last of those survived the tests, because the request in its
test had been sent before the kill. A test now kills the gateway before there is any network.
