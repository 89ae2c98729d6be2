# The command saves a signed request before it sends it

**Topic.** Commands and operations.

**Decision.** `tallyport transfer` writes the signed request to disk before sending it, so that a command which dies can be
looked up or retried without paying twice. Exit code 2 always means that nothing was sent.

**Status.** In force, but for [how a repeat is made safe](the-key-is-the-id.md). The saved request, the two commands and the exit codes stand. An id alone now gets a receipt from
[the archive](a-catalog-in-the-ledger.md), and [an idempotency key](the-key-is-the-id.md) makes a repeat safe.

**Key numbers.** Saving costs two fsyncs a call, and the latest 10,000 requests are kept. Nothing here was measured.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit.

## The problem

A `tallyport transfer` can time out, be interrupted or be killed after its request has left. Whoever
then runs it again makes a new id, and pays twice. This is reasoned from the promises; nothing here
was measured.

## Choices

**The signed request is on disk before it is sent**, in `DIR/client/sent/`. Printing only the id was
the alternative. An id is enough to ask home for its decision, but not to send the request again if
no replica ever got it, and not to build a receipt: a decision names only the body's digest, and
only the body says which other shards must certify a commit. The price is two fsyncs a call, and a
folder capped at the latest 10,000 requests.

**`lookup` and `retry` are separate commands.** Sending again is always safe, but it can make a
payment happen that otherwise would not have. Someone who only wants to know must not cause that.

**Exit code 2 means that nothing was sent.** So everything that can be checked, the receipt's path
included, is checked first. If the receipt or the heights cannot be written afterwards, that is a
warning and the exit code still tells the outcome, because a script that took a commit for a failure
would pay again.

**Replicas die with `dev`.** Each replica watches a pipe whose other end only `dev` holds. Linux's
parent-death signal was the alternative, but it fires when the *thread* that started the child ends,
and replicas are restarted from whichever thread injects a fault. A paused replica cannot watch
anything. Each replica is therefore also in a process group of its own, which the kernel hangs up on when it is
orphaned.
