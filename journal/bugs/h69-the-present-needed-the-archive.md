# H69: a list of present balances needed the archive

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** With right clocks and the stores down, `accounts` of a quiet cooperative gave exit code 3. The command of 0.2.0 answered in half a second.

**Cause.** [W65's fix](w65-a-final-figure-changed.md) read the latest entry for every period, in case the count of eras had started again. That entry had left the replicas' disks.

**Fix.** It is read only for a period with an end in the past, whose search reads it anyway.

**Test.** The client's `the_present_needs_no_history` failed before.

**Cost.** At exactly a multiple of 4,096 steps back, a closed period that ends beyond the shard's date counts as open until that date comes.

An independent test, by a language model, ran the first case again, and got the list in under a second.
