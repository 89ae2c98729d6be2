# The journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses.
An entry says what was true when it was written. One that a later decision replaced says so at its top.

## Where it stands

- [Where the system stands at full size](runs/measurements.md)
- [On one machine, in turn with `1a76bef`](one-machine.md)
- [Separate machines](runs/separate-machines.md)
- [The old address of those runs](measurements.md)
- [The README leads with 400 gateways](what-the-figures-hid.md)
- [The lab calls real gateways](load-through-gateways.md)
- [Where the time goes, in the simulator](where-the-time-goes.md)
- [A thousand shards, on paper](a-thousand-shards.md)
- [The baseline](runs/baseline.md)
- [A fair PostgreSQL](a-fair-postgres.md)
- [What really limits Hyperscale](hyperscale.md)

## The commit

- [S-BAC, its flaws, and what closes them](s-bac.md)
- [Who decides, and in how many blocks](who-decides.md)
- [Standing votes beat a vote on each transfer](a-vote-on-each-transfer.md)
- [A co-payer's shard pledges before it is asked](pledges.md)
- [Standing votes: two blocks, and no hold](standing-votes.md)
- [Streams are hash chains, and a slice repeats all that is unacknowledged](streams-as-hash-chains.md)
- [Sharing a stream](sharing-a-stream.md)
- [Unfinalized blocks are drafts over a flat table](drafts-over-a-flat-table.md)
- [Entries are kept beside their block's decisions](entries-beside-decisions.md)

## A replica

- [The engine runs inside the replica's one future, on two fsyncs a block](the-engine-in-one-future.md)
- [Every decoding has a room in memory](a-room-for-every-decoding.md)
- [A shard is up if three leaders make new final blocks](a-shards-pulse.md)
- [One log, in stamped sectors](one-log.md)
- [A log that goes round](a-log-that-goes-round.md)
- [After a power cut](after-a-power-cut.md)
- [History needs no index per decision](history-index.md)
- [The ledger cuts and indexes the archive](a-catalog-in-the-ledger.md)
- [Seven replicas write each signed request, in fewer bytes](what-a-segment-costs.md)
- [The way back ships blocks, refuses on any trace, and names what it cannot know](the-way-back.md)
- [History is pruned by the time that later history shows](pruning-without-a-clock.md)
- [The S3 tests run Garage](a-real-s3-server.md)
- [A replica rejoins when its nonce is in a final block](rejoining-by-nonce.md)
- [A restarted replica waits a fixed time for its nonce](rejoining-among-liars.md)
- [No wait may grow beyond what the 10 s allow](waits-that-liars-cannot-grow.md)
- [A slow shard is not a dead one](a-slow-shard-is-not-gone.md)
- [Who keeps a block that others jump over](custody-before-a-jump.md)
- [The price of the archive, and the runs with colluders at full size](the-price-of-remembering.md)
- [A refill asks its peers what is safe to skip, and a lookup keeps its place](what-the-archive-still-got-wrong.md)
- [A stream is overdue by its oldest batch](streams-among-liars.md)
- [Block time may step back, and forgotten ids are spans of dates](dates-that-step-back.md)
- [Our own links, not the engine's p2p](links.md)
- [The links keep their own record layer, since TLS costs more](tls-for-links.md)
- [Catching equivocation](catching-equivocation.md)

## Speed

- [What a block costs, and what a pair of shards costs](cost-of-a-block.md)
- [What a block costs a replica](execution-cost.md)
- [Blocks keep their pace, and their fixed cost stays](the-fixed-cost.md)
- [How long to wait for a leader, and how fast to cut blocks](waiting-for-leaders.md)
- [A new leader for each block, or terms](leaders-in-terms.md)
- [Distant shards propose in step, and every vote goes to everyone](blocks-in-step.md)
- [A block mostly waited for a core](waiting-for-a-core.md)
- [One frame for each block, just in time](just-in-time.md)
- [One shard's ceiling](one-shards-ceiling.md)
- [Liars on a full machine](liars-on-a-full-machine.md)
- [A bench for poor leaders](a-bench-for-poor-leaders.md)
- [A machine that runs short](a-machine-that-runs-short.md)
- [Overload](overload.md)
- [A stumble is not a surge](a-stumble-is-not-a-surge.md)
- [A queue in the client](a-queue-in-the-client.md)
- [Allowances](allowances.md)
- [A flood at the door](a-flood-at-the-door.md)
- [Charging by the clock](charging-by-the-clock.md)
- [One scheduler shares a replica's time](one-scheduler.md)
- [The size of overload control](the-size-of-overload-control.md)

## Clients and operators

- [The client follows two replicas and sends to two](client-redundancy.md)
- [A gateway talks only to its home](only-home.md)
- [A client that falls behind](a-client-that-falls-behind.md)
- [A command that may die at any moment](a-command-that-may-die.md)
- [A payroll that can be run again](payroll-from-a-file.md)
- [A gateway has one thread, dozes between frames, and refuses what it has no CPU for](a-gateways-cpu.md)
- [What a gateway keeps, and what that costs](the-gateway.md)
- [The caller's key is the id, and a gateway is a cache](the-key-is-the-id.md)
- [A payroll finds its earlier runs in the ledger](a-payroll-without-a-record.md)
- [Ids that are bound to an era](ids-bound-to-an-era.md)
- [Repeats of old keys](repeats-of-old-keys.md)
- [One verdict in two languages](one-verdict-in-two-languages.md)
- [A verifier from the document](a-verifier-from-the-document.md)
- [The console believes no replica](the-console.md)
- [Deploying without a dealer](deploying-without-a-dealer.md)
- [Rehearsing four sites on one machine](runs/rehearsing-four-sites.md)
- [Statements follow certified links, and the gateway only caches them](statements-by-links.md)
- [No more money than a double can count](money-below-2-53.md)

## Testing

- [The checker rebuilds each account from heights, and searches for no order](checker.md)
- [The simulator](simulator.md)
- [A lost gateway is a drill inside an ordinary run](losing-gateways.md)
- [An adversary that aims](an-adversary-that-aims.md)
- [The workload generator keeps its own books](workload-amounts.md)
- [Bugs found in the first review of the ledger](ledger-bugs.md)
- [Bugs](bugs.md)
