# A verifier was written from the receipt's specification alone, to test that specification

**Topic.** Gateways and clients.

**Finding.** [docs/receipt.md](../../docs/receipt.md) is enough to write a correct verifier. The Python one was deleted and written
again from that page and the test vectors, with no Rust read.

**Status.** In force. The page now fills every gap that is listed below.

**Key numbers.** The new verifier gave the stated verdict on all 16 manifests and 123 receipts at its first run. The page left
nine questions open, and disagreed with the code in one place.

## The problem

The first Python verifier was written with knowledge of the Rust one. It could not show that
`docs/receipt.md` is enough, since whatever the page left out could be filled in from memory.

So its four modules were deleted unread, and written again from the page and `vectors/receipts.json`,
with no Rust read. All that was known of the old modules was their docstrings, imports, top-level signatures and public
members, and their callers and tests. That is why the files, the public API and the libraries are the same.

## What it showed

The new verifier gave the stated verdict on all 16 manifests and 123 receipts at its first run. Nothing
was wrong or missing in the bytes, the hashes or the order of the steps. The page's claim that no bit
can be changed held for all 307,640 bits of 41 valid receipts, which is all but the longest.

What the page lacked was nearly all in the manifest. Where the vectors did not say either, the guess
was compared afterwards with what `tallyport verify` does with an edited manifest.

| The page did not say | Settled by | Now |
|---|---|---|
| Whether a key may be off the curve | A vector | It may, and nothing is valid under it. |
| Whether `network_id` is hashed as bytes or as text | The vectors | As bytes. |
| Whether hexadecimal may be upper case | The binary | It may. |
| Whether `true`, `1.0` or `"1"` is a number, or a field has a default | The binary | No. |
| Whether a `u64` may pass TOML's usual limit of 2⁶³ − 1 | The binary | It may. |
| Whether a verifier must refuse all that Tallyport does | A choice | It need not. The list lacked opening balances that overflow. |
| Which shards an account change needs, having no legs | The vectors | The submitter's. |
| What bounds the ancestors | Reading the steps | Only the file's length. |
| What a vector's `proves` holds | The vectors and their test | A table. |

**In one place the page and Tallyport disagreed.** Replicas' ids were to be exactly `"0-0"` and so
on, but Tallyport also reads `"00-1"`, `"0-01"` and `"+0-1"`. It reads a byte order mark and TOML 1.1's
escapes too, which Python's parser refuses. None of this is hashed, so it can make one verifier refuse
a manifest that the other reads, but never make them trust different keys. The page now says so, and
the Python verifier stays strict.
