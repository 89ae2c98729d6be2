# Each side dates a transfer by its own entry, and the auditor by its submitter's

**Decision.** [Positions and dated balances](../docs/end-of-day.md) are worked out by the client from certified entries, when they are asked for. The ledger's state, the stored formats and the path of a transfer are unchanged.
The wire gains one question, for a list of accounts.

**The problem.** No day could be closed. There was no list of accounts, no balance at a date and no positions, and only a reader of every shard's archive could compute them.
The options in the next three sections were weighed by reasoning, and only those in bold were built.

## The date of a transfer

| Date | Against |
|---|---|
| The time in its id, which both sides know | A payee never knows that a day is whole, since a credit can be in flight through an outage of any length. Positions would not agree with balances |
| Home's block, carried to the payee | The same, and 8 more bytes in every message and entry |
| **Each side's own entry** | Two sides differ by what is in flight at the cut-off |

The auditor sees both sides. Its `settlement` dates each transfer by its submitter's entry, and `in_flight` is the difference.
That column sums to zero by construction, so the sum checks nothing. The checks are that DuckDB gets the same matrix from the export, and that each cooperative's net is the change in its certified total (`gateway::days`).

A time stands for the last cursor dated before it. Selecting entries by their dates would give, after a clock has stepped back, a balance that the account never had.

## Who paid whom

[Every leg counts against the submitter](what-a-payment-needs-of-the-ledger.md#what-the-feed-shows), so the submitter needs all the legs of its own transfers.
**A wrong guess:** that a debit with a `payee` is a simple payment. A co-payer at another cooperative leaves no trace in it.

| How the submitter learns the legs | Against |
|---|---|
| A mark in the entry | It changes a stored format, and format 1 has none |
| A lookup of each transfer | A million lookups, each with certificates from every shard involved |
| The gateway keeps running sums | Work for every transfer, and a new gateway needs another way too |
| **Rebuild the request from the entries, and compare its digest with the debit's** | Its lifetime must be guessed. The last eight that were seen are tried |

A match proves that there are no other legs. The rest are fetched from home alone, 1,024 at a time, and checked by digest. Those are payrolls, joint transfers, and format 1's payments to other cooperatives.

## Accounts at one moment

| Option | Against |
|---|---|
| A snapshot | It shows other cooperatives' accounts |
| The replica freezes one cooperative's accounts | State for each reader, and a download that is tied to one replica |
| **Proofs of 1,024 accounts at any heights, undone by the entries since the cursor** | Holds and statuses cannot be undone, and an old date reads every entry since |

## Measured

Release builds ran 2 shards and 4 cooperatives of 50,000 accounts, filled by `tallyport-lab run --workload clearing --rate 20000`. Each figure is one `curl`.
The machine had 32 cores and other work. A new gateway was started with an empty folder for each call.

