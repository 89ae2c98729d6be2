# W23 and W24. Two payments had one id, and a payee was told that its credit had no decision

**Decision.** A request's name is `SUBMITTER.ID`. At a gateway a bare id means the cooperative's own request, so an entry has an alias for any other's: a UUID that hashes both parts.

**Status.** Fixed. The tests are in `gateway/names.rs`, among the end-to-end tests, and the clients of 0.1.0 were run by `test_first_release.py` and `test_clients.py`.

## The problem

The ledger decides a submitter and an id together. The gateway showed only the id, and looked every id up as its own cooperative's. A `TIME/NAME` key, or a
`payroll.csv` that is run in the same minute, gives two cooperatives one id. A payee that followed a credit of 700 was shown its own payment of 3, as committed.
Without such a clash it was told that "the network shows no decision", and `lookup` waited 15 s. Once the payee's own ids of that time had been forgotten it was
worse: `lookup` said "Aborted", and the gateway served a certificate of absence.

## The first design, which was replaced

Its code is at commit `feba07eb`.

| Option | Verdict |
|---|---|
| Hash the submitter into derived ids | A key that had paid would get a new id, and pay again. A UUIDv7 key can be copied anyway. |
| Keep the entry as it was, and refuse a bare id that has two meanings | It needs an index of every entry by id, and a bank that deduplicates on `transfer` still drops a payment. |
| Give another's transfer a second UUID, a hash of both parts | It keeps the field's type. But nothing leads back from it to the request without that same index, and the payer does not know it. |
| The name in every entry | One spelling everywhere. But every program that matches its own debits with the `id` of its answers would silently match nothing, though that was never wrong. |
| The name in entries of others' transfers (chosen then) | It changes only the values that were wrong. The price is that the payer's entry and the payee's differ by a prefix. |

The commands and the export serve no one cooperative, so they always show the name.

A dot joins the parts. A colon reads as an account, and cannot be in a file's name on Windows. A slash would change the routes, and `@` makes a spreadsheet draw a link. The submitter comes first, so that a
column that is too narrow does not cut the name back to the bare id.

The OpenAPI document stopped calling ids `format: uuid`, and each answer about a request gained a field `name`.

## The second design

An independent review by a language model ran the real clients of 0.1.0 against that.

| Client of 0.1.0 | With the first design | With the second |
|---|---|---|
| The Python client | Raises `Unavailable` at a statement that has another's credit | Works |
| Generated, Python | A validation error at the same statement | Works |
| Generated, Java | Throws at **the answer to every transfer, after it has paid**, because of the new field `name` | Works |

So `transfer` is a UUID again, and the option that had been rejected won. The reason against it was wrong: an alias that keeps the id's time leads back to its request by the search below, with no index.
That works at the payer's gateway too, so a payee can still hand over its entry's `transfer` to get the receipt.

| Choice | Why |
|---|---|
| Version 5 | The first guess was 8, the version for one's own formats. But payrolls' ids are version 8, and keys are version 7. Strict UUID libraries refuse versions above 8. The ledger checks no version, so a cooperative that signs its own requests could give one such an id, and would only hide it from itself. |
| A hash, and not the id masked by the submitter | A mask could be undone, but a payer could then choose an id whose alias is that of another's payment. With 74 bits of hash that takes 2⁷⁴ tries. About 2³⁷ give two of a payer's own transfers one alias, which gains it nothing. |
| `name` only with `names=true` | The plan was a field in every entry. The Java generator refuses unknown fields unless the document allows them, and a CSV file with a further column breaks a loader that counts them. The document now allows them, for clients that are generated from now on. |
| No `name` in the answer about a request | Its caller knows its own number. |

What still breaks is what W23 demands: an entry's `transfer` is no longer the payer's id. The review also found that `lookup ID` in a cooperative's folder asked for `--as`, with the advice to name the payer, whose key is not there.

## What a payee is told

Replicas answer a lookup only for its submitter and the auditor, and showing a payee the other legs would leak a payroll. So a name is refused at once, as `foreign_request`. It stays a 404, which is what a payee got before.

A payer may still pass on a bare id. If no own request has it, the entries from 10 s before the id's time to 70 s after are searched, with the index of dates that statements use. An index in memory would have
been empty after each restart, and of no use to the command. The search is bounded, and searches take turns, since anyone with a token can ask for ids that do not exist. When it finds nothing the answer
speaks only of the cooperative's own requests.

On a debug build with two shards on four busy cores, one run each:

| The payee has | Its gateway, by name | By bare id | `lookup`, by either |
|---|---|---|---|
| One entry | 1 ms | 9 ms | 14 to 35 ms |
| 90,000 entries, made just before the one that is wanted | 1 ms | 294 ms | 0.5 s |

`lookup` exits 3 for another's transfer, even when it shows the credit. With 0, a script that asked about its own undecided request could take a stranger's payment with the same id for its own. For the same reason the
receipt of an own request that came too late is linked by its name.
