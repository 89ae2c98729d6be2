# Finding a payment

**Topic.** Gateways and clients

**Status.** In use.

**Decision.** A search is a statement with one more condition. The gateway indexes the entries that it caches, and whatever that index does not cover is read, so no search depends on it for being whole.

## The problem

A clerk has only the bank's own id of a payment. Statements could select by account and by date, so a trial read 275,641 entries in Python to find one, which took 11.7 s.

## Where the index is

| Option | Verdict |
|---|---|
| In the replicas' state | No. It is the only place that could certify an absence, but every replica would hash and keep ten years of ids |
| In each segment of the archive | No. One replica's word that an id is absent proves nothing, a search would still open every segment, and archives that exist would lack it |
| In the client's memory, like the index of transfers | No. That one has 2 million entries, and goes outward from the date in an id. An end-to-end id has no date |
| In the gateway's cache | Chosen. The cache already knows between which cursors it has every entry. A move, a resume and an old archive need nothing new, and an entry without an id costs no write |

Until now nothing trusted the cache to be whole: numbers and links showed any hole. Nothing shows a hole in this index. The cache is never synced, and its tables are written out one by one, so the index shares a table with the list of what is held, and a search reads both from one snapshot.

A return has its payment's id, so it is found with it. It is also indexed under the transfer that it pays back, for payments that have no id. A field in `GET /v1/transfers/{id}` would have made every such call a search.

## Not found

An empty answer waits for a pulse. One with entries does not, since a pulse is most of the time. A first plan answered a pruned history with the usual 410, which would have made every plain search fail for good after the first prune. So a search without a start passes over what is pruned, and has `known_since_ms`.

## A UUID

It has 36 characters, and the ledger allowed 35. Dropping the hyphens at the gateway would have given the payee another id than the payer's. So format 3 allows 36 for a UUID and nothing else, which leaves every id a spelling in ISO 20022. A search takes both spellings for one.

## Figures

    python3 journal/scripts/readers/find.py 5000000

One cooperative had 5,040,000 entries, of 504,000 payments with an id each. The gateway was restarted, and then searched beside 500 payments a second. It is one run of an unoptimized build, on six cores of a machine whose load was about 90, so a release on a quiet machine should be faster.

| Search | Calls | Median in ms | p99 | Worst |
|---|--:|--:|--:|--:|
| Found | 300 | 8.9 | 48 | 54 |
| Found, newest first | 300 | 12.2 | 47 | 50 |
| Found, in one account's statement | 300 | 11.8 | 38 | 65 |
| Proved absent, with its pulse | 50 | 91 | 179 | 179 |

The cache took 376 MiB. The files were probably in the page cache, and a cold disk was not measured.

## What stands in the way

- Entries came at 19,000 a second, and the cache had them all only three minutes after the last, a restart included. A search reads such a gap from the network, in pages.
- Beyond the cache's 20 million entries, and in the command, a search reads every entry of its dates or its account.
