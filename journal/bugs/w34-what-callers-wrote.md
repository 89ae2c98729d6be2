# W34 to W36, S15 and H28. Five faults where a gateway meets other programs

**Status.** Fixed. The tests are in `gateway/strictness.rs` and `gateway/outsiders.rs`, among the end-to-end tests. Each failed before its fix.

## W34. A key in quotes got a final "no"

The IETF's draft writes the header as a string of RFC 8941. The parser of keys now takes the quotes off, so the door, the routes and the commands agree. No key could begin with a quote, so no id changes.
Stripping one pair would not do: `"T/a\"b"` and `T/a"b` would be two keys, and pay twice. Quotes that are malformed are no final answer, since the key within may have paid.

## W35. Unknown parameters were passed over

Each handler refused unknown parameters only if it happened to read any. So a balance with `?before_ms=` was today's.

| Option | Verdict |
|---|---|
| An empty extractor on each such handler | The next route forgets it. |
| **One check before every handler, from the OpenAPI document** | A parameter cannot be taken without being documented, and the handlers' own checks went. |

Fields are still refused by each body's type, and the test adds a field to every object of every route's body. A `POST` without a body may send `{}` or `null`, as many libraries must. A body on a route that needs no token is
refused unread, since a stranger must not be waited for. The console has no such document, and none of its routes takes a parameter.

## W36. The statement of no account was "certified complete"

An empty statement now also reads the account, after the pulse, so that one which has just been opened is not denied. A page that has entries costs nothing more. The search for an account's entries reads the account
too, but skips that when the period has no entries at all, which is why the check is not there.

## S15. A reference ran as a formula

Only the first character was guarded. A spreadsheet that splits at `;` or at a tab begins cells inside the reference, and LibreOffice drops a leading NUL.

| Option | Verdict |
|---|---|
| Quote every cell | Quotes count only at the start of a cell, which depends on the separator. |
| Replace control characters and separators | It loses text. |
| Percent-encode | Reversible, but `-10% discount` becomes unreadable. |
| **`'` before each sign that follows no letter or digit, and doubled where it could be mistaken** | It needs no list of separators, and one expression undoes it. |

That rule alone made `Rent '- May` of a very common reference, so a dash between two words is spared. Every text of up to six characters from a hostile alphabet is checked to come back. The
test splits the file as spreadsheets do. A spreadsheet may still show a reference such as `00123` as a number. The statement is the only CSV file that is written with users' text.

## H28. The feed stalled behind nginx

nginx buffers an answer until it has a few kilobytes. Every answer of unknown length now has `X-Accel-Buffering: no`, so a later stream needs no thought. A CSV file has a length, and gains by being buffered.

## An independent review

A language model that had not written the fixes tried them again.

| Tried | Result |
|---|---|
| Two `Idempotency-Key` headers, of which the second had paid | It paid again, under the first. Two that differ are now a 400. |
| A `GET` with an empty chunked body, or with `{}` | A 400, though 0.1.0 answered it rightly. A route that needs a token now reads such a body, and lets it pass. |
| 109 references in LibreOffice 7.4, split at `,`, `;`, tab, space, `\|`, `:` and four at once, in Latin-1, and with spaces trimmed | No formula, and every reference came back. The same references unguarded gave 2 to 18 formulas in each setting. |
| The same, split at `'` | 101 formulas. No prefix can guard against being the separator, so the manual now says so. |
| A key in quotes in upper case, with parameters, with doubled quotes, or as a list | The same key, or a 400 that is no outcome. |
| A UUID in braces, in single quotes or after `urn:uuid:` | `idempotency_key_undated`, as documented. That is left: no standard for the header spells a key so. |
| Parameters that are repeated, in upper case, without a value, or another route's | 400. |
| Statements of no account, with periods and cursors, from the gateway and the command | Not found. |
