# W173. A late launch booked payments into past days, or before its opening

**Status.** Fixed for networks that begin in format 4, as all new ones do.

**Found by** an independent test, by a language model.

**How it showed.** A network was launched ten days after `deploy plan`. Its first payment was booked on the plan's day, and today's positions were zero. A successor's was booked before its own opening, so no period had it. Nothing showed the lag.

**Cause.** The booked date started from the plan's day, even if the opening was later, and took the launch for a leap.

**Fix.** It starts no earlier than the opening, and [the first payment bears the launch out](../decisions/where-a-booked-date-begins.md). In any format, `status`, a metric and an alert show a booked date that lags or leads.

**Cost.** If three replicas and the first payer share a wrong date of under a year, that date is believed.

**Tests.** `beginnings::the_first_payment_of_a_late_launch_is_booked_when_it_is_made_on_each_of_its_shards`, and the two after it.
