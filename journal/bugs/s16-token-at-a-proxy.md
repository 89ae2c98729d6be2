# S16. The Python client gave its token to `HTTP_PROXY`

**Status.** Fixed.

**How it showed.** With `HTTP_PROXY` set, as on many company machines, a proxy on the loopback received the spending token in the clear, for a gateway at
`http://127.0.0.1`.

**Cause.** httpx trusts the environment by default.

| Option | Verdict |
|---|---|
| Use no proxy for the loopback | A gateway at `http://gateway.internal` leaks just the same. |
| Never read the environment | It breaks `https://` behind a company's proxy, which sees only a tunnel, and it drops `SSL_CERT_FILE`. |
| **Read the environment only for `https://`**, and take `proxy=` for the rest | Chosen. One rule, by what the proxy could read. |

**A wrong guess.** We expected `.netrc` and redirects to leak too. httpx 0.28 uses neither unasked, so their tests passed before the fix, and stay as guards.

**Test.** [`test_proxies.py`](../../clients/python/tests/test_proxies.py). Nine of its 13 cases failed before the fix.

## U3, found beside it

Arguments went unchecked to whatever used them first, so `reference=None` raised an `AttributeError`. One module now checks them all, before anything is sent.
Trying each method found worse than bad messages:

- Pairs that named an account twice went through `dict()`, and the last amount won.
- `receipt("…")`, with the id as text, called a true receipt invalid.
- `dated_key(None, …)` made the key of a payment named "None".

A whole number is not taken for a date, since `20270101`, seconds and milliseconds cannot be told apart. A `Decimal` is not taken for an amount, since its unit
cannot be known. [`test_arguments.py`](../../clients/python/tests/test_arguments.py) has the cases.

## An independent review

A language model that had not written the fix tried 44 more calls, with every proxy variable set. The proxy saw only a `CONNECT`, and never the token.
One call was a fault: the resolver takes a port modulo 65,536, so a mistyped `:84010` would send the token to port 18474. Such an address is now refused.

**Left.** The `NaT` of pandas raises its own `ValueError`, which does not name the argument.
