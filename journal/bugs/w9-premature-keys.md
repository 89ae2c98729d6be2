# W9: a key that was refused as premature later paid

**Status.** Fixed.

**How it showed.** A gateway whose clock was 75 s fast took a key while its shard had no pulse, and held it. The cooperative's other gateway
answered the repeat with a 400 and `"retry": "never"`. A minute later the key paid. On a slow machine the command exited 2 with "the key is
dated in the future", for a key that was pending and for a payroll's key that had paid.

**The cause.** Both took "five replicas have not seen this id" for "nobody holds it", and the command trusted its own clock.

**The fix.** No gateway or command can know that nobody holds a key, so the answer is no longer final. `idempotency_key_premature` is a 429
with `"retry": "same_key"`, which callers already repeat. A 503 would have said that the gateway is at fault.

Then every answer was held against the same rule, and [docs/answers.md](../../docs/answers.md) has the result. Problems of the call alone, such as
a 401 or a 404, said `never` too, and now say `when_corrected`. A body that arrives too slowly is a 503. With a `--key`, and in `retry` and `lookup`,
every failure exits 3, unless the body is malformed or the ledger has given the id to another. A payroll looks at its key's time only if it has something left
to send, and then exits 3, as it does for a wrong clock once it has a `--name` or a `--key` or has begun.

Giving no 202 while the date is a guess was rejected without a trial. A gateway could then take nothing while its shard is halted, and a
command on a fast machine could still leave a copy with a liar.

**The tests.** `second_opinions::a_key_that_is_refused_as_premature…`, the two `reruns::a_slow_clock…`, `final_answers::no_problem_is_final…`,
and the last two of `questions::`.

**The cost.** A status and some exit codes have changed, and `retry` has a fourth value. A caller whose keys are far in the future now repeats
them until they are due, where it used to fail at once.

## What the first fix missed

A payroll still exited 2 for a fault of the machine, even with a `--key` and with lines in doubt: another process was paying it, its record was damaged, its receipts
could not be written, or its folder was gone. So did one without a `--name` for a wrong clock. Every payroll has a name, and may have been run elsewhere. Now only
a refusal of the file exits 2, and every other failure exits 3. Test: `payrolls::a_payroll_that_is_in_doubt_gets_no_final_no…`. Three older assertions in `payrolls::` expected 2, and now expect 3.

Two more failures came before the rule was applied, and exited 2 for a key that may have paid. One was a flag that
cannot be parsed, such as the `--timeout 0` of a script whose time has run out. The other was a process with no file descriptors left. Both now exit 3,
as `questions::a_wrong_flag_on_a_repeat…` and `questions::a_command_that_cannot_even_start…` show. Legs that cannot be parsed still exit 2.

That still exited 2 for a wrong flag beside a payroll's id, which is no key, and for a flag that cannot go with legs, which the parser blames on the legs.
Both now exit 3, and are two more cases of `questions::a_wrong_flag_on_a_repeat…`.

It also exited 2 for a flag with a value that stood before the verb, as in `tallyport --dir net transfer … --key KEY`, since the value was taken for the verb. So it did for a key
behind a misspelt flag, as in `--idempotency-key=KEY`. Both now exit 3, and are further cases of that test.

That missed a stray value which is itself a verb, as in `tallyport --dir dev transfer … --key KEY`. It now exits 3 too, and is one more case of that test.

Four more mistakes still exited 2. One was any wrong flag of a payroll that has no `--key`, such as `transfer --csv pay.csv --timeout 0`, though every payroll has a name. The others were a misspelt verb, a flag that lacks its value and
so takes the word of an account change, and `--dir transfer retry` with a payroll's id. One rule now serves all four verbs: a key, an id or `--csv` anywhere leaves the outcome open. They are five more cases of that test.

That missed a misspelt `--csv`. A file whose name ends in `.csv` now leaves the outcome open too, which is one more case of that test.
