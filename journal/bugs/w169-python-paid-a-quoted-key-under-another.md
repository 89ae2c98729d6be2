# W169: Python paid a key with quotes of its own under another key

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** With the key `"\"order-7\""`, Python paid and returned `Unknown`. A plain HTTP call with the same key and body paid again.

**Cause.** Python took one pair of quotes off and sent the rest, and the gateway took another pair off. The gateway wrote such a key out in the same way, in `Location` and in `idempotency_key`.

**Fix.** Whoever writes a key out quotes it if it begins with a quote. That alone would have paid again all that the earlier client had paid, as soon as an outbox repeated its `Unknown`.
So such a key is not sent while the key within its quotes has been used. The Rust client checks that for the gateway and the command, which answer a 400 that is no outcome. Python checks too, since its gateway may be older, and returns `Unknown`.

| Option | Against |
|---|---|
| Take all quotes off | What plain HTTP has paid under such a key pays again. |
| Refuse such keys everywhere | A caller that encodes its keys twice could pay nothing, and has done nothing wrong. |
| Give the attempt both once-keys | The inner key may be dated, and then has none. |

**Cost.** Such a key costs up to two pulses and two reads more. One who uses `x` and `"x"` for two payments within seven days is refused the second. An earlier Python client still sends the wrong key, and nothing can tell that from the right use of the inner one.

**Test.** `clients/python/tests/test_quoted_keys.py`.
