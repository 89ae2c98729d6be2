# T36: returns starved after an outage

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** After an outage of 35 s under load, hundreds of returns got 503s for up to 92 s.

**Cause.** It was not traced. The code had the faults of [H35](h35-a-hot-account-could-not-return.md) and [T35](t35-acceptances-starved-after-a-restart.md): each search read alone, and lost its work after 8 s, so repeats could keep the queue full.

**Fix.** The [one search](../decisions/one-search.md).

**Test.** `a_busy_accounts_credit_takes_few_entries_and_a_crowd_of_searches_shares_them`, in which the old search was served 19,216 entries for one credit, and the new one is served under 600.
A first rerun of the load that showed the bug had three cores, where the old code passes too. An independent test, by a language model, then ran each once on ten cores.
With 0.2.0, 220 returns took over 10 s, and the longest 33.1 s. With the fix none did, and the longest wait was 5.3 s.

**Cost.** [That of the search](../decisions/one-search.md#what-it-costs).
