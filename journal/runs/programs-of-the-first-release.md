# Programs of the first release, against this one

**Finding.** What `02298fda`'s documents tell a user to do still works on `c33d91dd`, but for the differences below. The [changelog](../../CHANGELOG.md#upgrade-steps) has a step for each.

**Status.** A record. Each check in the table ran on release builds. Whoever ran them had not written the code.

| Check | Result |
|---|---|
| `02298fda`'s Python client and its own tests, unchanged, with `TALLYPORT_BINARY` set to the new program | 230 of 230 pass |
| The five shell examples of its README | All print what it shows |
| Clients generated from its OpenAPI document, with its programs | Python and TypeScript pass. Java passes without its statement, and with it after the changelog's step |
| Every command and flag of its `--help` | All remain, but for `archive voucher` and the four flags of the old resume |
| The names of the metrics of a replica, a gateway and a console | Three are gone, with the allowances |
| 32 commands and 33 HTTP calls, on its network, on a new one, and on an empty one of its own after `tallyport upgrade` | The last two agree in everything. They differ from the first as below |

The last check compared exit codes, statuses, the names of headers, the type of every JSON field, and the values of amounts, outcomes and codes.

| Difference | In the changelog before this check |
|---|---|
| Entries and `statement.csv` have five more fields. No other answer of the gateway has one more. Commands' JSON has several | With a step |
| A credit's `digest` in `statement --json` is null | With a step |
| The statement of an account that does not exist was empty, and is a 404 or exit code 1 | **Without a step** |
| Another cooperative's transfer has the code `foreign_request`, and had `not_found` | **Without a step** |
| The old `verify` accepts a receipt of the upgraded network, and cannot read a new network's manifest | With a step |

On a debug build of `57e58797`, which has webhooks, the Python tests, the README and the 65 calls on a new network gave the same results.

`02298fda`'s end-to-end tests were not run, since they link its Rust crates. Nor were its deployment guide and runbook.

## Installs

`scripts/package` packed the release build, and `dpkg -x` unpacked it outside the checkout. That program ran `dev`, a payment, `verify` and the audit.
The wheel, in a new virtual environment, ran the README's Python example twice, and paid once. The package's units were not started, since the machine has no running systemd.

## What else it found

- The wheel still had the version 0.1.0, so pip would not have installed it over the first release's.
- `cargo deny check licenses` failed, though SECURITY.md said that it passes. The crate at fault, `webpki-root-certs`, is built only for WebAssembly.

## The archive's size

The figure in the manual was of format 1. A run of `clearing` for 30 s at 5,000 a second on 4 shards left 25,953,961 bytes in 24 segments for 150,306 transfers, which the lab reports as 173 bytes each.
Those segments had 222,256 of 239,337 decisions, so a transfer takes about 186 bytes. It took 215 at `aaa1b33`. A frame had 2.7 requests on average.
