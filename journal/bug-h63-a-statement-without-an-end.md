# H63: Python's statement of today never ended

**Status.** Open in part.

**Found by** an independent test, by a language model.

**How it showed.** With no fault, and 1,500 entries a second, `client.statement(since=today, before=tomorrow)` had not ended after 60 s, and ended once the payments stopped.
At 2,500 a second, pages of 1,000 with `balances=true` fell ever further behind.

**Cause.** Such a last page waits for a pulse, which takes a second while `/readyz` is polled. If more than a page of entries comes meanwhile, it is not the last, and neither is the next.

**Options.** The gateway could take the pulse only for a first page. But it cannot tell a later page from a new statement after a cursor, which would lose its promise of freshness.

**Fix.** Once a page has an entry from after the first page's block, the client asks for the latest cursor, which takes a pulse, and ends there. `period_statement` then adds up its closing balance, and is not final.
docs/gateway.md tells other callers to do the same. The gateway's pages are unchanged, so a caller who goes by `has_more` alone still follows a busy cooperative for ever.

**Test.** `test_a_statement_ends_although_entries_come_faster_than_its_pages` failed before. The script is `clients/todays-statement-never-ends.sh`.

**Cost.** One more call, for a statement that meets new entries.

## What is left

An independent test, by a language model, read the client's change and found no way for it to lose an entry. It confirmed the rest with `clients/paging-by-has-more-never-ends.sh`, on a very busy machine:
after 40 s at 2,500 entries a second, pages of 1,000 had reached 88,000 of 113,000.

- **A quicker pulse was tried.** A pulse can wait a second for that of `/readyz`, which counts as under way until the next poll collects it. With that wait removed, the pages reached 95,000 of 113,500, and pages of 100 only 10,000. The change was dropped.
- **A gateway could remember where a statement is to end.** But a later call with the same cursor would then lack what was committed before it.

A fix needs a token for the statement's end, which callers would have to send. `a_page_of_an_open_period_does_not_go_on_for_what_came_after_its_call` is marked, and was seen to fail.
