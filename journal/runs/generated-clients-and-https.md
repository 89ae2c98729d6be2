# Generated clients, a gateway of several, and the console over HTTPS

An independent test, by a language model, of a release build of `d4e32381`, on two shards. It found no bug. The runs were short, and the checkers were not tried on a planted fault. The scripts are in `journal/scripts/clients/`.

| Script | Runs | What held |
|---|---|---|
| `generated-clients-call-every-route.py` | 1 | Java and TypeScript called every route but the feed, at a gateway of four over HTTPS. One Java call rightly got a 400, for `after` without `cursor`. The script was then corrected, and not run again. |
| `console-over-https.py` | 1 | 30 double clicks in Chromium, with kills, pauses and new certificates. The balance always agreed with the page. Another host name got a 421. |
| `several-under-faults.py` | 2 of 70 s | 14,093 payments by JSON, batches, ISO 20022, Python and one-line payrolls, under 43 kills, pauses and cuts. Statements, feeds and webhooks had each once, and no payer's balance was stale. None was aborted, so no final "no" was checked. |
| `a-credit-without-its-debit.py` | 1 | None of 24,427 reads lacked a debit whose credit had been shown. Its paying thread lost its connection, probably as the run ended. |

## Leads that were not shown

- `Neighbours` shares heights shard by shard. So a gateway of several might show a credit, and then the payer's balance on another shard without the debit, if another gateway sent it. Pauses did not show that. Slow links might.
- The document gives the feed no schema, so Java's `followFeed` returns nothing.
- It lists no header of any answer, and no `Tallyport-Seen` for a `POST`. Its ids are UUIDs, so Java cannot pass a name.
- Java's usual read timeout, 10 s, is shorter than the 15 s that a `POST` may wait.
- Not tried: corrections of payrolls, and amendments, resumes, prunes or wrong clocks at a gateway of several.
