# What verifiers read does not change

**Topic.** Format 2.

**Decision.** [Format 2](format-2.md#the-header) keeps the header's 250 bytes, the vote, the decision and the receipt's file. It freezes the fields that a verifier names, and gives the
rest to the format. A request is encoded as version 1 whenever that can express it.

**Status.** In force.

**Key numbers.** A smaller header would save 83 of about 900 bytes in each of a receipt's proofs, and would stop every verifier of format 1 at the upgrade. These are counted.

## The problem

Receipts last ten years, and banks run verifiers of their own. The header has the pacemaker's fields in it, which will change. And a key that paid under format 1 must find that payment,
though a request's version is in its digest.

## The header

| Option | Bytes | Old verifiers | Code |
|---|--:|---|---|
| A new header of 151 bytes, with the rest behind a digest, and the views in the certificate | 167 | Fail at the upgrade, so every bank must update on that night | Two kinds of header in one receipt, since a transfer in flight has one proof of each format. Even one chain of ancestors can have both |
| **The same layout, in which unnamed bytes belong to the format** | 250 | Work until a shard of the payment changes a key, or it involves a new cooperative or feature | One header |

The plan was the first. Its purpose was that the pacemaker can change without a receipt changing, and that already holds: a verifier only hashes what it does not name. Its bytes would have
mattered in slices, but followers [no longer get those headers](proofs-for-one-reader.md).

The old `epoch` field is the trap. Old verifiers demand 0 there. The engine also signs it into every vote, and a vote to nullify has no header to take it from, so each
amendment would have had to restart consensus on every shard. So that field stays 0, and the epoch takes the place of the allowances' `behind`.

## The request

| Option | Against |
|---|---|
| Version 2 for all, and a repeat tries both digests | Every lookup, co-signature and payroll's claim has two cases for ever. A half-signed transfer loses its signatures |
| Version 1 for keys dated before the upgrade | Shards upgrade at different moments, and a wiped gateway must learn the date |
| **The oldest version that can express it** | The encoder has two cases. Nothing else knows |

"Nothing else knows" was wrong. Four digests outside requests hash an account or a transfer: of the opening balances, which is in the network id, of a payroll's plan and its payments, and a body's fingerprint.
Wider numbers would have changed all four silently. So `Transfer` and `Action` have no encoding of their own, and those digests go through `Lasting`.

## A wrong guess

We first designed the mixed receipt, with tagged headers and a new certificate. Only then did we ask what a bank would have to do on the night of the upgrade.
