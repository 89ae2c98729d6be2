# W172. A new shard booked payments into days that were final

**Status.** Fixed in format 4. In format 3 the command refuses the admission.

**Found by** an independent test, by a language model.

**How it showed.** A shard was proposed, and added three days later. A cooperative was admitted to it, and its payment was booked 71.7 hours before it was made. The auditor had closed that day, so the payment was never settled.

**Cause.** The shard's booked date started from the proposal's, and followed a gap of over two days at 60 times the clock. An empty shard has no say in which days are final. An outage of an empty shard did the same.

**Fix.** [A new cooperative waits](../decisions/where-a-booked-date-begins.md) until its shard has caught up, and has booked as far as another shard.

**Cost.** One message from each shard, and one hop before the cooperative's first request.

**Tests.** The ledger's `beginnings`, and `booked_dates::status_shows_a_booked_date_that_lags_or_leads_and_format_3_admits_nobody_meanwhile`.
