# A lost gateway is a drill inside an ordinary run

**Topic.** Testing and measuring.

**Decision.** `run --drill` gives the busiest cooperative real gateways, and kills and wipes them while pooled clients carry the
rest of the load. Whatever the drill sends joins the run's trace and history, so the one checker judges it.

**Status.** In force. Old transfers [now come back faster](repeats-of-old-keys.md#ids-one-after-another), and both drills have
[passed at full size](../runs/one-machine.md#the-drills).

**Key numbers.** The two drills found 3,984 and 53,532 violations in the first gateway. In later runs they found none, and a new
gateway committed a payment within 383 ms of its start.

**Words.** *Pooled client*: one client that acts for many cooperatives, with no gateway.

## The problem

At 1a76bef one key paid three times at three gateways, and a gateway that was long away never learned of its
entries. Showing that both are mended takes full load, since only that replaces all the history on replicas' disks, which we call a *turnover*. One machine cannot
carry 400 gateways at 50,000 transfers a second.

## Choices

- **One cooperative has gateways, and the lab signs for its co-payers.** Giving those co-payers gateways would take nearly all 400.
- **A repeat is a `retry` in the trace.** A separate checker for the drill would compare the two answers, and miss a payment
  that neither of them shows. The final balances show it.
- **The checker learned two things.** A gateway's "never paid" forbids any other outcome and any movement of money.
  The 10 s of a transfer that was under way when its only gateway died start again with the new gateway. Twin
  gateways get no such allowance.
- **Turnover is counted in files that left each replica's disk,** and the lowest count of any running replica is
  the one reported. Bytes written over the cap would pass even if no replica ever dropped anything.
- **The key, the id and the receipt take turns at being asked first,** since only the first question finds the gateway's cache empty.

A wrong guess: that a tiny cap would make the test quick. A replica waits up to 3 s for its turn to verify a
segment in the store, and keeps the file until then. So ten turnovers take half a minute at any cap.

## Figures

All are single runs in the dev profile on a busy 32-core machine, with `--workload clearing`. The first row ran
at 1a76bef, and the second at 89527d8. Both of those are before keys were ids and before replicas used the archive.

| Drill | Load | Violations |
|---|---|---|
| `twin-gateways --faults liars` | 2 shards, 300/s, 10 s | 3,984. Among them 329 repeats with another outcome, and 1,022 wrong balances |
| `lost-gateway --history-mib 1` | 1 shard, 5,000/s, 30 s | 53,532. The feed lacked its first 25,660 entries, all 96 repeats that were tried had another outcome, and no receipt was found |
| `twin-gateways`, under `liars`, `colluders` and `amnesia` | 3 shards, 3,000/s, 30 s | None, with about 20 kills and 14 wipes in each |
| `lost-gateway --history-mib 1 --segment-kib 256`, under `liars` and `amnesia` | 4 shards, 5,000/s, 150 s | None |

In the last two runs the new gateway committed a new payment 383 and 291 ms after it was started. It had given
about 100,000 past entries after 5.5 and 4.6 s. Asking three ways for each of 28,357 past transfers, 64 at a
time, took 114 and 67 s. So old transfers come back at only 250 to 430 a second. We have not found out which
limit that is. The archive took 222 and 239 bytes for each transfer, and its backups about 350 more.
