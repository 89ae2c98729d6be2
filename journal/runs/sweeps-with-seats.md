# Sweeps with the new engine, changes of seat, returns and reservations

Of 3,126 runs, 10 failed. 2,790 of the runs had amendments, against a goal of 5,000 that a busy machine did not reach.
None showed a lost transfer, a double payment or a fork. **Two showed a wrong answer, which is fixed, and one showed a halt.**

Each row is `tallyport-lab sim FLAGS --seed FIRST --seeds COUNT`. A seed replays only at its own commit. 20 seeds were run at two commits.

| Commit | Flags | First | Count | Failed |
|---|---|---|---|---|
| `d69b6198` | `--amendments` | 940000 | 600 |  |
| `d69b6198` | `--gateways --amendments` | 950000 | 80 | 950023 |
| `d69b6198` | `--amendments --reservations` | 951000 | 50 |  |
| `d69b6198` | `--in-turn --amendments` | 953000 | 30 |  |
| `d69b6198` | `--ground distant --amendments` | 954000 | 60 | 954024, 954038, 954045 |
| `d69b6198` | `--campaign 30` | 955000 | 30 |  |
| `96c93697` | `--gateways --returns --amendments` | 952000 | 60 |  |
| `96c93697` | `--gateways --amendments --campaign 30` | 957000 | 30 |  |
| `375b2c50` | `--amendments` | 941000 | 480 | 941215, 941323 |
| `375b2c50` | `--campaign 30` | 955000 | 20 |  |
| `375b2c50` |  | 956000 | 60 |  |
| `375b2c50` | `--gateways --amendments` | 958000 | 60 |  |
| `375b2c50` | `--ground distant --amendments --same-seats` | 959000 | 40 | 959009 |
| `375b2c50` | `--ground roomy --amendments --reservations` | 960000 | 40 |  |
| `eb31f55a` | `--amendments` | 942000 | 700 |  |
| `eb31f55a` | `--gateways` | 961000 | 50 |  |
| `eb31f55a` |  | 962000 | 50 |  |
| `eb31f55a` | `--ground distant` | 963000 | 40 |  |
| `eb31f55a` | `--reservations` | 964000 | 40 |  |
| `eb31f55a` | `--gateways --returns` | 965000 | 30 | 965013, 965021 |
| `eb31f55a` | `--in-turn` | 966000 | 16 |  |
| `ea61109e` | `--amendments` | 944000 | 560 | 944417 |

## The failures

| Seeds | Cause | What was done |
|---|---|---|
| 944417 | A shard halted after two changes of seat and a power cut | [H31](../bugs/h31-left-behind-two-terms.md) |
| 965013, 965021 | A gateway denied a credit that had been made. It looked back only one day from the id's date, and a shard's date was wrong by months or years | `ff6cf6f9` looks through the account's whole history. So for a credit that does not exist, an account with a long history may get `unavailable` after 8 s, and no denial |
| 954024, 954038, 954045 | Changes of seat in a row stopped a shard's streams | Nothing yet. It is [T32](../bugs/t32-seats-in-a-row.md) |
| 959009 | Among distant sites and colluders, the load that waited through an outage took over 10 s | Nothing. It matches [T10](../bugs/t10-refusals-with-room.md) |
| 941215, 941323 | Three retired replicas hid a replaced shard from a client | [The client searches sooner](../decisions/lost-news.md#a-shard-that-has-moved) |
| 950023 | The simulator's auditor started from the genesis, and so refused to look up an id of a cooperative that had joined since | It now asks the replicas first, as `tallyport lookup` does |

## Earlier findings

| Finding | Cause |
|---|---|
| Seed 920241 never ended | [A client missed the news of its own key](../decisions/lost-news.md). A run now also ends a minute after its first violation |
| "A lookup proved None", in seed 327 | The id was a newcomer's, as in 950023 |
| "The data folder is that of another replica", in seeds 204, 211 and 322 | The binary was from before `0f395397`, which lets a damaged disk keep history of a term that it has forgotten. Only seed 204's trace was read |
| Old entries were refused once three of their signers had retired, in seed 143 | The client now takes three present replicas' word for them |

The last two had no test of their own. Each now has one, which fails with its planted bug: `a-forgotten-term-is-foreign` and `old-entries-are-lies`.
