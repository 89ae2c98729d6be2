# Each side dates a transfer by its own entry, and the auditor by its submitter's

**Topic.** Format 2.

**Status.** In force.

**Decision.** [Positions and dated balances](../../docs/end-of-day.md) are worked out by the client from certified entries, when they are asked for. The ledger's state, the stored formats and the path of a transfer are unchanged.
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

| Call | Cooperative's entries | Gateway | `c33d91d` | Now | Load | Steal |
|---|---|---|---|---|---|---|
| Positions | 1,033,340 | Followed along | | 3.7 s | 87 | |
| Positions | 1,033,340 | New | | 6.6 s | 83 | Under 0.1 core |
| Positions | 982,012 | Followed along, and new | | 4.1 s, and 5.7 s | 111–121 | Under 0.1 core |
| 50,000 accounts as at the opening | 982,012 | Followed along | | 0.5 s | 116 | Under 0.1 core |
| First byte of the cooperative's file, 106 MB | 1,033,340 | New | 5.9 s | 3.4 s | 119–123 | Under 0.1 core |
| First byte of its busiest account's, 4.9 MB | 1,033,340 | New | 11.5 s | 3.3 s, 3.0 s | 103–129 | Under 0.1 core |

The old and new gateways' files were identical. The auditor's matrix over about 2.5 million entries took 7.5 s.

**Why a long file was slow.** It was read in pages of 1,000. Each page asked for a count and a balance, and an account's followed 32 links for every read forward.
A file is now one walk, with four reads under way, which follows no links where the account is busy. It is still [measured first](../bugs/w13-a-file-cut-short.md), so the wait still grows with its length.

**A first try made it worse.** At `b219c22` an account was busy if it had one entry in 16. The busiest had one in 21, and its first byte took 14.9 s against 11.3 s, while the host took a core.
A link costs as much as hundreds of entries read forward, so the share is now one in 256.

**Not measured.** These blocks had hundreds of the cooperative's entries each. A million entries in a million blocks would cost a new gateway a million certificates, which is minutes.
