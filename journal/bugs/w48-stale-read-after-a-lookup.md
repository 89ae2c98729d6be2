# W48: a stale read after a payee's lookup

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** With one replica cut off, `lookup` showed a payee its credit, and the next `balance` in that folder lacked it.

**Cause.** Four returns of `lookup` came before the call that saved the heights.

**Fix.** That call is gone. The [keeper](../decisions/no-answer-before-its-header.md) saves them before a command has any answer.

**Test.** `a_payees_lookup_leaves_the_height_and_the_header_for_the_next_command`.

**Cost.** A command replaces two small files for each new block that it rests on, and not one file at its end.
