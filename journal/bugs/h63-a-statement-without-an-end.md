# H63: Python's statement of today never ended

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** With no fault, and 1,500 entries a second, `client.statement(since=today, before=tomorrow)` had not ended after 60 s, and ended once the payments stopped.
At 2,500 a second, pages of 1,000 with `balances=true` fell ever further behind.

**Cause.** Such a last page waits for a pulse, which takes a second while `/readyz` is polled. If more than a page of entries comes meanwhile, it is not the last, and neither is the next.

**Options.** The gateway could take the pulse only for a first page. But it cannot tell a later page from a new statement after a cursor, which would lose its promise of freshness.

**The first fix.** Once a page has an entry from after the first page's block, the client asks for the latest cursor, which takes a pulse, and ends there. `period_statement` then adds up its closing balance, and is not final.
docs/gateway.md tells other callers to do the same. The gateway's pages are unchanged, so a caller who goes by `has_more` alone still follows a busy cooperative for ever.

**Test.** `test_a_statement_ends_although_entries_come_faster_than_its_pages` failed before. The script is `clients/todays-statement-never-ends.sh`.

**Cost.** One more call, for a statement that meets new entries.

## What that left

An independent test, by a language model, read the client's change and found no way for it to lose an entry. It confirmed the rest with `clients/paging-by-has-more-never-ends.sh`, on a very busy machine:
after 40 s at 2,500 entries a second, pages of 1,000 had reached 88,000 of 113,000.

- **A quicker pulse was tried.** A pulse can wait a second for that of `/readyz`, which counts as under way until the next poll collects it. With that wait removed, the pages reached 95,000 of 113,500, and pages of 100 only 10,000. The change was dropped.
- **A gateway could remember where a statement is to end.** But a later call with the same cursor would then lack what was committed before it.

## The end goes in the next page's address

Each page that has more now has `next_page`, an address with `until=CURSOR`. The Python client takes the end from there, so its own rule, its extra call and its summing of a closing balance are gone.

| Where the end comes from | Verdict |
|---|---|
| A pulse before every page that lacks `until` | The gateway cannot tell a first page from a later one. So every program that pages by `after` would wait up to a second a page, and a stalled shard would refuse pages that it serves today. |
| The first page's latest entry, with no pulse | Right where no pulse was promised, and chosen there. With `before_ms` it could lack a commit from before the call. |
| `until=now` in the first `next_page` | Chosen for the rest. The second page takes the one pulse, and fixes the end. |
| The end packed into `next` | Callers compare `next` with cursors, and store it for later. |

With `balances=true` every page of an open period took a pulse. Now only one that would be the last does, which also helps callers who go by `after`.

**A caller who goes by `after=NEXT` alone cannot be made to finish.** The last page is promised to have all that the gateway has shown, and a page has at most `limit` entries.
If more than `limit` come between any two calls, then no page can truthfully be the last. Such a call is the same, byte for byte, as that of a caller who has just paid and wants to see the payment.
The earlier documents told such callers to stop at the latest cursor, which still works.

The marked test demanded that a page ignore entries from after its call. That is not provable either: a pulse shows only that its third block came after the call, and dates prove nothing.
It was replaced by `the_pages_of_an_open_period_end_although_entries_come_faster`, which makes two entries for each that it reads, in eight kinds of statement.
