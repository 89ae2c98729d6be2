# Nothing outlives a resume

**Topic.** Gateways and clients.

**Status.** In force.

## The problem

A resume undoes a shard's last blocks. Each cache had to notice that by itself, in four ways: a count in the dispatcher, a polled digest in the cache of entries, an epoch in the webhook, and a list in the client's core.
Statements, notices, open feeds and a webhook's repeats had none ([W51](../bugs/w51-statements-kept-undone-entries.md), [W52](../bugs/w52-notices-kept-undone-reservations.md), [W53](../bugs/w53-a-feed-skipped-entries.md), [W54](../bugs/w54-a-webhook-posted-an-undone-credit.md)).

## Memory

| Option | Verdict |
|---|---|
| Stamp each fact with its block, behind one accessor | Not built. Counts, bookmarks and "none up to here" have no block, and those were what went wrong |
| Restart the gateway's process | Not built. It serves other cooperatives, and callers are waiting in it for that very shard |
| **Make all of it anew** | [`Remembered`](../../crates/client/src/resumes.rs) has one accessor, which does that. What is inside needs no code for resumes |

Work that is under way holds facts too, so `unless_resumed` ends it: every `GET`, a feed's next batch, a CSV file, the follower, and a webhook's delivery.
Any shard's resume counts, since a receipt rests on several. The cache on disk survives another shard's, because it names its owner.

The client's core is the exception. A command with an old manifest hears of a resume only after it has sent its request, so a new core would end that call as unknown.
Its one function for resumes now names every field, so a new field does not compile until somebody has thought of it. Going through them showed three that the list had missed:
the proofs that waiting calls had gathered, the heads of streams, and the least height of open reads.

## Cursors

| Option | Verdict |
|---|---|
| A second parameter, with the count of resumes | Not built. A caller without it could not page at all after a resume, and a unique column or `NtryRef` would drop new entries |
| **Add 10¹³ for each resume** | It stays one growing integer. A caller that only hands cursors back needs no change, unless its entry was undone |

The price is a gap at each resume, even one that undid nothing, since nobody can know that. The Python client of 0.2.0 checks for gaps, so its feed raises there.
A cursor that comes with no entry, such as `next`, costs a read of its entry once the shard has resumed. An entry that has been pruned counts as kept.

`Tallyport-Seen` got no such stamp, since an entry's `height` is documented to do as well. A height that a resume may have undone is answered after a pulse, which covers all that is left.
So after a resume, a gateway with no file of its own can no longer tell such a height from one that old disks have lost.

## An independent test

A language model ran eight gateways through two resumes in a row. They kept running, were down through one or both, were new, or were 0.2.0's and upgraded before, during or after the first. All gave the same answers to 48 reads, and Python's feed and notices were told of both.
It found [W86](../bugs/w86-undone-named-real-credits.md) and [W88](../bugs/w88-a-pruned-entry-hid-the-undone.md). It also guessed that a liar's old count of entries could make kept ones look undone. The client refuses that count, since a resume retires the keys that signed it.
