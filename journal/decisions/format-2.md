# Format 2: one change for lapses, epochs, sparse accounts and richer payments

**Topic.** Format 2.

**Decision.** This is the specification of format 2. Whatever it does not name is as in format 1, which
[docs/protocol.md](../../docs/protocol.md) and [docs/receipt.md](../../docs/receipt.md) describe. It uses the latter's notation.

**Status.** In force. Adding a shard and moving a cooperative are not built. In force, and [modelled](../../crates/protocol/tests/models/main.rs) where a race decides. A part's text moves into those two documents when it is built.
Not built, and not planned: notices of changes to accounts, `seal`, and the amendments that add shards or move cooperatives.

**Key numbers.** A follower's evidence for one slice falls from 1,124–1,238 bytes to 81–97. A receipt keeps its layout, so a verifier of format 1
accepts an ordinary payment until one of its shards changes a key. These are counted, not measured.

**Words.** *Frame*: requests of one cooperative under one signature and one deadline, which makes each an *attempt*. *Epoch*: how many amendments
a shard has executed. *Term*: a run of a shard's views under one set of keys and one format. *Resident*: a cooperative's state on its shard.

| Part | Why it is so |
|---|---|
| [The header](#the-header), [requests](#requests) | [What verifiers read does not change](a-receipt-keeps-its-layout.md) |
| [Frames and lapses](#frames-and-lapses) | [A quorum signs a lapse](a-quorum-signs-a-lapse.md) |
| [Slices](#slices), [groups](#groups) | [Fewer bytes for each transfer](proofs-for-one-reader.md) |
| [Accounts](#accounts) | [Rows under an index](sparse-accounts.md) |
| [Terms](#terms), [the upgrade](#the-upgrade) | [One boundary for seats, resumes and formats](a-term-ends-at-one-block.md) |
| [Amendments](#amendments) | [Giving a proposal up](giving-up-a-proposal.md) |
| [Entries](#entries-and-notices), [returns](#returns), [reservations](#reservations), [money](#issuing-and-redeeming) | [What the ledger must enforce](what-a-payment-needs-of-the-ledger.md) |

## The header

It keeps its 250 bytes. The fields in the left column are frozen for all formats. The others belong to the format, and a verifier only hashes them.

```text
Header = shard: u16, zero: u32, height: u64, view: u64,
         parent_view: u64, time_ms: u64,                    absent: u8, beat_ms: u16, decided: u64,
         format: u8, epoch: u32,                            spare: [4],
         parent: Digest,                                    inputs: Digest, residents: Digest,
         books: Digest, decisions: Digest,                  streams: Digest

books  = H("tallyport books 2", entries: Digest, rest: Digest)
rest   = H("tallyport rest", clock_ms: u64, elapsed_ms: u64, amendment: Digest, fence: Option<Fence>, frames: Digest, catalog: Digest, working: Digest)
```

- `format` is 128 plus the format's number. Format 1 has a percentage there, so a value below 128 means format 1 and epoch 0.
- `zero` was format 1's epoch. It stays 0, in votes too. `Vote`, `Certificate`, `Decision` and the receipt's file are unchanged. Reasons are only appended.
  So a vote's keys go by its view's [term](#terms), and a certificate's by its header's epoch.
- `epoch` counts the amendments of **earlier** blocks, which are numbered from 1. That epoch's directory has the keys that sign the header. `amendment` is the digest of the latest of them, or the network id.
- `clock_ms` is the ledger's witnessed time, and `elapsed_ms` the sum of the date's forward steps, both as in format 1's timers. A replica's answer to a ping has its latest certified header with what is under `books`, which shows them.
- Each segment's summary in the catalog has [a hash chain over its blocks](../../docs/archive.md#how-it-works), which is [built](one-history-in-two-formats.md). So a recent header commits to every
  earlier decision of format 2. A receipt that retired keys have forged is refuted by that header, the catalog's indexes down to the segment with the receipt's `decided`, and that segment's chain.
  Format 1's summaries have no such chain, so a `seal` amendment records one over each shard's whole archive of format 1. Until then only the archive's copy speaks against a forgery in that format.

**Verifying a receipt** changes in four steps, of which the first three hold for every proof. All but the third are [built](../../docs/receipt.md#verifying).

1. Along each chain of headers the epoch never falls.
2. A certificate goes by the epoch of the header that it signs.
3. That header is void if its shard was resumed by a later amendment, from an earlier view than the header's.
4. The request and its shards go by the least epoch among the proofs' **blocks**. That is home's, since no shard takes a delivery from a later epoch than its own.

## Requests

Built: see [docs/receipt.md](../../docs/receipt.md#the-file).

## Frames and lapses

Built: [the protocol](../../docs/protocol.md#signed-batches-and-deadlines) has frames and the rules, and [receipts](../../docs/receipt.md#proofs-of-expiry) the proof. [What changed in building it](a-queue-for-each-cooperative.md#where-the-specification-changed). These parts are left:

- Once an amendment can change a replica's key, a certificate of absence needs an epoch. It can be a lapse with `until_ms` of 2⁶⁴ − 1, which a replica signs only for ids that can never start. One of format 1 goes by the keys of genesis.

## Slices

Built: see [what changed on the way](what-crossing-costs.md).

A `Delivery` gains `epoch`, that of the header which proves it. A block is invalid if that is later than its own, or if the source's keys or format have changed since. The source then proves the same batches anew.

A replica that votes to finalize tags, for each shard that has something waiting, the stream's head itself:

```text
head = H("tallyport head", signing_id, format: u32, epoch: u32, source: u16, view: u64, time_ms: u64, absent: u8, beat_ms: u16,
         receiver: u16, sent: u64, link: Digest, received: u64)
```

Five true tags are five votes to finalize that view's block, and three of them say truly what its head is. So **a follower gets only** the chain's `link` before the slice, the digests of any later
batches, the source's time, absentees and beat, and its own five to seven tags. It asks the leader for the header, path and certificate if those tags fail, and the leader then sends them to it unasked for an hour.

`Prepare` and `Credit` gain `payer: Option<Account>`, `end_to_end` and `purpose`, and `Draw` has the request with its co-signatures.

## Groups

Built: see [the protocol](../../docs/protocol.md#groups), and [what changed on the way](hashing-in-groups.md).

## Accounts

Built, with an index beside the pages: see [docs/protocol.md](../../docs/protocol.md#accounts). `Resident` gains these fields with their features.

```text
key_number: u32, key: Key
```

## Entries and notices

`Line` and `CreditProof` are built: see [proofs of credit](../../docs/receipt.md#proofs-of-credit). So are [the notices of reservations](../../docs/protocol.md#reservations). A notice of a change to an account is not.

**Positions** need nothing of the ledger, and are [built](the-end-of-the-day.md).

## Returns

Built: see [the protocol](../../docs/protocol.md#accounts), and [what changed in building it](evidence-beside-a-return.md).

## Reservations

Built: see [the protocol](../../docs/protocol.md#reservations), and [what building it changed](a-notice-is-an-entry.md).

## Issuing and redeeming

Built: see [the protocol](../../docs/protocol.md#accounts), and [how the agent consents](what-a-payment-needs-of-the-ledger.md#issuing-and-redeeming).

## Amendments

Amendments, fences and the charter are built: see [the protocol](../../docs/protocol.md#amendments) and [the receipt](../../docs/receipt.md#epochs). These parts are not:

```text
Change     = … | 17 add_shard: 7 replicas | 18 move: cooperative, to | 19 settle_move: cooperative, on | 20 seal: shard, digest
```

- **A cooperative replaces its own key** with a rekey, which is [built](a-rekey-proves-itself.md) as a kind of step.
- While a move is open, a verifier lets either shard speak for the cooperative. The source's stream messages switch the routing, or end the move. `settle_move` records which it was.
  The cooperative's whole `Resident` moves, with its ids and marks, and a reservation's deadline moves as the time that is left.
  A new shard's genesis has no residents, the epoch of its amendment, and that amendment's digest as its parent. **The move's messages are not specified yet.** They only append to `Message`, and no verifier reads them.

## Terms

[Built](../../docs/protocol.md#terms) for changes of seat. A block whose amendment changes the format is a last block too. The next term's first view is `(n + 1) × 2³⁶`, where `n` is the amendment's number.

A resume begins a term at the block that the council names. It is [built](a-resume-is-an-amendment.md), with halts and fences that leave a shard out.

When the format changes, each shard converts its state after the last block. It encodes its unacknowledged batches anew, under the same numbers, and starts their chain again. So no shard reads another format's wire. [That is built](switching-a-format-on.md).

## The upgrade

Built: see [docs/protocol.md](../../docs/protocol.md#the-upgrade-from-format-1), and [what building it changed](a-term-ends-at-one-block.md#what-building-the-upgrade-changed).

Until the first amendment states limits, a cooperative may have what it had, plus an equal part of the room that its shard had left. What was in flight arrives with no `payer`. History and receipts stay as they are.

## What a second reading found

The first text passed its models, and an independent review, by a language model, then found 16 faults in it, by reasoning. All are mended above, and only the first below is in a model. They show where the models are blind.

| Fault of the first text | Why no model saw it |
|---|---|
| A shard that a hidden amendment adds could open every other shard's fence | The set of shards was fixed |
| Receipts that a resume had undone still verified, since the vouchers had gone from the signing id | No model has a verifier |
| A resumed shard's first block needed the lost keys. A stuck round needed a `halt` under its own number | No model begins a term by a resume |
| A co-payer that moves could be drawn on twice, and a certificate of absence named no home | No model has a move |
| An upgraded replica could not rejoin without fetching format 1's blocks | The model lets everyone vote |
| After a stall, attempts started with their votes already late | The model has no deadline for votes |
| An offline key had to sign a frame that lasts 10 s. Limits were in the state, where no directory could check them. A snapshot could reach 6.5 GiB | These are not races |

Resumes now have [a model](a-resume-is-an-amendment.md#the-model). **Moves need one of their own before they are built.**
