# U19. The commands of ISO 20022 could not reach a gateway over HTTPS

**Status.** Fixed.

**Found by** an independent test, by a language model. `iso20022 statement` failed with `certificate not valid for name "0.0.0.0"`, while `curl` reached the gateway by its name. See [the script](../scripts/operator/iso-command-cannot-reach-https.sh).

**Cause.** The commands call the address at which the gateway listens, and a certificate rarely has that.

**Fix.** `--url` gives another. It takes only `https://`, since the call has a token.

**Test.** `access::a_certificate_is_renewed_in_place_and_the_command_can_call_by_its_name`.

An independent test, by a language model, only read the fix, and found nothing.
