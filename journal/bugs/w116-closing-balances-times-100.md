# W116. A successor could open with a hundred times the money

**Status.** Fixed.

**Found by** an independent test, by a language model. `deploy plan --opening-csv closing.csv --units major` made 40000.00 of 400.00, with exit 0. An operator whose first import needed that flag may well repeat it. See [the script](../scripts/operator/a-closing-file-misleads.sh).

**Cause.** The file's mark says that an export wrote it, and so that it is in minor units. The reader went by the flag alone.

**Fix.** A marked file is read in major units only with `--expect-total`, or if it has just the balances of a known plan. So a file that was really converted still has a way in.

The script's `WAY=last` showed that a plan also leaves out last cooperatives that have no account, without a word. No money is involved, and the file cannot show them. So the plan now says how many it has, and names `--cooperatives`.

**Test.** `archive::closing::closing_balances_pass_for_major_units_only_with_their_total`.

**Cost.** One more flag for a converted file.
