# Bugs of 0.2.0 that have had no attempt yet

**Finding.** Independent tests, by a language model, found these on real processes. Each gets a file of its own with its fix.

**Status.** Open. All but T40 and T41 have a marked test, which was seen to fail as below.

| Id | How it shows | Cause |
|---|---|---|
| W65 | A balance that `is_final` changes when the shard's date steps back across its cut-off. A wrong date also ends reservations early | Periods and deadlines go by blocks' dates, which follow the clocks |
| W68 | `DecisionsSlow` fires for keys that are dated a few seconds back. A console's restart clears `MoneyNotConserved` until its next audit | The wait is counted from the id's time. The audit's finding is only in memory |
| U8 | A payee's console cannot look up its own credit. Returns and acceptances look like ordinary transfers, and errors are shown raw | The lookup needs the submitter's key |
| T38 | Reports on a stalled shard take 5 s whatever their `--timeout` | The pulse has a fixed patience |
| T42 | A transfer that cannot start ends as a lapse, which is no commit and no abort | Only a request that had a 202 is withdrawn |
| T40 | Just after an outage, [requests lapse](runs/the-outside-check.md) although there is room | Untraced, and no script repeats it |
| T41 | [A surge to 120,000 a second](runs/the-main-job-in-format-2.md) waited 10.9 s | Untraced. It takes a whole machine |
