# Sharing a stream

Lanes share a block fairly, but a stream was first come, first served. With the streams of a
40-shard network, which hold a weight of 16,384, a cooperative that sent payrolls of 1,000 legs
filled one within a block, and its neighbour's transfers to that shard ended in `shard_unavailable`.
`attack_22_a_cooperative_floods_a_stream_with_payrolls` failed in its first run.

The options:

1. **Leaders hold a heavy cooperative's requests back.** Nothing aborts, but a lying leader need not
   comply, and one block may weigh 32,768.
2. **A fixed share for each cooperative.** With ten on a shard that is 1,638, less than one payroll
   counts for, and most of the stream would always be idle.
3. **Share only under pressure.** Anyone may use the first half. The second is only for a cooperative
   whose undecided prepares there weigh less than an eighth of the stream.

The third is a rule of the ledger, so it binds every leader. It needs no new state: shares are
counted from the undecided transfers, and only in a block in which a request meets a stream that is
half full.

It protects against one flooder, or two. Several that act together can still fill a stream, and the
others' transfers to that shard then abort at once.

That was left so. A last eighth of the stream could be kept for small shares, divided among the
shard's cooperatives, but it would promise nothing. A share counts undecided prepares, while a stream
also holds those that a third shard has refused already, and the votes on what the other shard's
cooperatives send. Colluders can fill the eighth with either. A true guarantee needs every message in
a stream charged to a cooperative, which is new state and a step for each transfer. The harm is an
abort that can be retried, never a wait or a loss, and the flooders have signed every request.

Junk notices can likewise keep an open account from closing. The early votes that they draw must
bind, or a counted vote could be taken back. Only refusing further notices on the account would let
it close, and a freeze is exactly that.
