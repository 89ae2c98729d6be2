# H15: a gateway that was killed in its first start could never start

**Status.** Fixed.

**How it showed.** After 7 of 200 kills within the 39 ms of a first start, every later start failed with "the gateway's store has failed".

**The cause.** The request store was made in its place, file by file. With its lock or its journal there and its version not yet written, the
library could neither open it nor make it again.

**The fix.** The store is made as `data/requests.new`, with its tables and its owner, and then renamed, under a lock on `data/`. A draft that is
left over is deleted. A store in its place is never deleted, since it has the requests that a 202 promised. The cache of entries was already deleted
whenever it failed to open.

**The test.** `gateway::crashes::a_gateway_that_is_killed_at_any_step…` kills a first start as each of its files appears.

**The cost.** A first start opens the store twice, and every start syncs two folders more.
