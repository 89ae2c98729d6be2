# What format 3 and once-keys cost

`76339ac` and `75da52b` took turns on an otherwise idle machine of 32 cores, three times each, as plain release builds. Each cell has the three runs in order.

## The main job

`scripts/measure healthy`, with seeds 57001 to 57003: 40 shards at 50,000 transfers a second, all with dated ids. No transfer failed, and the checker found no violation.

| | `76339ac` | `75da52b` |
|---|---|---|
| p99, ms | 374, 286, 193 | 278, 173, 283 |
| Replicas' CPU per transfer, µs | 379, 345, 373 | 344, 373, 362 |
| CPU steal time, cores | 1.6, 1.9, 0.1 | 1.4, 0.3, 0.1 |

These show no change beyond the noise, which is large. The last pair had little steal time, and there the newer p99 is the worse, so a rise is not ruled out.

## Payrolls

`scripts/time-commands payrolls`, on two shards. Times are in ms.

| | `76339ac` | `75da52b` |
|---|---|---|
| 999 lines as one transfer | 1,608, 1,538, 1,637 | 392, 585, 364 |
| 5,000 lines, line by line | 1,678, 1,646, 1,796 | 1,360, 1,271, 1,441 |
| 50,000 lines, line by line | 9,584, 10,243, 9,426 | 7,843, 7,678, 7,122 |
| The replicas' CPU for that | 12,554, 13,727, 12,364 | **20,719, 18,872, 17,279** |
| The same command again | 1,136, 1,122, 1,074 | **2,174, 2,194, 2,024** |
| `archive seed` afterwards | 1,162, 1,096, 1,042 | **1,841, 1,823, 1,663** |

So a line costs the replicas 100 to 160 µs more. A repeat lists its keys from the ledger, where it used to read a local record. Nobody has profiled the slower seeding.

## One transfer

Each figure is the median of 25 transfers within one shard, sent one after another to `dev --shards 2`. The range is over the three runs of `75da52b`, in ms.

| | New, dated key | New, undated key | Repeat, dated key | Repeat, undated key |
|---|---|---|---|---|
| HTTP | 38–40 | 38–39 | 1.3–1.4 | 21–22 |
| Python | 40–43 | 41–42 | 3.2–4.5 | 24–25 |
| The command | 55–60 | 55–58 | 15–19 | 39–41 |

Dated keys took about as long on `76339ac`: 38–40, 40–43 and 57–64 for a new one. The worst gap is the repeat of an undated key, which goes to the ledger because a gateway keeps nothing for such a key.
