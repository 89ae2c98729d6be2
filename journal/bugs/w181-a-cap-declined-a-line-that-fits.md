# W181. A cap declined for good a payment that fits

**Status.** Fixed in format 4.

**Found by** an independent test, by a language model.

**How it showed.** Under a net debit cap of 100.00, a payroll had 60.00 for a frozen account and 60.00 for an open one. Both were declined, and the whole cap stayed unused.

**Cause.** The first line's hold counted against the cap until its payee's shard had said no, and `over_net_debit_cap` is final.

**Fix.** [A debit that only undecided transfers keep out](../decisions/which-refusals-are-final.md) is refused as `funds_held`, which payrolls and undated keys try again.

**Cost.** A block with such a refusal adds its undecided transfers up once.

**Tests.** `declines::a_cap_declines_only_what_would_pass_it_whatever_became_of_the_undecided`, and `cap_races` in format 4.
