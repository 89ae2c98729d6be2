# W183. A paid payroll called its lines `unsent`

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A paid payroll was run again after its 90 days, when the ledger had dropped its keys. It exited 3 and paid nothing, but reported all 20 lines as `unsent`.

**The cause.** The first list called every line without a key unsent, before anything had shown that an absent key proves that. The same held for a run that stopped because an earlier release or an earlier network may have paid it.

**The fix.** A line is `unknown` until the list has admitted the file and those checks have passed. `paid_before` counts only what is proved, so after exit 3 it is a lower bound.

**Cost.** A run that stops at a check, or loses its name to another file, says `unknown` of some lines that are in fact unsent.

**Test.** The random test now holds every `unsent` against what had been paid when the run began. It fails without the fix.
