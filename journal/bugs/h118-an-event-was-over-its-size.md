# H118: another cooperative's names made an event too large, and stopped a webhook

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A payment of one cent had names and a reference of control characters. Its event had 3,010 bytes, a receiver with the documented limit of 2 kB answered 413, and no later credit was delivered.

**Cause.** JSON takes six bytes for such a character, and names are limited in characters.

**Fix.** An event that would have over 2,000 bytes has `names_sealed` in place of its names. Statements and the feed still show them. Stating a larger size would have left every existing receiver open to this.

**Cost.** An event with names is written twice.

**Test.** `clients/python/tests/test_event_size.py`.
