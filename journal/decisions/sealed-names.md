# Sealed names

**Topic.** Format 3

**Status.** In use, between cooperatives that have opted in.

**Decision.** A payment may carry one sealed box, with the names of its payer and its payee, for a key that the payee's cooperative has listed by an amendment. The box is no part of what a request asks for, so it never decides a payment.

## The problem

A bank that does not know who paid cannot screen a credit, and the names in a pacs.008 were dropped. But the manual promised that names are not stored, the archive lasts ten years, and seven operators of each shard can read all that it has.

## Where the names travel

| Option | Verdict |
|---|---|
| From gateway to gateway | No. Gateways have no links to each other and need no disk, and a name could be lost while its payment commits |
| In the reference, as text | No. It needs no new encoding, but every reader of a reference would have to cut it off, and one that forgot would show it |
| A fourth version of requests | No. An entry's line, a stream's message and a segment's record would each have needed a version too |
| A purpose's tag, 128, that stands for a payment and is followed by the box | Chosen. All four already end in a purpose, so one type encodes them all, and a transfer without names keeps every byte |

A box weighs one leg for each 128 bytes, in a request and in a stream. Without that, a block of credits with the longest names would be 26 MB, where a link's frame has 16 MiB. Two names of up to 56 bytes together make a box of 112.

## The key

| Option | Verdict |
|---|---|
| The cooperative's signing key | No. Only its own shard knows the present one after a rekey, and old names would need a stolen key to be kept |
| A key of its own, listed by an amendment | Chosen. It is an ordinary key, so `amend keygen` makes it and the directory vets it. Destroying it erases the names from every archive at once |

The box is HPKE's base mode, from the `hpke` crate. `crypto_box` and `dryoc` have libsodium's sealed box, which takes no associated data and so cannot be bound to its two accounts.
The cipher is AES-GCM, because that crate's ChaCha20 turns on features of `chacha20` that `rand` shares.

## Resends

Every gateway must make the same request of one key, and a box is random. It could be made deterministic, from a keyed hash of the body. But that does not survive an opt-in, a new key or an opt-out between two copies, and those had to work anyway.
So two requests are *alike* if they differ only in their boxes. Each place that asked whether a repeat has the same body now asks that, and an undated key's tag leaves the box out. The ledger is unchanged: it decides one of two alike requests, as it does of any two with one id.

For the same reason no fault depends on who has opted in. A first plan allowed 140 bytes for a name, and a longer one would have been paid before an opt-in and rejected after it. The limit is ISO 20022's 140 characters.
A payment to a cooperative that has not opted in is paid without names, and its answer shows that.

## What it costs

A transfer without names is 8 bytes larger in memory, and the same on the wire and on disk.
Executing blocks of such transfers takes 0.6% more instructions: 964.3 million at bad0ee54e, and 970.2 million at fe1803e4c. Those are callgrind's counts for `Branch::execute`, in release builds without LTO, of

    cold --shards 4 --replicas 0 --blocks 40 --members 2000

That counts no decoding and no gateway, and callgrind itself crashed with any replica's thread. Timed runs on a busy machine differed twofold among themselves, and so showed nothing. The cost of a payment with names was not measured.

## Left out

- The payer's cooperative cannot read its own boxes. A second box would double their size, for names that it has already.
- A reservation, a return and a payroll have no names.
- A cooperative cannot make names a condition of being paid. It can return a credit that has none.
- The simulator's workloads and the outside check send no names.
