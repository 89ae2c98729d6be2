# W72: a generated client threw at member numbers of over ten digits

**Status.** Fixed.

**Found** by an independent test, by a language model.

**How it showed.** Account `1:98765432101` reserved money. The payee's generated Python client threw at every page of notices. Its acceptance paid, and then threw the same error as a call that had sent nothing.

**Cause.** The OpenAPI pattern of an account still had format 1's ten digits.

**Fix.** It allows twenty.

**Test.** `test_the_document_allows_the_greatest_member_number`.

**Cost.** Clients that check patterns must be generated again.
