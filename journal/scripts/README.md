# Scripts that showed bugs

Independent tests, by a language model, wrote these. Each shows one bug on real processes. They are kept as evidence, and as a start for further tests. `./test.sh` does not run them, since each fix has a test of its own.

A script exits 1 if its fault shows, 0 if the product is right, and 2 if it could not try. `core/record/run.sh SEED` is a load program with faults and a checker.

Most scripts get their network from one module of [lib/](lib):

| Module | Sets up |
|---|---|
| `deployed.py`, through `scene.sh` | A deployed network, with each replica in a process of its own |
| `dev.py` | A `dev` network, with gateways and HTTP clients |
| `connectors.py` | A `dev` network, with ISO 20022 messages and a webhook receiver |

| Variable | Meaning |
|---|---|
| `TALLYPORT_BIN` | The folder of the binaries |
| `CONTROL=1` | Leaves the trigger out |
| `OLD_BIN` | The folder of 0.2.0's binaries, for scripts about the upgrade |
| `DOCS`, `RUNBOOK` | `docs/` and its runbook, for scripts that follow them |

They need root, jq, curl, nft, faketime, openssl, Garage, and a `python3` with the client, aiohttp, requests, lxml, pyarrow and `httpx[http2]`. They use fixed ports, and some change the firewall, so give each a network of its own:

```sh
unshare --net --pid --mount --fork --mount-proc --kill-child sh -c 'ip link set lo up && bash "$0"' SCRIPT
```

`pay-once/run.py SEED` repeats keys, payrolls and ISO 20022 under faults, through an upgrade, a resume and a successor, and holds every answer against the statements.
It needs only faketime. Its `OLD_BIN` has the binaries of 76339acc, and its `CONTROL=1` pays one debt twice, which it must report.

`moves-from-outside/run.py SEED SCENARIO` adds moves, an added shard, floods, feeds and webhooks to that. It needs the same.

`caps-from-outside/run.py SEED SCENARIO` adds caps, blocks, names and searches. It also needs the Python client.

`clocks/wrong-dates.py BINARIES SEED SECONDS` moves each shard's clocks at random, and holds final figures, reservations and returns to their promises. It needs faketime and duckdb.

`clients/stalls.py` stops gateways or replicas again and again during a run of the lab, and says what was refused.

`machines/` is no test of a bug. It made [the runs that say where the time goes](../runs/the-time-of-the-main-job.md), and each of its scripts says what it needs. `machines/rehearse.sh` plays `apart.sh` small on one machine.

`tail/` has the ideal run and the rig of [the tail between sites](../decisions/the-tail-between-sites.md).

`large/comeback.py` is none either. It times [a large replica's return](../decisions/a-large-replica-comes-back.md), and needs Go.
