# W180. Exit code 2 came for a paid key, and after an amendment had passed

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A transfer that had paid exited 2 when it was run again with a name of 141 characters or with `--key` twice. So did `lookup` and `retry` of an undated key. `amend move` exited 2 with its first amendment in force.

**Cause.** Any error that reached `main` was exit code 2. Each path had to remember to turn its own errors into "unknown", and the checks before that point did not. `amend issue --key K --propose F` and a rekey whose new key could not be put in place had the same fault.

**Fix.** The default is reversed, in one file, `refusal.rs`. A call that names a request exits 3 unless its error is one of two proofs: a malformed body, or an id that belongs to another body. A call that has handed the network a motion or a rekey exits 3 whatever fails next, and says what it had submitted. Arguments that cannot be parsed have no structure to go by, so they are still searched for anything like a key.

**Test.** `refusals::no_slip_outside_the_body_refuses_a_key_that_has_paid` and `refusals::a_command_that_fails_after_its_change_has_passed_says_so` failed before. `bad_input::a_malformed_request_is_refused` demanded exit code 2 of `lookup 17`, which may be a paid undated key, so that line has gone.

**Cost.** More slips exit 3, which asks the caller to look at the message and try again.
