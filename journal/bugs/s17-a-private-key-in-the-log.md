# S17: a TLS private key was written into the log

**Status.** Fixed.

**Found by** an independent test, by a language model.

**How it showed.** A key's file had lost its line ends. The gateway and the console refused it, with an error that had the whole key as decimal bytes.

**Cause.** The PEM parser's error has the line that it could not read, and we printed that error.

**Fix.** We read every parser that a secret can reach.

| Input | What we found | Now |
|---|---|---|
| A TLS key or chain | The bug | Fixed words |
| `webhook set --ca` | A private key in that file was copied to `webhook.toml` | Only certificates are copied |
| `webhook.toml` | A value of the wrong type was quoted | Only the line's number |
| A key's file, given in place of a manifest or a deployment's file | The TOML parser quoted the line, which is the key | `parse_toml` gives the line's number and the message |
| A store's URL or `endpoint`, with `USER:PASSWORD@` | Every failure named it whole | It is refused, and named without them |
| A bucket's `.toml`, a proposal, `webhook.secret`, tokens, a webhook's URL | Nothing of a secret is quoted | Unchanged |
| A file with a key in hexadecimal | At most one character that is no digit is quoted | Unchanged |
| `replica.toml` | A line that an operator had added, such as a store's secret key, was quoted | `parse_toml` |

**Tests.** `crates/cli/tests/end_to_end/secrets.rs`.

**Cost.** An error in a manifest no longer shows its line's text.

An independent test, by a language model, read the change and ran the first case again. It found nothing.
