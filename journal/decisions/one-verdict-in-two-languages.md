# The Python verifier checks signatures by ZIP-215, as replicas do

**Topic.** Gateways and clients.

**Decision.** The Python client uses the bindings of `ed25519-zebra`, so that it accepts exactly the signatures that replicas
accept. Shared test vectors state each verdict, and hold both verifiers to it.

**Status.** In force.

**Key numbers.** Of 18 valid but unusual signatures, PyNaCl accepts 0, `cryptography` accepts 1, and `ed25519-zebra` accepts all
18.

## The problem

Replicas accept a signature by ZIP-215, so a lying replica can put one in a true certificate that
other Ed25519 libraries refuse. A Python verifier that refused it would deny a payment that was made.

## Options

Each option was put in place of the signature check, and run on the 18 valid vectors with an unusual `R` or key:

| Library | Accepts |
|---|---|
| PyNaCl 1.6.2 (libsodium) | 0 |
| cryptography 51.0.1 (OpenSSL) | 1 |
| py-ed25519-zebra-bindings 1.3.0 | 18 |

Making Tallyport's own verifier as strict was no way out: the certificate is final all the same, and
the client may never be offered another. Building the equation from libsodium's point operations would
have been cryptography of our own. So the client uses the bindings of `ed25519-zebra`, which implements
ZIP-215. They are less widely used than the other two, so the vectors pin their behaviour.

The bindings offer no test for a key of small order, which a manifest must not have. Under ZIP-215 those are
exactly the keys for which the neutral point and a zero scalar are a signature, so that is the test.

**The vectors state their verdicts,** and the step at which each forgery fails. A verdict computed by
the Rust verifier would only show that the two agree, and a forgery that failed for some other reason
would hide a missing check. They are minted with every replica's key, not taken from a ledger: honest
replicas certify no malformed request, and a change to the ledger's state would change every byte.
