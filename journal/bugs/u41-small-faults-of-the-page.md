# U41. Five small faults of the console's page

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** The audit showed negative money in flight with no explanation. An abort showed only its code, and that of a cap named only the payee. The key `2027.05-rent` was split at its full stop. The Send button jumped.

**Cause.** The command had the explanations, and the console did not. Any number before a full stop was taken for a cooperative. The table of the busiest cooperatives, which comes and goes with the traffic, stood above the forms.

**Fix.** Both programs explain an abort with one function, in the client. With a cooperative in its own field, text is split only if a UUID follows. The audit's panel explains the sign, and the table is below the forms.

**Test.** `test_a_key_may_have_a_full_stop_and_an_abort_is_explained` failed before. No test has the audit's note or the table's place.

**Cost.** None.
