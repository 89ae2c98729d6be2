# H45. One replaced key kept a gateway of several from starting

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** One cooperative replaced its key elsewhere. Its provider's gateway went on for the others, but never started again.

**Cause.** A running gateway waits for the new key. A starting one stopped at the first key that was not listed.

**Fix.** It starts in the state that it would have had if it had kept running, and warns. It takes the new key up without a restart. A console, whose keys share their links, leaves that cooperative out.
A key that the cooperative has never had is still an error, and so is a gateway with only replaced keys.

Leaving the cooperative out of the gateway lost, by reasoning: its callers would get 401s for good tokens, and its open requests would wait for a restart.

**Tests.** `a_gateway_of_several_starts_after_one_of_them_has_replaced_its_key_elsewhere` and `a_cooperative_that_started_with_a_replaced_key_is_served_once_the_new_one_is_there` failed before. No test has the console's case.

**Cost.** None.

An independent test, by a language model, ran the gateway's script again, and started a console with a replaced key. Both started.
