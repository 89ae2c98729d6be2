# H76: liars kept every correct leader gone after its link had closed once

**Status.** Fixed.

**Found** by an independent test, by a language model, which scripted the faults of [H1](h1-late-parents.md) and [H5](h5-racing-views.md). It was shown on whole replicas in simulated time, and not on real processes.

**How it showed.** Every link in a shard closed once, and was back at once. Correct replicas had round trips of 40 ms. Two liars with 4 ms completed each quorum to nullify. A transfer had no outcome after 15 s. With 20 ms it had one in time.

**Cause,** by reading. A leader whose link has closed is skipped until it is heard, and a vote that is over three views old did not count. With every leader skipped, a view took 4 ms, so every vote was five views old when it came.
That is H5 in the present pacemaker. H5's test began its race by a rule of the old one, so it no longer reached that state.

**Fix.** While more than f peers are gone, any vote brings its sender back. No quorum can do without all of them, so there is nothing to gain by skipping them all. No message changes.

| Option | Verdict |
|---|---|
| Any vote brings a peer back, always | Not built. A shard would wait for every leader that lags |
| It does while fewer than three peers won their last turns | Built, and it passes the test too. It would also act after every outage |
| **It does while more than f are gone** | Chosen. It changes nothing in a shard that is within its faults |

**What is left.** Each replica may still skip two correct leaders that it hears late. A view needs three correct votes to end, so at most three of the five correct leaders can be skipped at once. Links of unequal lengths between correct replicas were not tried.

**Test.** `racing::nor_do_they_keep_them_gone_once_their_links_are_back` fails without the fix.

**Cost.** After three peers were gone at once, one that lags may be waited for once. That was not measured.

## The scripts of H1 and H5

`scenarios/late_parents.txt` and `scenarios/racing.txt` play those faults to the timer. Each rule below was broken by itself, with a temporary switch.

| The broken rule | H1's and H5's older tests | Which new one fails |
|---|---|---|
| Lost views lengthen the wait | Pass, even with the next also broken | H1's script, and H5's |
| A view ends by agreement | Pass | H1's script |
| One quick block does not end a long wait | Pass | H1's script |
| A bench needs agreement unless five have led | Pass | H1's script |
| A view that ends before it is due is no silence | Pass | H5's script |
| A leader is not gone for the age of its last vote | Pass | H5's script, and the test above |
| Views that race do not shorten the wait | Not run | H5's script |
| Only a leader whose last turn was good counts as behind | Not run | H5's script |
| A leader counts its interval from its turn at the latest | Pass | **None** |

The planted bugs are `any-block-ends-the-wait`, `a-raced-view-is-silence` and `gone-while-views-race`.

An independent test, by a language model, played the race in simulated time with links of unequal lengths, other liars, and only some links closing. In 66 random cases no transfer took over 2.3 s.
