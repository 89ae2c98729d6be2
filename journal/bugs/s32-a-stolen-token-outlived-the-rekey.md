# S32. The steps for a stolen key left the stolen token

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A gateway's folder was copied, with its key and its tokens. The cooperative did all that the manual said. Its gateway took the new key up, and the copied token paid 5,000.00.

**Cause.** Neither the manual nor the answer of `amend rekey` named the tokens.

**Fix.** The manual's first step is now to replace the tokens, and the command's answer says how. We did not make a rekey end the tokens. A planned change of key would then stop every caller, and the command cannot reach the gateways of other folders, which share the same tokens.

**Test.** `refusals::a_rekey_says_that_the_tokens_still_pay` failed before.

**Cost.** None.
