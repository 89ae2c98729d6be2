# W12: `statement` said "Certified complete" and left payments out

**Status.** Fixed.

**How it showed.** One replica was cut off from its peers and still reached clients. Twenty seconds after a period had ended, 3 of 30 statements
from new folders listed nothing, and exited 0.

**The cause.** The latest entry was any one replica's, as of any block that the folder had not already passed.

**The fix.** The command takes the shard's pulse first, after which no read accepts a block from before the call. Without a pulse in `--timeout` it
still lists what it can prove, names the block, says that this may not be all, and exits 3. A gateway could do the same to a period, so with
`before_ms` its CSV file and its last page take a pulse too.

**The tests.** `statements::a_statement_is_not_called_complete…` and `gateway::entries::no_period_is_called_whole…`.

**The cost.** Those statements wait for three blocks. While a shard is halted the command takes its whole timeout, and the gateway answers a period with a 503.

**What the first fix missed.** A CSV file without `before_ms` took no pulse, and unlike a page it does not name its block. Every file now waits for
one, and so is a 503 while the shard is halted. The test is `gateway::entries::no_file_is_served…`.

## A statement that left out pruned entries

A statement by date passed over what was pruned if the oldest kept entry was dated before its period. But block time may have stepped back before that entry, and
the pruned ones can then be in the period. The statement had only half of its entries, and said that it was whole: `statements::so_is_one_whose_dates_came_twice…`.
After such a step, a statement now passes over them only if its period begins within the retention. Any other fails as too old, with the cursor from which it works.
