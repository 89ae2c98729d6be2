# T5: a read at a second gateway got a 503 after 5 s, with no fault

**Status.** Fixed.

**How it showed.** Of 19 simultaneous reads whose `Tallyport-Seen` was two blocks ahead, 8 were answered. A read token that sent a height
which was too high, 100 times a second, made `/readyz` say that the shard decides nothing.

**The cause.** Each such read took a pulse of its own. A replica keeps eight of a client's questions and drops the oldest in silence, so the
reads displaced each other's, and those of `/readyz` and of the timekeeper.

**The fix.** All callers of one client share their pulses, in `client/src/pulse/sharing.rs`. A caller joins only a taking whose questions have
not been sent. While one is under way the next begins a second after it at the earliest, so at most five more begin within its 5 s.

**The tests.** `second_opinions::many_reads…` and `pulse::a_crowd_of_callers…`.

**The cost.** A pulse may begin up to a second late, while another is under way.
