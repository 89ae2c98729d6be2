# T14: a lookup dropped a proof that came before the request

**Status.** Fixed.

**How it showed.** A lookup that was waiting when its id was decided got its receipt a retry or a dial late.

**The cause.** A followed replica announces a decision without the request, and the lookup asked for that only at its next retry, up to 1 s later. Until
then it did not know which other shards were involved, so it threw away their proofs, which the relay sends once.

**The fix.** A lookup keeps any shard's certified commit that equals home's, and asks for the request 40 ms after home's decision. Asking at once would
double every ordinary lookup, whose request comes just behind its decision.

**The tests.** Both of `early_proofs::`.

**The cost.** None was measured. A request that is over 40 ms behind its decision is asked for once more than it used to be.
