# A rehearsal of four sites on one machine

**Finding.** With sites simulated by network namespaces, a cross-shard commit took about 18 round trips, where we had guessed 8,
and one wrong clock nearly doubled p99.

**Status.** A record of runs, of `7ffffa2`. [The runs on separate machines](separate-machines.md#what-broke) found the causes,
and the wrong clock has been fixed since.

**Key numbers.** With 4 shards 20 ms apart at 2,000 transfers a second, p99 was 773 ms when healthy and 1,065 ms under faults,
against a target of 1 s.

**Words.** *Slice*: messages from one shard to another, with their certificate. *Player*: a load generator.

## The runs

Separate machines could not be had at first, so this is a rehearsal of the procedure, at a
twenty-fifth of the rate. [The real runs](separate-machines.md) came later, and found the causes of
what it showed.

    deploy/rehearse OUT SCHEDULE SECONDS RATE    # ROUND_TRIP_MS and DECLARED_MS default to 20

It is 4 shards and 2 million accounts on 8 network namespaces in 4 sites, and `clearing` from 4
players, half of whose clocks are 40 ms off. They share one machine with 32 cores and one disk, which
also had other work. Kills lose no writes, and no disk was slowed. The code was `7ffffa2`. Each row is
one run. None had a violation or an unknown outcome. Times are in ms, and CPU in µs per transfer.

| Schedule | Round trip | Rate | Seconds | p50 | p99 | Max | Cross-shard p50 | Failed | Replica CPU | Cores busy, with all work |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| `none` | 20 | 2,000 | 10 | 151 | 773 | 950 | 468 | 0% | 1,226 | 26 |
| `clocks`: one machine 2 s ahead, one behind | 20 | 2,000 | 10 | 125 | 854 | 1,114 | 530 | 0% | 1,346 | 7 |
| `site`: one cut off for 60 s | 20 | 2,000 | 80 | 117 | 580 | 1,050 | 399 | 0% | 1,424 | 9 |
| `faults` | 20 | 2,000 | 120 | 123 | **1,065** | 2,847 | 398 | 0.019% | 1,489 | 7 |
| `blackout`: all killed for 2 s | 20 | 2,000 | 25 | 130 | never | 5,619 | 413 | 11% | 1,419 | 14 |
| `none` | 100 | 500 | 10 | 565 | 2,039 | 2,420 | 1,735 | 0% | 1,857 | 11 |
| `none` | 200 | 500 | 15 | 1,209 | 6,566 | 7,009 | 3,529 | 0.83% | 1,354 | 15 |
| `none`, declared as 20 | 200 | 500 | 20 | 1,090 | 4,448 | 5,518 | 3,327 | 0.18% | 1,598 | 17 |

`faults` strikes two machines at a time: killed, paused, cut off, unheard, deaf, and restored from
backups. Then three machines are restarted as for an upgrade, each replica voting within 1 s. The blackout's failures were all
refused by the client, never sent.

## What it showed

- **`faults` misses a p99 of 1 s.** Quiet seconds have one of about 450 ms. The worst, of 2.2 s
  and more, are when seven empty replicas fetch their state at once, over wires that are programs.
  The next are when two machines fall silent but still hear (1.8 s).
- **A cross-shard commit takes about 18 round trips**, and a single-shard one about 6. We had guessed
  8 for a vote, and allowed a round trip of 300 ms. At 200 ms transfers already meet the 5 s deadline
  for votes, so that is now the most that can be declared.
- **A network ten times slower than declared goes on**, and no worse than one declared truly.
- **A clock that is 2 s ahead nearly doubles p99.** Block time jumps ahead and then stands still until
  that replica leads again. The likely cost is in guessing who leads next, which goes by block time.
  It is not fixed.
- **Blocks cost more than transfers at this rate**, hence three times the CPU per transfer of a full load.

## What was wrong with the rehearsal

At first the wires competed for cores like any program. With the machine busy, `ping` averaged up to
45 ms, and a run of `faults` at 5,000 a second failed 8% of its transfers, with a p50 of 350 ms before
the first fault. The wires now have real-time priority, and `ping` runs throughout. The rate was
lowered at the same time, so we do not know how much of that run was the ledger's fault.

Two changes were tried together and not kept: passing a stray slice on to two proposers, and letting
votes be later before blocks slow down. They gave a p99 of 465 ms, which quiet seconds have anyway.
