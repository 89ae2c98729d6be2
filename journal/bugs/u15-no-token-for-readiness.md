# U15: generated clients could not ask a gateway of several whether it is ready

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** The Python, Java and TypeScript clients each had a token, and got 401 for `/readyz` and `/metrics`.

**Cause.** The OpenAPI document gave those routes no security scheme, so the clients sent no token. A gateway of several needs one.

**Fix.** The document offers the token for both, and still allows none. It is the same at both kinds of gateway, so a cooperative can move without generating again.

**Test.** `a_token_acts_for_its_own_cooperative_and_sees_nothing_of_another` has a new assertion, which failed before. The script is `clients/generated-client-is-refused-readiness.sh`.

**Cost.** None.

An independent test, by a language model, only read the change, and found nothing.
