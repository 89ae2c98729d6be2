# W166. A payroll that format 2 had paid under a wrong date was paid again

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** An earlier release paid a payroll while all clocks were 40 days fast. After the switch to format 3, the same file and name were paid again, with exit 0. A switch under clocks that were 40 days slow did the same.

**The cause.** The date of the switch stood in for "before the switch". The run read only entries dated up to 30 days after it, and notes of declines up to its period. `lookup` used it to rule out a payroll's key, and gateways used their own clock.

**The fix.** The run reads its accounts' entries by number, whatever their dates. Notes and keys are addressed by date, so those searches go up to the furthest date that the cooperative is known to have had in format 2, by its shard's jumps and its entries' eras. This machine's clock is no longer read.

A debit that was held at the switch is applied after it. The run waits until none is held, but nothing certified says at which entry the last was applied.

| How far to read after the switch | Why it lost, or is used |
|---|---|
| To the first block with no holds | An extract does not have its block's leaf |
| To the latest entry, or the first move, which no hold outlasts | It is exact, but grows for ever. It is used for a payroll whose own days begin before the furthest date |
| 65,536 entries | It is used for later payrolls. To be missed, one must have been paid over 7 days early, held for that many entries, and now lack its first payer, whose debit precedes its own shard's switch |

**Cost.** After a move the check needs only the cooperative's first shard for its entries. If clocks were once far ahead in format 2, `lookup` exits 3 for an undecided key until that date has passed.

**Test.** `old_payrolls::a_switch_under_slow_clocks_hides_no_payment_no_decline_and_no_key`, which failed without the fix.
