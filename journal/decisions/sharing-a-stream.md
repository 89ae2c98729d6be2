# The second half of a stream is reserved for cooperatives that use little of it

**Decision.** Any cooperative may fill the first half of the queue of messages from one shard to another, its *stream*. The
second half is only for cooperatives that have less than an eighth of the stream. So one cooperative's flood cannot get its
neighbours' transfers aborted.

**Status.** Superseded by [windows and turns](a-window-of-one-second.md). The code is in `02298fda`. Credits on [standing votes](standing-votes.md#what-went-wrong) now count in a cooperative's share too. The
last paragraph is about notices, which were removed. Each cooperative now also has a [reserve](../bugs/s14-cartels.md), against several that collude.

**Key numbers.** A stream of a 40-shard network holds 16,384 legs, which one cooperative's payrolls filled within one block. The
rule protects against one or two flooders, and not against several that collude.

**Words.** *Standing vote*: a shard's yes vote, given in advance, on credits to its open accounts. *Notice*: an unsigned hint
that let a credited shard vote before it was asked, since removed. *Early vote*: a vote on an unsigned hint, ahead of the
prepare, since removed. *Lane*: one cooperative's queue in the mempool.

## The problem

Lanes share a block fairly, but a stream was first come, first served. With the streams of a
40-shard network, which hold a weight of 16,384, a cooperative that sent payrolls of 1,000 legs
filled one within a block, and its neighbour's transfers to that shard ended in `shard_unavailable`.
`attack_22_a_cooperative_floods_a_stream_with_payrolls` failed in its first run.

## Options

1. **Leaders hold a heavy cooperative's requests back.** Nothing aborts, but a lying leader need not
   comply, and one block may weigh 32,768.
2. **A fixed share for each cooperative.** With ten cooperatives on a shard that is a weight of 1,638, less than one payroll
   counts for, and most of the stream would always be idle.
3. **Share only under pressure.** Anyone may use the first half. The second is only for a cooperative
   whose undecided prepares there weigh less than an eighth of the stream.

The third was chosen. It is a rule of the ledger, so it binds every leader. It needs no new state: shares are
counted from the undecided transfers, and only in a block in which a request meets a stream that is
half full.

## What is left

The rule protects against one flooder, or two. Several that act together can still fill a stream, and the
others' transfers to that shard then abort at once.

We left that weakness. A last eighth of the stream could be kept for small shares, divided among the
shard's cooperatives, but that would guarantee nothing. A share counts undecided prepares, while a stream
also holds those that a third shard has refused already, and the votes on what the other shard's
cooperatives send. Colluders can fill the eighth with either. A true guarantee needs every message in
a stream charged to a cooperative, which is new state and a step for each transfer. The harm is an
abort that can be retried, never a wait or a loss, and the flooders have signed every request.

Junk notices can likewise keep an open account from closing. The early votes that they draw must
bind, or a counted vote could be taken back. Only refusing further notices on the account would let
it close, and a freeze is exactly that.
