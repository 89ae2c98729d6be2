# W5: `retry` and `lookup` meant the first body that was tried with a key

**Status.** Fixed.

**How it showed.** With the network down, `transfer --key K` was run for 500.00 and then, corrected, for 5.00. The `retry` that the second
printed paid 500.00. And after a refused body, `lookup` exited 2 for the body that had paid.

**The cause.** `sent/ID` held only the first body, and the printed commands named only the id and the submitter.

**The fix.** Every body stays on file, in `sent/ID`, `sent/ID.1` and so on, written under the folder's lock. Each printed command has
`--body FINGERPRINT`, 64 bits of a hash of the action, which also decides the submitter. A bare id that could mean several requests exits 3
and lists them.

Replacing the file with the latest body was rejected without a trial: the `retry` that the *first* command printed would then send the second body.

The same mistake was in three more places. The gateway's `in_flight_to` and the command's "In flight" went by the id alone, so a body that
could never apply was said to be on its way. And a co-payer's last signature got a 200 if another body committed while it waited.

**The tests.** `reruns::the_retry_that_a_command_prints…`, `reruns::a_lookup_finds_the_body…`, the first two of `questions::`, and
`final_answers::another_bodys_commit…`.

**The cost.** One flag more on `retry` and `lookup`, and a file for each further body.
