# W73: a command that was killed in its search left an earlier receipt

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A `return`, `reservation accept` or `reject` was interrupted or killed while its shard stalled. It had sent nothing, but its `--receipt` file still verified as an earlier payment.

**Cause.** The file was cleared, and signals were caught, only after the search.

**Fix.** Both come first. The same catcher of signals is passed on to the sending, so none is lost in between.

**Test.** `a_command_whose_search_is_stalled_or_interrupted_exits_3_and_leaves_no_earlier_receipt`.

**Cost.** A repeat with the same key sets its own receipt aside too, since its body is not known before the search.
