# U10. The package lacked a dependency that S3 needs

**Status.** Fixed.

**Found by** an independent test, by a language model. Without CA certificates, a replica with an S3 store ended with only "builder error".

**Cause.** The HTTP library wants them even for plain HTTP, and the package did not depend on them.

**Fix.** It does now, and the guide names the need. The library's message is as it was.

**Test.** `package::`.
