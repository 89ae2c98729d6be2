# Every entry of the journal

`scripts/journal-index` makes this page from the entries. [The journal's README](README.md) says where to start, and what each status means.

## Committing across shards

| Entry | Status |
|---|---|
| [Streams are hash chains, and a slice repeats all that is unacknowledged](streams-as-hash-chains.md) | In force, with two additions: a slice [has a window](overload.md#the-busiest-shard), and an overdue batch [is repeated on a timer](streams-among-liars.md) |
| [One shard decides, on numbered streams, which closes the replay attacks on S-BAC](s-bac.md) | In force |
| [The payer's shard decides, and early votes cut four blocks to three](who-decides.md) | In force, but for [early votes](a-vote-on-each-transfer.md) |
| [A stream is repeated to a random replica once its oldest batch is overdue](streams-among-liars.md) | In force |
| [Early votes are removed, because standing votes beat them](a-vote-on-each-transfer.md) | In force |
| [A co-payer's shard pledges before it is asked, and home answers every pledge](pledges.md) | In force |
| [A shard votes in advance on credits, so a cross-shard transfer takes two blocks](standing-votes.md) | In force |
| [A slow shard is waited for, and not taken for a dead one](a-slow-shard-is-not-gone.md) | In force, but for [its timeouts](a-view-ends-by-agreement.md) |
| [A shard with nothing to send acknowledges messages unasked](acknowledging-unasked.md) | In force |
| [A deadline passes only when three different leaders say so](deadlines-need-three-leaders.md) | In force |
| [A stream's window is a second of what its receiver has acknowledged, and its last place goes in turn](a-window-of-one-second.md) | In force, but for [borrowing](a-giant-at-a-distance.md) |
| [A window fades by the time since its last acknowledgement, however rare those are](one-merchants-margin.md) | In force |

## Format 2

| Entry | Status |
|---|---|
| [A network is its genesis and a directory for each epoch](a-directory-for-each-epoch.md) | In force |
| [An attempt lapses by the ledger's clock, and a quorum signs that it has](a-quorum-signs-a-lapse.md) | In force, but for [the signing](no-code-for-old-programs.md) |
| [What verifiers read does not change](a-receipt-keeps-its-layout.md) | In force |
| [A term ends at one block, for seats, resumes and formats alike](a-term-ends-at-one-block.md) | In force for [the upgrade](../docs/protocol.md#the-upgrade-from-format-1) |
| [Format 2: one change for lapses, epochs, sparse accounts and richer payments](format-2.md) | In force |
| [A council gives a proposal up by fencing every shard](giving-up-a-proposal.md) | In force, and [modelled](../crates/protocol/tests/models/council.rs) |
| [Each reader gets only the proof that it needs](proofs-for-one-reader.md) | In force |
| [Accounts lie in rows under an index, so they cost by their count](sparse-accounts.md) | In force |
| [The ledger enforces returns and reservations, and little else of a payment](what-a-payment-needs-of-the-ledger.md) | In force |
| [One history has blocks of two formats](one-history-in-two-formats.md) | In force |
| [A program follows only what a shard has executed, and is told before it needs to know](following-amendments.md) | In force, but for [who is told](faults-cost-cpu.md) |
| [Standing votes see through check digits](standing-votes-and-check-digits.md) | In force |
| [Decisions and entries are hashed in groups](hashing-in-groups.md) | In force |
| [A client sends at once, and slows down only by what it sees](a-client-sends-at-once.md) | In force |
| [Format 1's state machine is kept as a frozen copy](a-frozen-machine.md) | In force |
| [A block takes 50 ms to execute, and overload sheds what is too old](blocks-of-fifty-milliseconds.md) | In force |
| [A notice is an entry of a second series, and an expiry is the ledger's own request](a-notice-is-an-entry.md) | In force |
| [A return's evidence is unsigned, and a credit has no digest](evidence-beside-a-return.md) | In force |
| [A rekey proves itself, and travels like an amendment](a-rekey-proves-itself.md) | In force |
| [A nominee is a guest of its seat, and retired keys are taken to be stolen](replacing-a-replica.md) | In force |
| [A resume is an amendment with fresh keys](a-resume-is-an-amendment.md) | In force, and [modelled](../crates/protocol/tests/models/resumes.rs) |
| [Followers get only their own tags, and a home's clients share one relay](what-crossing-costs.md) | In force |
| [Blocks that are rare for want of CPU must be large](rare-blocks-must-be-large.md) | In force, but for [a least room that the quicker blocks assure](room-on-a-crowded-machine.md) |
| [Why the replicas' cost did not halve](why-the-cost-did-not-halve.md) | A record of what is left |
| [A client asks again for news that it has lost](lost-news.md) | In force |
| [In ISO 20022, a transaction's own time and id are its key](iso-20022.md) | In force for the key |
| [Each side dates a transfer by its own entry, and the auditor by its submitter's](the-end-of-the-day.md) | In force |

## Format 3

| Entry | Status |
|---|---|
| [A member signs one thing in each round, even to give it up without a shard](one-signature-a-round.md) | In force, and [modelled](../crates/protocol/tests/models/council.rs) |
| [Whatever cannot be undone goes by a clock that cannot leap](the-steady-clock.md) | In force |
| [The ledger keeps once-keys, so that no client has to imitate "insert if absent"](once-keys.md) | In force, with [a denser tree](cheap-once-keys.md) |
| [A successor network opens with its predecessor's once-keys](a-successor-inherits-once-keys.md) | In force |
| [ISO 20022 runs on once-keys, and the switch closes its register](iso-20022-on-once-keys.md) | In force |
| [Home admits an id a minute ahead, and nobody holds a request for its date](nobody-holds-a-request.md) | In force |
| [A period ends by a booked date, which is in each header and never falls](the-booked-date.md) | In force |
| [Format 3 extends format 2 in one state machine, and a genesis states its format](format-3-is-a-superset.md) | In force |
| [An idempotency key with no date is a once-key](undated-keys.md) | In force |
| [Adding a shard to a running network](adding-a-shard.md) | In use |
| [The pause before a cooperative moves](pausing-for-a-move.md) | In use |
| [Copying a cooperative, and finding its history afterwards](moving-a-cooperative.md) | In use |
| [Sealed names](sealed-names.md) | In use, between cooperatives that have opted in |

## The ledger

| Entry | Status |
|---|---|
| [A block that is not final is an overlay on a flat table of accounts](drafts-over-a-flat-table.md) | In force |
| [Execution uses flat tables and hashes in SIMD batches, since it mostly waits for memory](execution-cost.md) | In force |
| [Each cooperative's entries are numbered, and certified in one leaf for each block](entries-beside-decisions.md) | In force, but for [the hashing](hashing-in-groups.md) and [the cap on disk](a-catalog-in-the-ledger.md) |
| [Block time may step back, and forgotten ids are spans of dates](dates-that-step-back.md) | In force |
| [A network holds at most 2⁵³ − 1 minor units, so that JSON numbers are exact](money-below-2-53.md) | In force |
| [Once-keys stay in a persistent trie, which is packed, and walked for a whole block at once](cheap-once-keys.md) | In force |
| [The paying shard keeps a position, and the agent's orders are steps](caps-and-the-agents-orders.md) | In use, from format 3 on, since 1f2746397 |

## Consensus and the pacemaker

| Entry | Status |
|---|---|
| [A leader's vote is passed on only when peers disagree, which catches equivocation for free](catching-equivocation.md) | In force |
| [Our own pacemaker decides when a view ends, and slows blocks when CPU is short](waiting-for-leaders.md) | In force, but for [its timeouts](a-view-ends-by-agreement.md) |
| [The leader changes with every block, since stable leaders lengthen the tail](leaders-in-terms.md) | In force |
| [The block interval jumps when CPU runs short, and leaders agree on it by a median](a-machine-that-runs-short.md) | In force |
| [Between sites, all shards propose at the same moments, and every vote goes to everyone](blocks-in-step.md) | In force, but for [the length of the interval](early-proposals.md) |
| [A view ends by agreement, and its wait follows recent views](a-view-ends-by-agreement.md) | In force |
| [The two leaders that explain the most bad turns sit out a minute](a-bench-by-cover.md) | In force, but for [how a benched leader is skipped](skipping-takes-allies.md) |
| [Between sites a leader keeps its slot, and slots are a third shorter](early-proposals.md) | In force, but for [the interval](skipping-takes-allies.md), which lost on real machines |
| [A replica skips a benched leader only with allies, and a block between sites has 60 ms](skipping-takes-allies.md) | In force |

## What a block costs

| Entry | Status |
|---|---|
| [Blocks are made cheaper by collected votes, MACs and fewer wake-ups](cost-of-a-block.md) | In force, but for [votes between sites](blocks-in-step.md) |
| [A sender of false signatures is remembered, so that it cannot spoil every batch](liars-on-a-full-machine.md) | In force |
| [All seven replicas execute a block at once, to raise one shard's ceiling](one-shards-ceiling.md) | In force |
| [Shards on one machine take turns, since a block mostly waited for a core](waiting-for-a-core.md) | In force on one machine |
| [A thousand shards would be limited by connections, and not by CPU](a-thousand-shards.md) | A record of an estimate, from runs of the three-block commit |
| [A shard makes a block in every slot, and bears each block's fixed cost](the-fixed-cost.md) | In force, but for [quiet shards](blocks-on-demand.md) |
| [Simplex is one synchronous state machine of ours](an-engine-of-our-own.md) | In force |
| [A shard with little work makes its blocks on demand](blocks-on-demand.md) | In force |
| [A busy shard's loop gets three workers, and a cooperative's share is a rate](a-giants-shard.md) | In force |
| [A snapshot is read from the live table, and mended from what was overwritten](snapshots-beside-the-loop.md) | In force |
| [Under amendments and liars, the tail came from wasted CPU](faults-cost-cpu.md) | In force |
| [A stream's window borrows from its neighbours, and a distant shard stays on its timetable](a-giant-at-a-distance.md) | In force |
| [What a transfer costs the replicas, by work item](what-a-transfer-costs.md) | Record |
| [A replica's thread reads and writes its own sockets](one-loop.md) | In force |
| [The giant's slowest loop is its relay's, and it waits for a core more than it is full](the-giants-loop.md) | In force |
| [A block's inputs are encoded and digested once](blocks-as-bytes.md) | In force |
| [A certificate is checked in one batch, by the library that suits the processor](checking-signatures.md) | In force |
| [The executor keeps its drafts, and touches less memory](a-flatter-executor.md) | In force |
| [A least room for blocks on a crowded machine gained nothing](room-on-a-crowded-machine.md) | In force |

## The log, and recovery

| Entry | Status |
|---|---|
| [Votes and blocks share one write-ahead log, with a header on every sector](one-log.md) | In force, but for one detail: the log now [writes zeros ahead](zeros-ahead-of-the-log.md) of itself |
| [A restarted replica votes again once a fresh nonce of its own is in a final block](rejoining-by-nonce.md) | In force, but for [a shard that cannot finalize it](rejoining-among-liars.md) |
| [The log is pruned as it grows and snapshots are compressed, to write fewer new disk blocks](a-log-that-goes-round.md) | In force |
| [A restarted replica waits a fixed time for its nonce, whatever the shard is doing](rejoining-among-liars.md) | In force |
| [A replica skips a logged block only if three peers hold its history](custody-before-a-jump.md) | In force |
| [Snapshots are closer together and clients resend at once, to recover sooner from a power cut](after-a-power-cut.md) | In force |
| [The write-ahead log writes zeros ahead of itself](zeros-ahead-of-the-log.md) | In force |
| [A process that has lost no vote votes at once, by a marker in its machine's memory](a-cheap-restart.md) | In force |
| [A snapshot's accounts are packed, and checked before a table is built of them](a-large-replica-comes-back.md) | In force |

## The archive

| Entry | Status |
|---|---|
| [History is pruned by an age that wrong clocks cannot inflate](pruning-without-a-clock.md) | In force |
| [A shard restarts from its backup only if nothing shows a later block](the-way-back.md) | In force, but for [how it resumes](a-resume-is-an-amendment.md) |
| [All history goes to an archive, whose index is part of the certified state](a-catalog-in-the-ledger.md) | In force |
| [Every replica writes whole segments of history, in a compact encoding](what-a-segment-costs.md) | In force |
| [Lookups of old ids share their reads of history](repeats-of-old-keys.md) | In force |
| [The archive costs about 12% of a replica's CPU](the-price-of-remembering.md) | A record of a cost |
| [A long lookup keeps a bookmark, so that it ends](lookup-bookmarks.md) | In force |
| [A replica copies from its peers all history that three of them have not archived](refilling-history.md) | In force |
| [Stored data names its format, and a test holds each version to its bytes](naming-the-formats.md) | In force |
| [A version is installed first, and its format switched on later](switching-a-format-on.md) | In force |
| [Readers never hurt payers](readers-never-hurt-payers.md) | In use since 894dbbab |

## Connections

| Entry | Status |
|---|---|
| [All connections use our own links, and not the consensus library's p2p layer](links.md) | In force, but for [how frames reach the loop](one-loop.md) |
| [Every decoding has a memory budget](a-room-for-every-decoding.md) | In force |
| [The links keep their own record layer, since TLS costs more](tls-for-links.md) | In force |
| [One resolver, on the system's C library](one-resolver.md) | In force |

## Overload and floods

| Entry | Status |
|---|---|
| [The first rules for overload: refuse by measured delay, and protect the busiest shard](overload.md) | In force, but for [the client's rules](a-client-sends-at-once.md) |
| [Each cooperative had a quota of reads, and a flooder's connections are read more slowly](a-flood-at-the-door.md) | In force, but for [the quotas](one-scheduler.md) |
| [Senders were rate-limited by the time that their work took](charging-by-the-clock.md) | In force, but for [the replica's own limits](one-scheduler.md) |
| [One fair-queueing scheduler shares a replica's time among all senders](one-scheduler.md) | In force |
| [A gateway refuses new calls once its own queue is too slow](a-gateway-sheds-load.md) | In force |
| [A queue of requests must not slow the shard that drains it](a-queue-must-not-slow-the-shard.md) | In force, but for [its waits](a-view-ends-by-agreement.md) and [its allowances](a-queue-for-each-cooperative.md), which are gone |
| [Each cooperative has one queue, and a shard drops what it cannot start](a-queue-for-each-cooperative.md) | In force, but for what [a measured window](bounding-the-debt.md#mechanisms) has replaced |
| [A client keeps under a second of its shard's work in flight](bounding-the-debt.md) | In force |
| [A stall of a gateway is no overload, and a window that could tell is unfinished](what-counts-as-a-queue.md) | The line's rule is in force |

## Gateways and clients

| Entry | Status |
|---|---|
| [The client follows two replicas and sends to two](client-redundancy.md) | In force, but for [gateways](only-home.md) |
| [The Python verifier checks signatures by ZIP-215, as replicas do](one-verdict-in-two-languages.md) | In force |
| [A verifier was written from the receipt's specification alone, to test that specification](a-verifier-from-the-document.md) | In force |
| [A client that is short of CPU asks again less often, and reads answers first](a-client-that-falls-behind.md) | In force |
| [The caller's idempotency key is the request's id, so a gateway is only a cache](the-key-is-the-id.md) | In force |
| [Each entry points to its account's previous one, so that a statement is provably complete](statements-by-links.md) | In force |
| [A gateway talks only to its own shard, which relays the other shards' proofs](only-home.md) | In force |
| [A gateway sends its requests in one packet for each block, just in time](just-in-time.md) | In force |
| [A gateway runs on one thread, and sleeps between its packets](a-gateways-cpu.md) | In force |
| [The API's schemas are flat, so that generated clients can read them](flat-schemas.md) | In force |
| [A gateway takes batches, and HTTP/2 calls that each go where their token says](batches-and-http2.md) | In force, but for [where calls run](a-lane-for-each-thread.md) |
| [Cooperatives that share a gateway share only its door](a-gateway-of-several.md) | The door and the tokens are in force |
| [A busy gateway keeps each request on its caller's thread](a-lane-for-each-thread.md) | In force |
| [The gateway keeps its requests in fjall, since redb and SQLite need help too](keeping-fjall.md) | In force |
| [A quiet gateway can work in about two passes a block](two-passes-a-block.md) | The settings are now [the default from 20 shards on](a-lone-gateway-by-default.md) |
| [A webhook is a cursor on the network's history, and only the operator aims it](webhooks.md) | In force |
| [A gateway's patience follows its shard's real block interval](patience-follows-the-beat.md) | In force |
| [No answer before its header is kept](no-answer-before-its-header.md) | In force |
| [The ledger keeps a register of `TxId`s, in withdrawals](the-register-of-transactions.md) | In force in format 2, and superseded by [once-keys](iso-20022-on-once-keys.md) in format 3 |
| [What the operator's tools cannot keep](what-the-tools-cannot-keep.md) | In force |
| [Nothing outlives a resume](nothing-outlives-a-resume.md) | In force |
| [One search, which ends as found, proved absent or unfinished](one-search.md) | In force |
| [Answers and halts that stay as they are](answers-and-halts-that-stay.md) | In force |
| [A period ends with the first block beyond it, and replicas keep the proofs](a-period-ends-once.md) | In force for periods from before format 3 |
| [Leads about clients, and their verdicts](leads-about-clients.md) | In force |
| [What only a program of 0.2.0 still does](what-fixes-have-left.md) | In force |
| [A lapse ends in an abort, and a window narrows so that aborts stay few](a-lapse-ends-in-an-abort.md) | In force, but for what [a measured window](bounding-the-debt.md#mechanisms) has replaced |
| [On a slow disk, two votes share one sync](two-votes-in-one-sync.md) | In force |
| [Clients that follow a move, and the command that makes one](following-a-move.md) | In use |
| [A quiet gateway coalesces its wake-ups on one site too](a-lone-gateway-by-default.md) | In force |
| [A provider's cooperatives of one shard share a thread, a client and a sync](a-providers-pool.md) | In force |
| [Every call goes to its cooperative's shard, whoever makes it](one-mode-in-the-client.md) | In force since `b72460ad` |
| [A bank's ordinary pacs.008](an-ordinary-pacs008.md) | In use |
| [Finding a payment](finding-a-payment.md) | In use |
| [The clients of one process check each certificate once](shared-certificates.md) | In force since `a0ac7a369` |

## Commands and operations

| Entry | Status |
|---|---|
| [The command saves a signed request before it sends it](a-command-that-may-die.md) | In force, but for [how a repeat is made safe](the-key-is-the-id.md) |
| [The console believes no replica](the-console.md) | In force |
| [A network is deployed with no trusted dealer of keys](deploying-without-a-dealer.md) | In force |
| [A shard is up if three leaders make new final blocks](a-shards-pulse.md) | In force |
| [A payroll's ids are valid only until block time next steps back](ids-bound-to-an-era.md) | In force only in format 2, since [payrolls on once-keys](payrolls-on-once-keys.md) need no eras |
| [One reader takes files as spreadsheets save them, and refuses what has two readings (W25, W26, U1)](files-that-people-bring.md) | In force |
| [`--timeout` bounds what a stalled network can take (T29)](one-deadline.md) | In force, as [the review](one-deadline.md#an-independent-review) left it |
| [An output replaces only its own kind, and a run first clears its receipt files (L20, W33)](outputs-and-earlier-files.md) | In force |
| [A shard is spread over regions and sites first, and load comes second (H26, W37)](the-widest-spread.md) | In force |
| [Restoring, retiming and choosing a store keep what a party has (L21, L22, H29)](what-a-party-keeps.md) | In force, but `restore` now [copies everything that it does not name](bug-l29-restore-drops-a-key.md), and root [becomes the folder's owner](bug-h41-root-locks-the-service-out.md) |
| [One way to replace a file](one-way-to-replace-a-file.md) | In force |
| [A folder follows amendments in one way](one-way-to-follow.md) | In force |
| [Leads about the council](leads-about-the-council.md) | In force |
| [Leads about operating, and their verdicts](leads-about-operating.md) | In force |
| [Payrolls on once-keys](payrolls-on-once-keys.md) | In force |
| [Who is busiest, and the moves that balance the load](planning-moves.md) | In use |

## Testing and measuring

| Entry | Status |
|---|---|
| [The history checker rebuilds each account from block heights, and searches for no order](checker.md) | In force |
| [The workload generator tracks balances, so that the share of declines stays constant](workload-amounts.md) | In force |
| [Five bugs that the first review of the ledger found](ledger-bugs.md) | Record |
| [The earlier bugs, what found each, and its fix](bugs.md) | Record |
| [Real replicas and clients run in a deterministic simulator](simulator.md) | In force |
| [The lab plays its load through real gateways, over HTTP](load-through-gateways.md) | In force |
| [Headline figures are measured through 400 gateways, since pooled clients flattered them](what-the-figures-hid.md) | In force |
| [The archive is tested against a real S3 server, Garage](a-real-s3-server.md) | In force |
| [A transfer's latency is traced backwards from the frames of a simulated run](where-the-time-goes.md) | In force |
| [A lost gateway is a drill inside an ordinary run](losing-gateways.md) | In force |
| [Simulated liars collude, and the 10 s are checked during faults](an-adversary-that-aims.md) | In force |
| [Tests that failed now and then](tests-that-failed-now-and-then.md) | In force |
| [The simulator and the checker excuse less](checks-without-excuses.md) | In force |
| [Five bugs that a review of frames found, and the tests that frames loosened](frames-reviewed.md) | Record |
| [Random sequences of the runbook's steps](sequences-of-the-runbooks-steps.md) | In force |
| [A review of tests that were eased, or fail now and then](reviewing-eased-tests.md) | In force |
| [The drill's 20 and 70 violations fit a stall of ten seconds](pausing-the-drill.md) | Record |
| [Two checks that misjudged](two-checks-that-misjudged.md) | In force |
| [Five planted bugs that survived](five-planted-bugs-survived.md) | In force |

## The code

| Entry | Status |
|---|---|
| [Each of the replica's folders is one type with private state](one-type-for-each-folder.md) | In force, since `9eac164` |
| [Builds skip link-time optimization, and nextest runs real networks side by side](quick-builds.md) | In force, but for [the profiles](the-build.md) |
| [Each replica keeps a process of its own](one-process-for-a-machine.md) | In force |
| [A release has thin link-time optimization, and the package a profile-guided build](the-build.md) | In force |
| [Which of the admitted limits of security can be lifted](the-limits-of-security.md) | In force |
| [Code that only lets an old program run is deleted](no-code-for-old-programs.md) | In force |
| [A plain build makes only the command, without debug information](a-first-build.md) | In force |
| [The replica's folders import each other in one order](folders-in-layers.md) | In force |

## Other systems

| Entry | Status |
|---|---|
| [Hyperscale is limited by a timer, cryptography and locks, and not by its threads](hyperscale.md) | Record |
| [A fair PostgreSQL](a-fair-postgres.md) | In force |

## Decisions that were replaced

| Entry | Status |
|---|---|
| [History was pages of whole blocks, with no index for each decision](history-index.md) | Superseded by [segments with a catalog](a-catalog-in-the-ledger.md), kept in an archive |
| [The consensus library runs on our own runtime, with two fsyncs a block](the-engine-in-one-future.md) | Superseded by [an engine of our own](an-engine-of-our-own.md) |
| [The second half of a stream is reserved for cooperatives that use little of it](sharing-a-stream.md) | Superseded by [windows and turns](a-window-of-one-second.md) |
| [A payroll has a name and a record on disk, so that it can be run again](payroll-from-a-file.md) | Superseded by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [The first gateway stored every key and outcome on its own disk](the-gateway.md) | Superseded by [the key is the id](the-key-is-the-id.md) |
| [A client kept its last known rate for 2 s, so that a short stall was not taken for overload](a-stumble-is-not-a-surge.md) | Superseded by [a queue in the client](a-queue-in-the-client.md), and in the end by [sending at once](a-client-sends-at-once.md) |
| [A client defers a request for up to 2 s, before it either sends or refuses it](a-queue-in-the-client.md) | Superseded by [allowances](allowances.md), and then by [a client that sends at once](a-client-sends-at-once.md) |
| [A payroll finds its earlier runs in the ledger](a-payroll-without-a-record.md) | Superseded by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [No timeout may back off beyond what the promise of 10 s allows](waits-that-liars-cannot-grow.md) | Superseded by [views that end by agreement](a-view-ends-by-agreement.md), whose waits have no fixed bound |
| [A shard grants each cooperative an allowance, and clients send within it](allowances.md) | Superseded by [queues that may drop](a-queue-for-each-cooperative.md) |
| [Leaders whose blocks are nearly empty or late lose most of their turns](a-bench-for-poor-leaders.md) | Superseded by [the bench by cover](a-bench-by-cover.md) |
| [The older rules for overload stay, and overload control has grown](the-size-of-overload-control.md) | Superseded by [queues that may drop](a-queue-for-each-cooperative.md) |
| [A payroll is known by what its payer calls it](a-payroll-is-known-by-its-name.md) | Superseded by [payrolls on once-keys](payrolls-on-once-keys.md) |

## Bugs

L is a lost record, W a wrong payment or answer, H a halt, S a security hole, and T a promise of time.
Those that are open are the [known issues](../docs/known-issues.md).

| Entry | Status |
|---|---|
| [A second reading of format 2: old bytes made money, and one fence could end all amendments](reviewing-format-2.md) | Fixed |
| [A second reading of the engine and of tags on heads: an absent leader could be fooled in every turn](reviewing-the-engine.md) | Fixed |
| [W137. A payroll paid again if its old key was given as its name](bug-W137-a-payrolls-key-as-its-name.md) | Fixed |
| [W139. A payroll that an earlier release had paid before its date was paid again after a prune](bug-W139-a-payroll-paid-early-and-pruned.md) | Fixed |
| [H1: two liars stopped their shard by choosing who saw their blocks](bug-h1-late-parents.md) | Fixed |
| [H2: a restarted replica waited for ever for a block that its peers no longer called final](bug-h2-lost-tips.md) | Fixed |
| [H3: one cooperative stopped any shard with forged grants](bug-h3-forged-grants.md) | Fixed |
| [H4: one block had to forget millions of ids](bug-h4-piled-ids.md) | Fixed |
| [H5: liars with short links made every correct leader seem gone](bug-h5-racing-views.md) | Fixed |
| [H6: one lost segment kept a replica out for ever, in silence](bug-h6-lost-segment.md) | Fixed |
| [H7: a disk that filled while the store was away crash-looped after it was back](bug-h7-full-disk.md) | Fixed |
| [H8: clocks that were put right kept a cooperative from paying](bug-h8-forgotten-dates.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [H9: a shard that needed a vote which took over 3 s stopped for good](bug-h9-slow-votes.md) | Fixed |
| [H10: a replica could not start while its folder store hung](bug-h10-hung-mount.md) | Fixed |
| [H11: the runbook's way out of three lost disks left the shard stalled](bug-h11-three-disks.md) | Fixed |
| [H12: blocks that were never notarized filled memory, and were written again and again](bug-h12-piled-blocks.md) | Fixed |
| [H13: proposals for far views leaked memory, and kept a repaired leader from leading](bug-h13-far-views.md) | Fixed |
| [H14: a shard that ran out of room stayed shut after it was given more](bug-h14-stale-free-space.md) | Fixed |
| [H15: a gateway that was killed in its first start could never start](bug-h15-a-half-made-store.md) | Fixed |
| [H16: a full disk ended a gateway](bug-h16-a-gateways-full-disk.md) | Fixed |
| [H17. A repeat of a transfer across many shards got its receipt late, or never](bug-h17-repeats-across-many-shards.md) | Fixed |
| [H18. A busy account's statement stayed empty for minutes](bug-h18-empty-statements.md) | Fixed |
| [H19. Three fast clocks stopped a shard that had two more faults](bug-h19-three-fast-clocks.md) | Fixed, by [the fifth fix](bug-h19-three-fast-clocks.md#the-fifth-fix) |
| [H20: a bad sector in `history-loose` or `snapshot` stopped every start](bug-h20-unreadable-inventory.md) | Fixed |
| [H21: a shard whose blocks were slower than its votes stopped for good](bug-h21-slow-blocks.md) | Fixed |
| [H22: a power cut during a long write kept a gateway from ever starting again](bug-h22-torn-journal.md) | Fixed |
| [H23: a replica died of a disk that had room again](bug-h23-room-again.md) | Fixed |
| [H24: slow clocks can hold a shard's date back after an outage](bug-h24-slow-clocks.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) for a date that is over 60 s slow, which takes three faults |
| [H27. Alerts did not fire when they should](bug-h27-silent-alerts.md) | Fixed |
| [H30. A half-signed proposal blocked the resume of every shard](bug-h30-half-signed-when-all-is-lost.md) | Fixed |
| [H31. Replicas that have missed two changes of seat may never catch up](bug-h31-left-behind-two-terms.md) | Fixed |
| [H32: lookups of a lost site's names stalled every shard](bug-h32-lookups-take-the-disks-threads.md) | Fixed |
| [H33: with the first name server down, no connection was ever made](bug-h33-a-slow-name.md) | Fixed |
| [H34: only one of a name's addresses was served, or tried](bug-h34-one-address-of-a-name.md) | Fixed |
| [H35: a hot account's credits could never be returned](bug-h35-a-hot-account-could-not-return.md) | Fixed |
| [H36. A replica that was moved listened at its old address](bug-h36-a-moved-replica.md) | Fixed |
| [H37: after a give-up, the council could pass nothing](bug-h37-stuck-after-a-give-up.md) | Fixed |
| [H38. After a prune, no replica with a new store could be seated](bug-h38-a-new-store-after-a-prune.md) | Fixed |
| [H39. A longer retention made an earlier prune a flaw](bug-h39-a-longer-retention-after-a-prune.md) | Fixed |
| [H40. A backup from a resume gave a replica that never started](bug-h40-a-backup-from-a-resume.md) | Fixed |
| [H41. One command as root locked the service out](bug-h41-root-locks-the-service-out.md) | Fixed |
| [H42. Two liars and a retired key stranded the replicas that had missed a change of seat](bug-h42-misled-by-a-retired-key.md) | Fixed |
| [H43: a gateway without `data/` did not start on a full disk](bug-h43-no-start-without-data.md) | Fixed |
| [H44. A replica that was destroyed came back without its key](bug-h44-a-destroyed-replica-comes-back.md) | Fixed |
| [H45. One replaced key kept a gateway of several from starting](bug-h45-one-replaced-key-stops-a-gateway.md) | Fixed |
| [H46. A shard that was lost for good blocked every later rebuild](bug-h46-a-lost-shard-blocks-rebuilds.md) | Fixed |
| [H47: a credit whose proof is too long cannot be returned](bug-h47-a-proof-too-long-to-return.md) | Fixed in format 3, up to a stated limit |
| [H48: after two give-ups, the council could pass nothing](bug-h48-stuck-after-two-give-ups.md) | Fixed |
| [H49: a link-local address in its name stopped a replica from starting](bug-h49-a-link-local-address.md) | Fixed |
| [H50: after a fork, the runbook's steps no longer started the shard](bug-h50-a-store-kept-a-fork-alive.md) | Fixed |
| [H51: a paused payroll blocked every command in its folder](bug-h51-a-paused-command-blocked-its-folder.md) | Fixed |
| [H52. What root had run in a user's folder did not start after the upgrade](bug-h52-roots-service-cannot-upgrade.md) | Fixed |
| [H53. The supervisor forgot a replica whose disk was away for a moment](bug-h53-the-supervisor-forgets-a-replica.md) | Fixed |
| [H54: a half-upgraded shard stalled on a proposal that was given up](bug-h54-a-half-upgraded-shard-stalls.md) | Fixed |
| [H56. A correct replica stopped an upgrade](bug-h56-a-benched-replica-stops-the-upgrade.md) | Fixed |
| [H57. A program that followed an abandoned amendment followed no further](bug-h57-an-abandoned-amendment.md) | Open |
| [H58. Two rekeys under one number locked their owner out](bug-h58-two-rekeys-under-one-number.md) | Fixed |
| [H59. Over a slow line, segments were never archived](bug-h59-a-slow-line-to-a-store.md) | Fixed |
| [H60. A nominee that got the oldest segment waited for the pruned ones](bug-h60-an-oldest-segment-hides-a-prune.md) | Fixed |
| [H62. A replaced replica ran for ever](bug-h62-a-replaced-replica-runs-on.md) | Fixed |
| [H63: Python's statement of today never ended](bug-h63-a-statement-without-an-end.md) | Fixed |
| [H64. Half a give-up blocked the resume of every shard](bug-h64-no-resume-after-half-a-give-up.md) | Fixed |
| [H65. A resume overruled an amendment that its own backup had executed](bug-h65-a-resume-under-a-used-number.md) | Fixed |
| [H66. A client never heard that a resume had overruled its amendment](bug-h66-an-overruled-client.md) | Fixed |
| [H67. One moved replica kept a machine's others from starting](bug-h67-one-move-stops-a-machine.md) | Fixed |
| [H68. A sound backup "proved nothing"](bug-h68-a-backup-that-proves-nothing.md) | Fixed |
| [H69: a list of present balances needed the archive](bug-h69-the-present-needed-the-archive.md) | Fixed |
| [H70. Nobody was left to tell a shard of its resume](bug-h70-nobody-tells-of-the-resume.md) | Open |
| [H71. Neither of two resumes of every shard overruled the other](bug-h71-two-resumes-of-one-rank.md) | Fixed |
| [H72: whole disks got amnesia when they came back from elsewhere](bug-h72-a-whole-disk-comes-home.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [H73. Without the command's guard, changes of seat halted shards that still ran 0.2.0](bug-h73-seats-during-the-upgrade.md) | Fixed |
| [H74. Replicas that are misled before the next term has a block halt the shard](bug-h74-misled-before-the-next-term.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [H75. A statement of half-pruned history gets no answer](bug-h75-half-pruned-and-two-out.md) | Fixed |
| [H76: liars kept every correct leader gone after its link had closed once](bug-h76-gone-while-views-race.md) | Fixed |
| [H77: a disk without room for a second copy of the open segment restarts without end](bug-h77-no-room-for-a-second-copy.md) | Fixed |
| [H78. One cooperative's new key blinded a console that had several](bug-h78-one-rekey-blinds-a-console.md) | Fixed |
| [H79. A machine that ran already never started a new nominee](bug-h79-a-second-seat-never-starts.md) | Fixed |
| [H80: a paused command hung every other in its folder](bug-h80-a-paused-transfer-hung-its-folder.md) | Fixed |
| [H81: a burst of ISO 20022 payments paid nothing](bug-h81-a-burst-of-iso-payments-starved.md) | Fixed |
| [H82: clocks that are half put right halt a shard that has two more faults](bug-h82-clocks-half-put-right.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [H83. A shard that was moved while it was down never started](bug-h83-a-moved-shard-never-starts.md) | Fixed |
| [H84. A dropped nominee stopped `deploy restart`](bug-h84-a-dropped-nominee-stops-a-restart.md) | Fixed |
| [H85: after a short retention, a quiet cooperative pays no ISO 20022](bug-h85-a-short-retention-stops-iso-payments.md) | Open until five days after the switch to format 3, whose [once-keys](iso-20022-on-once-keys.md) end it |
| [H86: a date that three fast clocks had only supposed went round for ever](bug-h86-a-wrong-date-goes-round.md) | Fixed |
| [H87: a filed ISO 20022 payment waits for its date](bug-h87-a-filed-id-waits-for-its-date.md) | Fixed |
| [H88. A replica was not ready a minute after its disk had room again](bug-h88-not-ready-after-a-full-disk.md) | Fixed in the check, whose fault it was |
| [H89. Lookups of old transfers stopped their cooperative's payments](bug-h89-old-lookups-stopped-payments.md) | Fixed |
| [H90. A large batch blocked a webhook for good](bug-h90-a-batch-too-large-for-its-receiver.md) | Fixed |
| [H92. After a move and a prune, a quiet cooperative's reports of today are too old](bug-h92-today-is-too-old-after-a-move.md) | Fixed |
| [H93. A relay panicked when a payee had moved](bug-h93-a-relay-panicked-after-a-move.md) | Fixed |
| [H94. A search stops at a pruned stay](bug-h94-a-search-stops-at-a-pruned-stay.md) | Open |
| [L1: a replica vouched for history that it had only in memory](bug-l1-vouching-from-memory.md) | Fixed |
| [L2: a refilled open segment was lost in a restart of all](bug-l2-refilled-open-segment.md) | Fixed |
| [L3: a refilled file was not synced, so a power cut lost it](bug-l3-refilled-file.md) | Fixed |
| [L4: a replica said that it lacked nothing while it lacked the newest 10 s](bug-l4-open-segment-uncounted.md) | Fixed |
| [L5: a store that hung held up the refill, and disks that were replaced in turn lost history](bug-l5-hanging-store.md) | Fixed |
| [L6: a quote that was never closed dropped the rest of a CSV file](bug-l6-unclosed-quote.md) | Fixed |
| [L7: `archive seed` dropped history that was only in the log](bug-l7-seeding.md) | Fixed |
| [L8: a block with very many entries could not be refilled](bug-l8-long-blocks.md) | Fixed |
| [L9: a file of history that could not be read was never repaired or reported](bug-l9-unreadable-file.md) | Fixed |
| [L10 and L12: what the proof did not cover](bug-l10-silence-proves-nothing.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) where no witness is heard within 1.5 s |
| [L10 and L12: the client is a witness](bug-l10-the-client-is-a-witness.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) where every witness is silent |
| [L10: three old disks undid a confirmed commit](bug-l10-witnesses.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [L11: `supervise` took old data that was copied over the folder](bug-l11-copied-back.md) | Fixed |
| [L12: after `resume`, a slice kept from the lost blocks made money](bug-l12-void-after-a-resume.md) | Fixed |
| [L13: `rebuild` and `resume` went on past two traces of a later block](bug-l13-traces-of-a-later-block.md) | Fixed |
| [L14: losing the segment that carried an index hid all the segments before it](bug-l14-lost-index.md) | Fixed |
| [L15: the gauge of missing history read 0 for segments that a store had lost](bug-l15-silent-losses.md) | Fixed |
| [L16: a disk without its `identity` was taken for the replica's own](bug-l16-nameless-disk.md) | Fixed |
| [L17: after one failed sync, a power cut took what later syncs had confirmed](bug-l17-failed-syncs.md) | Fixed |
| [L18: replicas that share a store deleted each other's snapshot](bug-l18-deleted-snapshot.md) | Fixed |
| [L19: an object that the store would not send was called spoiled](bug-l19-refused-reads.md) | Fixed |
| [L23: after a change of seat, old disks ignored their witnesses](bug-l23-witnesses-bring-their-amendments.md) | Fixed |
| [L24: after a rekey, old disks turned the gateway away](bug-l24-a-grant-without-its-rekey.md) | Fixed |
| [L25: a gateway was no witness for what only its feed had served](bug-l25-the-feed-left-no-witness.md) | Fixed |
| [L26: a quick restart asked no witness](bug-l26-a-quick-restart-heeds-witnesses.md) | Fixed |
| [L27: a proposal that was given up applied on one shard](bug-l27-a-given-up-proposal.md) | Fixed, by [the signing rule](one-signature-a-round.md) |
| [L28. `prune` deleted history within a retention that had been lengthened](bug-l28-prune-misses-an-amendment.md) | Fixed |
| [L29. `deploy restore` dropped a later member's key](bug-l29-restore-drops-a-key.md) | Fixed |
| [L30. `rebuild` passed over a store at a wrong path](bug-l30-a-store-at-a-wrong-path.md) | Fixed |
| [L31. An export that failed deleted the earlier one](bug-l31-an-export-that-fails.md) | Fixed |
| [L32. An export deleted balances, and a user's own table](bug-l32-an-export-deletes-other-files.md) | Fixed |
| [L33: a webhook that was removed and set again skipped entries](bug-l33-a-removed-webhook-forgot-its-place.md) | Fixed |
| [L34: a gateway's header was never synced, and its only copy of a 202 was called a cache](bug-l34-the-header-was-never-synced.md) | Fixed |
| [L35: old disks ended format 1 too early](bug-l35-the-upgrade-asks-its-witnesses.md) | Fixed |
| [L36: damage to the log's last write passed for a torn write](bug-l36-a-seal-for-the-last-write.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [L37: two shards that were resumed in turn made money](bug-l37-a-second-resume-made-money.md) | Fixed |
| [L38: a gateway that ran through a resume no longer wrote its header](bug-l38-no-witness-after-a-resume.md) | Fixed |
| [L39. A resume dropped history that every disk had](bug-l39-a-resume-drops-the-open-segment.md) | Fixed |
| [L40. `rebuild` missed later blocks that running replicas knew of](bug-l40-rebuild-misses-a-witness.md) | Fixed |
| [L41: a gateway dropped its own header if its manifest lacked that term](bug-l41-a-header-of-a-later-term.md) | Fixed |
| [L42: a halted shard that ran on was resumed with an undone credit](bug-l42-a-halted-shard-ran-on.md) | Fixed |
| [L43: a give-up that left nobody out split the network](bug-l43-a-plain-give-up-split-the-network.md) | Fixed |
| [L44: three old disks undid a commit, although their markers knew better](bug-l44-the-marker-knew.md) | Fixed |
| [L45: an old disk with a longer log passes its marker](bug-l45-a-longer-old-log.md) | Fixed |
| [L46. A very busy shard's backup had only snapshots](bug-l46-a-backup-of-snapshots-alone.md) | Fixed |
| [L47. An export deleted the only copy of pruned rows](bug-l47-an-export-after-a-prune.md) | Fixed |
| [L48. A stalled shard's last history reached its store too late](bug-l48-a-copy-that-came-too-late.md) | Fixed |
| [L49. A rekey destroyed a key](bug-l49-a-rekey-destroys-a-key.md) | Fixed |
| [L50: an image at another path passes its marker](bug-l50-an-image-at-another-path.md) | Fixed |
| [L51. A rebuild took the false chain of misled replicas](bug-l51-a-false-backup.md) | Fixed |
| [L52. A copied webhook skipped a successor's first entries](bug-l52-a-webhook-on-a-successor.md) | Fixed |
| [L53: one lost segment kept every later open segment from being copied](bug-l53-one-lost-segment-loses-the-last.md) | Fixed |
| [L54. Two exports at once lost each other's files](bug-l54-two-exports-at-once.md) | Fixed |
| [L58. A move could hand a wrong booked date on](bug-l58-a-move-handed-on-a-wrong-date.md) | Fixed |
| [N8: a payroll whose payers have all moved to another cooperative](bug-n8-payers-that-move.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [N13: transfers are refused while their shards have quorums](bug-n13-refusals-with-quorums.md) | Open |
| [N17: a payer is shown debited while the payee's shard is down](bug-n17-in-flight.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [N23: a file that is cut at the end of a line pays short](bug-n23-cut-files.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [N26: a date that is ahead ends reservations and return windows early](bug-n26-a-wrong-date-ends-reservations.md) | Fixed in format 3, by [the steady clock](the-steady-clock.md) |
| [N29: proofs of double votes vanished at a restart](bug-n29-proofs-outlast-a-restart.md) | Fixed |
| [S1: whoever coordinated a deployment could take six of a shard's keys](bug-s1-coordinator-takes-a-shard.md) | Fixed |
| [S2: `join` skipped the plan if the manifest was already in the folder](bug-s2-join-skips-the-plan.md) | Fixed |
| [S3: every user of the machine could read the ledger from `DIR/archive`](bug-s3-readable-archive.md) | Fixed |
| [S4: a stranger made a gateway refuse every payment](bug-s4-strangers-at-a-gateway.md) | Fixed |
| [S5. One liar made a gateway keep megabytes for each repeated key](bug-s5-long-proofs.md) | Fixed |
| [S6: one liar made a refilled history 320 times as large](bug-s6-padded-refill.md) | Fixed |
| [S7: one forged object in a store took a replica's memory, or a command's](bug-s7-forged-objects.md) | Fixed |
| [S8: a read token took all of a gateway's connections](bug-s8-readers-take-every-place.md) | Fixed |
| [S9. A stranger held gigabytes of a console's memory](bug-s9-bodies-at-the-console.md) | Fixed |
| [S10. Each liar cost a console 200 MiB](bug-s10-padded-status.md) | Fixed |
| [S11: one cooperative filled a stream with the prepares of aborted payrolls](bug-s11-aborted-prepares.md) | Fixed |
| [S12: the coordinator chose the timing, and nobody checked it](bug-s12-coordinator-chooses-the-timing.md) | Fixed |
| [S13. The proof of one's own balance gave away a neighbour's payment](bug-s13-guessable-neighbours.md) | Fixed |
| [S14: several cooperatives together keep a neighbour's transfers out](bug-s14-cartels.md) | Fixed |
| [S16. The Python client gave its token to `HTTP_PROXY`](bug-s16-token-at-a-proxy.md) | Fixed |
| [S17: a TLS private key was written into the log](bug-s17-a-private-key-in-the-log.md) | Fixed |
| [S18. `deploy join` stripped every amendment](bug-s18-join-strips-amendments.md) | Fixed |
| [S19. A restored key signed a rival amendment](bug-s19-restore-drops-signatures.md) | Fixed |
| [S20: answers that a reader left unread filled a gateway's memory](bug-s20-unread-answers-filled-a-gateway.md) | Fixed |
| [S21. A rekey took up a leftover key](bug-s21-a-leftover-next-key.md) | Fixed |
| [T1: when CPU falls in a surge, repeats and lookups choke the shard](bug-t1-the-slump.md) | Open |
| [T2: what is admitted is not tied to the floor of speed](bug-t2-the-floor.md) | Open |
| [T3: a liar kept its view open for five to seven waits, or for as long as the last stall](bug-t3-long-turns.md) | Fixed by [the pacemaker that followed](a-view-ends-by-agreement.md), in which no wait follows a lag |
| [T4: at a distance, liars that dropped slices aborted healthy transfers](bug-t4-dropped-slices.md) | Fixed |
| [T5: a read at a second gateway got a 503 after 5 s, with no fault](bug-t5-displaced-pulses.md) | Fixed |
| [T6: a repeat of a decided key got a 429](bug-t6-a-429-for-a-decided-key.md) | Fixed for a gateway's own aborts and for keys from before its start |
| [T7: a transfer that had a 202 could end with no certified outcome](bug-t7-accepted-too-late.md) | Fixed |
| [T8: with slow disks and liars, transfers across six shards took over 10 s](bug-t8-slow-disks.md) | Fixed, by [saving two votes in one sync](two-votes-in-one-sync.md) |
| [T9: after a long stall, the shard's return took over 10 s](bug-t9-long-stalls.md) | Fixed |
| [T10: refusals and aborts while every shard had its quorum and room](bug-t10-refusals-with-room.md) | Open |
| [T11: one leader's date aborted a transfer that waited for a window](bug-t11-wait-for-a-window.md) | Fixed |
| [T12: closes that had waited made one light block take seconds](bug-t12-waiting-closes.md) | Fixed |
| [T13: a co-payer's money was held for a home that had stopped long before](bug-t13-pledges-to-a-stopped-home.md) | Fixed |
| [T14: a lookup dropped a proof that came before the request](bug-t14-early-proofs.md) | Fixed |
| [T15: dozens of clients of one cooperative each had its whole share](bug-t15-a-crowd-of-clients.md) | Fixed: what home cannot start in time [lapses](a-client-sends-at-once.md), however many clients sent it |
| [T16: starved replicas with liars](bug-t16-starved-with-liars.md) | Open |
| [T17: a starved gateway refused late](bug-t17-late-refusals.md) | Open, though it is better |
| [T18: liars can spend waits that grew for a slow block or vote](bug-t18-spent-waits.md) | Fixed |
| [T19: the test of lies about time waited for liars that were on the bench](bug-t19-benched-liars.md) | Fixed |
| [T20: a shard whose blocks stayed slow stalled after every pulse](bug-t20-forgotten-overtime.md) | Fixed |
| [T21: one replica gave up on a view, and the others waited for it in vain](bug-t21-giving-up-alone.md) | Fixed |
| [T22: at 50,000 a second under liars, some runs refuse over 0.01%](bug-t22-refusals-under-liars.md) | Fixed: the refusals came from allowances, and [a client now sends at once](a-client-sends-at-once.md) |
| [T23: a surge of payments to one merchant took over 4.72 s at a steady speed](bug-t23-one-merchants-tail.md) | Fixed |
| [T24: keys of a wrong date waited for that date](bug-t24-keys-of-a-wrong-date.md) | Fixed |
| [T25: at 50,000 a second among colluders and restarts, some transfers took over 10 s](bug-t25-colluders-and-restarts.md) | Fixed |
| [T26: links that take seconds break the 10 s, and liars can make that minutes](bug-t26-slow-links.md) | Open |
| [T27: with two replicas down, one slow disk breaks the 10 s](bug-t27-one-slow-disk.md) | Fixed |
| [T30: with syncs of 100 ms and failing leaders, transfers take over 10 s](bug-t30-slow-disks-under-churn.md) | Fixed |
| [T31. A request that waits for room can take over 10 s](bug-t31-late-lapses.md) | Open |
| [T32. Changes of seat in quick succession stop a shard's streams](bug-t32-seats-in-a-row.md) | Fixed |
| [T33. Gateways and replicas that share too little CPU take over 10 s](bug-t33-too-many-gateways.md) | Open |
| [T34. After a resume, a gateway shunned all seven replicas for ten seconds](bug-t34-shunned-after-a-resume.md) | Fixed |
| [T35: acceptances starved after a restart](bug-t35-acceptances-starved-after-a-restart.md) | Fixed |
| [T36: returns starved after an outage](bug-t36-returns-starved-after-an-outage.md) | Fixed |
| [T37: after 1,800 refusals, an HTTP/2 connection was ended with paid transfers unanswered](bug-t37-refusals-ended-an-http2-connection.md) | Fixed |
| [T38: calls outlasted their timeouts on a stalled shard](bug-t38-timeouts-were-overrun.md) | Fixed |
| [T39: reads of notices hung in an outage](bug-t39-reads-of-notices-hung.md) | Fixed |
| [T40. Just after an outage, requests waited or lapsed although there was room](bug-t40-lapses-after-an-outage.md) | Fixed, as far as the simulator shows it |
| [T41: a surge that saturates the replicas' machine takes over 10 s](bug-t41-a-lasting-surge.md) | Open |
| [T42: a transfer that could not start had no outcome](bug-t42-a-lapse-was-no-outcome.md) | Fixed |
| [T43: after 40 like debits, a payment whose time had nanoseconds stayed `PDNG`](bug-t43-like-debits-kept-a-payment-pending.md) | Fixed |
| [T44: a caller that read slowly but steadily was cut off](bug-t44-a-steady-reader-was-cut-off.md) | Fixed |
| [T45: a gateway's restart stopped its payments of ISO 20022](bug-t45-a-restart-stopped-iso-payments.md) | Fixed |
| [T46: a payment of ISO 20022 can wait for history to be read](bug-t46-iso-payments-wait-for-history.md) | Open until five days after the switch to format 3, whose [once-keys](iso-20022-on-once-keys.md) end it |
| [T47: an acceptance by a bare id read every later notice](bug-t47-a-bare-id-read-every-later-notice.md) | Fixed |
| [T48. A change of seat just after an outage takes distant transfers past 10 s](bug-t48-a-seat-just-after-an-outage.md) | Open |
| [T49. After a prune, a newcomer waited minutes for peers that were down](bug-t49-a-slow-newcomer-after-a-prune.md) | Fixed |
| [T50. Distant requests lapsed while a cooperative's key was replaced twice](bug-t50-lapses-beside-two-new-keys.md) | Fixed |
| [T52: a payroll spent its tries on minutes that were over](bug-t52-tries-spent-on-the-past.md) | Fixed |
| [T54: a very large burst takes over 10 s to abort](bug-t54-a-burst-of-aborts.md) | Fixed by [the client's window and backlog](bounding-the-debt.md) |
| [T55: a nearer gateway kept another's ISO 20022 payments pending](bug-t55-a-nearer-gateway-starved-another.md) | Open in format 2 only |
| [T56: after a change of seat, older entries were read a turn at a time](bug-t56-old-entries-waited-for-turns.md) | Fixed |
| [T57. With syncs of 200 ms and failing replicas, transfers take over 10 s](bug-t57-slower-disks-under-churn.md) | Open |
| [T58: a command with a fast clock withdrew an early key](bug-t58-an-early-key-was-withdrawn.md) | Fixed |
| [T59: more of an outage's backlog fails](bug-t59-a-backlog-is-aborted.md) | Fixed by [the client's window and backlog](bounding-the-debt.md) |
| [T60: two shards that each need a very slow disk take 17 s](bug-t60-two-slow-shards.md) | Open |
| [T61: fewer of a burst commit if it has waited for its shard](bug-t61-a-stall-costs-commits.md) | Fixed by [the client's window and backlog](bounding-the-debt.md) |
| [T63. A gateway that was starting signed with a key that had been replaced](bug-t63-a-starting-gateway-signed-with-the-old-key.md) | Fixed |
| [T64. A moved cooperative's reports need its former shard](bug-t64-reports-need-the-former-home.md) | Fixed |
| [T65. Distant liars that hold out break the ten seconds after an outage](bug-t65-liars-that-hold-out.md) | Open |
| [T66. A move's try just after a slow recovery can break the 10 s](bug-t66-a-try-just-after-a-recovery.md) | Open, and no test of the suite shows it |
| [U4. The console, tried in a browser](bug-u4-the-console-in-a-browser.md) | Fixed |
| [U6. Two commands did not follow amendments](bug-u6-commands-that-did-not-follow.md) | Fixed |
| [U7: small gaps in the connectors](bug-u7-small-gaps-in-the-connectors.md) | Fixed |
| [U8: a payee's console could not look up its own credit](bug-u8-a-payees-console.md) | Fixed |
| [U9. Two tools failed an operator who came later](bug-u9-an-operator-who-came-later.md) | Fixed |
| [U10. The package lacked a dependency that S3 needs](bug-u10-no-ca-certificates.md) | Fixed |
| [U11: employers with a payee in common cannot share a name](bug-u11-a-common-payee.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [U12: a full message that repeated its namespaces was refused](bug-u12-repeated-namespaces-were-refused.md) | Fixed |
| [U13. `deploy restore` brought back a replica whose key was shredded](bug-u13-restore-takes-a-shredded-key.md) | Fixed |
| [U14: a gateway never caught up after a prune](bug-u14-never-caught-up.md) | Fixed |
| [U15: generated clients could not ask a gateway of several whether it is ready](bug-u15-no-token-for-readiness.md) | Fixed |
| [U16. A newcomer could not follow a resume of every shard](bug-u16-a-newcomer-after-a-resume.md) | Fixed |
| [U17. A new auditor could not rebuild](bug-u17-a-new-auditor-cannot-rebuild.md) | Fixed |
| [U18. A renewed certificate was not served](bug-u18-a-renewed-certificate.md) | Fixed |
| [U19. The commands of ISO 20022 could not reach a gateway over HTTPS](bug-u19-iso-commands-and-https.md) | Fixed |
| [U20. Another network's `client/` made reads time out](bug-u20-another-networks-client-folder.md) | Fixed |
| [U21. A command said "timeout" of a commit that it knew to be in flight](bug-u21-in-flight-is-called-a-timeout.md) | Fixed |
| [U22: a payroll that reaches no shard reports no lines](bug-u22-no-counts-without-a-shard.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [U23: a payroll can need keys beyond those of its payers](bug-u23-a-shared-name-needs-more-keys.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [W1: a payroll that was run again after an outage paid twice](bug-w1-payroll-after-an-outage.md) | Fixed |
| [W2: a payroll whose lines were sorted was paid again](bug-w2-sorted-lines.md) | Fixed |
| [W3: a file that was edited while a run was in doubt paid a payee twice](bug-w3-edited-while-in-doubt.md) | Fixed |
| [W4: two kinds of copy of a payroll were paid](bug-w4-copies.md) | Fixed |
| [W5: `retry` and `lookup` meant the first body that was tried with a key](bug-w5-one-key-two-bodies.md) | Fixed |
| [W6. A double click on the console's Send paid twice](bug-w6-double-click.md) | Fixed |
| [W7. The Python client took another key's outcome for its own](bug-w7-another-keys-outcome.md) | Fixed |
| [W8: a joint transfer that had paid was called unsent](bug-w8-stale-proposals.md) | Fixed |
| [W9: a key that was refused as premature later paid](bug-w9-premature-keys.md) | Fixed |
| [W10: after a stall, one lying leader committed a key that "never pays"](bug-w10-late-keys.md) | Fixed |
| [W11. The Python client raised from a call that paid](bug-w11-raising-after-paying.md) | Fixed |
| [W12: `statement` said "Certified complete" and left payments out](bug-w12-stale-statements.md) | Fixed |
| [W13: a CSV statement that was cut short looked whole over HTTP/1.0](bug-w13-a-file-cut-short.md) | Fixed |
| [W14: the feed "from now" began in the past](bug-w14-a-now-in-the-past.md) | Fixed |
| [W15: `archive export` believed a store's `pruned`](bug-w15-export-trusts-pruned.md) | Fixed |
| [W16. The console showed two false things as certified](bug-w16-console-shows-what-is-not-so.md) | Fixed |
| [W17: one lying leader committed on a lapsed standing vote](bug-w17-lapsed-vote.md) | Fixed |
| [W18: six small ones](bug-w18-six-small-ones.md) | Fixed |
| [W19. A payroll could not be finished on another machine in the minute of its aborts](bug-w19-inherited-aborts.md) | Fixed |
| [W20: a payroll that stopped called lines unpaid that had paid, or still might](bug-w20-lines-called-unpaid.md) | Fixed |
| [W21: after 4,096 steps back of the date, a payroll could pay twice](bug-w21-eras-wrap.md) | Fixed |
| [W22: a lease was renewed past a freeze that home had not been told of](bug-w22-lease-past-a-freeze.md) | Fixed |
| [W23 and W24. Two payments had one id, and a payee was told that its credit had no decision](bug-w23-one-id-two-payments.md) | Fixed |
| [W27. A declined payroll was paid by a rerun on another machine](bug-w27-declines-elsewhere.md) | Fixed, for 390 days |
| [W28 and U2. The advice for a corrected payroll paid its good lines again](bug-w28-corrected-payrolls.md) | Fixed |
| [W29, W30 and W31: an export claimed more than it had](bug-w29-exports.md) | Fixed |
| [W32. A new network called a paid key unpaid, and paid a payroll again](bug-w32-a-new-network.md) | Fixed for keys, and for payrolls on a network that opens from a `closing.csv` |
| [W34 to W36, S15 and H28. Five faults where a gateway meets other programs](bug-w34-what-callers-wrote.md) | Fixed |
| [W38: a copy of a payroll paid twice, in five ways](bug-w38-copies.md) | Fixed |
| [W39: a payroll paid 400.00 of 2200.00, and exited 0](bug-w39-paid-short.md) | Fixed |
| [W40: a new end-to-end id paid a declined payroll](bug-w40-new-id-lifts-a-decline.md) | Fixed |
| [W41: amounts in a foreign currency were paid one for one](bug-w41-a-foreign-currency.md) | Fixed |
| [W42: ambiguous lines were paid](bug-w42-ambiguous-lines.md) | Fixed |
| [W43. A successor network paid a key again](bug-w43-a-successor-pays-again.md) | Fixed |
| [W44: a pacs.008 that was resent with a new time paid again](bug-w44-a-resend-with-a-new-time-paid-again.md) | Open only for the `UETR` of what a gateway of 0.2.0 has paid in the last five days |
| [W45: XML that was not well formed paid](bug-w45-malformed-xml-paid.md) | Fixed |
| [W46: a console's tab that outlived its network paid twice](bug-w46-a-tab-outlives-its-network.md) | Fixed |
| [W47: a proposal undid one of its own changes](bug-w47-a-proposal-undid-itself.md) | Fixed |
| [W48: a stale read after a payee's lookup](bug-w48-stale-read-after-a-lookup.md) | Fixed |
| [W49: a stale read after a change of seats](bug-w49-stale-read-after-a-change-of-seats.md) | Fixed |
| [W50: after a resume, an undone payroll exited 0 as paid](bug-w50-undone-payroll.md) | Fixed |
| [W51: statements kept entries that a resume had undone](bug-w51-statements-kept-undone-entries.md) | Fixed |
| [W52: notices kept reservations that a resume had undone](bug-w52-notices-kept-undone-reservations.md) | Fixed |
| [W53: a feed skipped entries after a resume](bug-w53-a-feed-skipped-entries.md) | Fixed |
| [W54: a webhook posted a credit that the gateway knew to be undone](bug-w54-a-webhook-posted-an-undone-credit.md) | Fixed |
| [W55: a slow clock hid a reservation](bug-w55-a-slow-clock-hid-a-reservation.md) | Fixed |
| [W56: `lookup` told a payer who had paid "Aborted. Make a new one"](bug-w56-lookup-denies-a-payroll.md) | Fixed |
| [W57: receipts of another network or month stood for this run's](bug-w57-stale-receipts.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [W58: `paid_now` was 3000 for a run that paid nothing](bug-w58-paid-now.md) | Fixed |
| [W59: `status` and the alerts missed a halted shard](bug-w59-a-halt-went-unseen.md) | Fixed |
| [W60: a POST ignored `Tallyport-Seen`](bug-w60-a-post-ignored-seen.md) | Fixed |
| [W61: an own reservation was called another's, or lost its id](bug-w61-an-own-reservation-was-anothers.md) | Fixed |
| [W62: a late acceptance was `unsigned`, and a stalled shard was bad input](bug-w62-wrong-reasons.md) | Fixed |
| [W63: the console called an accepted reservation unpaid, and a settled transfer in flight](bug-w63-the-console-says-too-much.md) | Fixed |
| [W64. A successor network lifted a suspension](bug-w64-a-successor-lifts-a-suspension.md) | Fixed |
| [W65: a figure that was called final changed when the date stepped back](bug-w65-a-final-figure-changed.md) | Fixed |
| [W66: sound payments of ISO 20022 were rejected, with false reasons](bug-w66-sound-payments-were-rejected.md) | Fixed |
| [W67: a final camt.053 had a new id each time, and yen had decimals](bug-w67-statement-ids-and-yen.md) | Fixed |
| [W68: `DecisionsSlow` counted a key's age, and a restart ended `MoneyNotConserved`](bug-w68-a-keys-age-was-a-wait.md) | Fixed |
| [W69: closing balances had a payment that a resume had undone](bug-w69-an-undone-snapshot.md) | Fixed |
| [W70. A sound store of a busy shard was called flawed](bug-w70-a-busy-store-is-called-flawed.md) | Fixed |
| [W71: a balance was stale after `iso20022 send` had confirmed a payment](bug-w71-a-stale-balance-after-iso20022-send.md) | Fixed |
| [W72: a generated client threw at member numbers of over ten digits](bug-w72-long-member-numbers.md) | Fixed |
| [W73: a command that was killed in its search left an earlier receipt](bug-w73-a-search-left-an-earlier-receipt.md) | Fixed |
| [W74: a lookup aborted a transfer](bug-w74-a-lookup-aborted-a-transfer.md) | Fixed |
| [W75: a webhook that was cut off reported no lag](bug-w75-a-cut-off-webhook-had-no-lag.md) | Fixed |
| [W76: the audit called made money balanced](bug-w76-the-audit-passed-made-money.md) | Fixed |
| [W77. `archive verify` passed a spoiled copy of indexes](bug-w77-a-spoiled-copy-of-indexes.md) | Fixed |
| [W78: a stale read at a gateway of several cooperatives](bug-w78-stale-read-at-a-gateway-of-several.md) | Fixed |
| [W79: own transfers were called foreign in a crowd](bug-w79-own-transfers-were-foreign-in-a-crowd.md) | Fixed |
| [W80: `1,250.755` paid 1.00](bug-w80-a-split-amount-with-more-decimals.md) | Fixed |
| [W81, W82 and U11: whose payment it is](bug-w81-not-anothers.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [W83: a machine with one key of two paid a payroll again](bug-w83-one-key-of-two.md) | Fixed |
| [W84: a pacs.028 about a payment got the status of a return](bug-w84-a-question-got-a-returns-status.md) | Fixed |
| [W85: what a gateway of 0.2.0 had paid was said to be unpaid](bug-w85-what-0-2-0-had-paid-was-rejected.md) | Fixed |
| [W86: `entry.undone` made a receiver lose real credits](bug-w86-undone-named-real-credits.md) | Fixed |
| [W87: the console said "Committed" beside a balance without the transfer](bug-w87-a-notice-beside-an-old-balance.md) | Fixed |
| [W88: a pruned entry hid what a resume had undone](bug-w88-a-pruned-entry-hid-the-undone.md) | Fixed |
| [W89, H55 and H61: a short retention let a prune delete what was in use](bug-w89-a-prune-deletes-what-is-in-use.md) | Fixed |
| [W90: after a prune, a quiet cooperative's last hour was "too old"](bug-w90-a-quiet-cooperative-after-a-prune.md) | Fixed |
| [W91. A repeated `amend submit` exited 2](bug-w91-a-repeated-submit.md) | Fixed |
| [W92. A successor network gave final figures for times before its opening](bug-w92-a-successors-past.md) | Fixed |
| [W93. A pruned period was exported as empty](bug-w93-an-empty-export.md) | Fixed |
| [W94. `deploy restart` said "Restarted" with nothing restarted](bug-w94-restarted-with-no-restart.md) | Fixed |
| [W95. A chain of exports kept payments that a resume had undone](bug-w95-a-chain-across-a-resume.md) | Fixed |
| [W96. An old proposal was reported as the present state](bug-w96-an-old-submission.md) | Fixed |
| [W97: a first date that was far ahead closed every day until then](bug-w97-a-first-date-closed-the-future.md) | Fixed |
| [W98: a resume with few stores left forgot the steps back of the date](bug-w98-a-resume-forgot-the-steps-back.md) | Fixed |
| [W99: a currency in a title in capitals, or beside one odd cell, was passed over](bug-w99-a-title-in-capitals.md) | Fixed |
| [W100. A misled replica vouched for a commit that its shard never made](bug-w100-a-misled-voucher.md) | Fixed |
| [W101. A payroll paid again under a single transfer's key](bug-w101-a-payroll-under-a-used-key.md) | Fixed |
| [W102: `archive rebuild` called a segment lost that the stores had](bug-w102-rebuild-overlooks-a-copy.md) | Fixed |
| [W103. What was seen under an overruled amendment passed for kept](bug-w103-seen-under-an-overruled-amendment.md) | Fixed |
| [W104. `lookup` denied a paid payroll whose key was old](bug-w104-a-payrolls-forgotten-key.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [W105: a short fall of the date took back a true leap](bug-w105-a-fall-took-back-a-true-leap.md) | Fixed |
| [W106: a long outage undoes a correction of the date](bug-w106-an-outage-undoes-a-correction.md) | Fixed in format 3, by [the booked date](the-booked-date.md) |
| [W107, W108 and T51: a gateway took what was pruned for what never was](bug-w107-answers-beside-a-prune.md) | Fixed |
| [W109. A true fork was set aside with no alarm](bug-w109-a-fork-without-an-alarm.md) | A [limit](../SECURITY.md#limits-of-the-fault-model) |
| [W110: an old transaction and a new use of its id were mixed up](bug-w110-an-old-key-and-a-new-use-of-its-id.md) | Fixed |
| [W111. `status` called a shard serving that had no room for history](bug-w111-status-misses-a-shard-without-room.md) | Fixed |
| [W112. `status` called a running network down](bug-w112-a-running-network-is-called-down.md) | Fixed |
| [W113: a pacs.028 about a return got the status of a payment](bug-w113-a-question-got-a-payments-status.md) | Fixed |
| [W114. `archive verify` called a sound backup spoiled after an amendment](bug-w114-a-backup-ahead-of-its-amendments.md) | Fixed |
| [W115: a joint transfer that all have signed is called unsigned](bug-w115-signed-and-called-unsigned.md) | Fixed in format 3 |
| [W116. A successor could open with a hundred times the money](bug-w116-closing-balances-times-100.md) | Fixed |
| [W117. A freeze hid a reservation in `closing.csv`](bug-w117-a-freeze-hid-a-reservation.md) | Fixed |
| [W118. A shard that paid was called stalled](bug-w118-a-paying-shard-is-called-stalled.md) | Fixed |
| [W119. A command of 0.2.0 missed what a newer one had kept](bug-w119-an-old-command-in-the-folder.md) | Fixed, and then [no longer supported](no-code-for-old-programs.md) |
| [W120: what 0.2.0 paid last week answered for this week's payment](bug-w120-last-weeks-payment-answered-for-this-weeks.md) | Fixed |
| [W121: `status` called a shard stalled that it had no time for](bug-w121-status-cut-short.md) | Fixed |
| [W122: a gateway with a fast clock can abort a fresh key](bug-w122-a-fast-gateway-aborts-a-fresh-key.md) | Fixed |
| [W123: a gateway that was cut off rejects a copy of what paid five days ago](bug-w123-a-stale-date-rejects-what-paid.md) | Fixed |
| [W124. A second correction overlooks a line that the first has paid](bug-w124-a-second-correction.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [W125: a correction pays again what another name has paid](bug-w125-a-line-of-another-name.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md) |
| [W126: a command in a crowd can fail to write its height for 0.2.0](bug-w126-a-crowd-warns-of-0-2-0.md) | Fixed, by [deleting the writes without the lock](no-code-for-old-programs.md) |
| [W127. Minor units were always hundredths](bug-w127-minor-units-were-hundredths.md) | Fixed |
| [W128. A payroll paid a line that an unread column withheld](bug-w128-an-unread-column.md) | Fixed by [payrolls on once-keys](payrolls-on-once-keys.md), which need `--expect-total` |
| [W129. A forked Python client returned another member's balance](bug-w129-a-client-over-a-fork.md) | Fixed |
| [W130. "Send it again" paid on another network](bug-w130-sent-again-to-another-network.md) | Fixed |
| [W131. The console called an ended reservation "Reserved"](bug-w131-a-reservation-that-had-ended.md) | Fixed |
| [W132. The console's panels grew old](bug-w132-panels-that-grew-old.md) | Fixed |
| [W133. A pacs.002 broke two rules of its own definition](bug-w133-a-report-broke-its-own-rules.md) | Fixed |
| [W135. An export called a segment missing while seats changed hands](bug-w135-a-store-that-is-behind.md) | Fixed |
| [W138. A final figure changed when entries that were booked ahead were pruned](bug-w138-pruned-entries-were-booked-ahead.md) | Fixed |

## Runs, newest first

| Entry | Status |
|---|---|
| [Replicas' CPU against 76339acc, in a plain build and in the package](runs/half-the-cpu.md) | Record |
| [Caps, names and searches, from outside](runs/caps-names-and-searches-from-outside.md) | Record |
| [Each change of the first redesign by itself, on separate machines](runs/each-change-by-itself.md) | Record |
| [Moves, an upgrade and floods, from outside](runs/moves-and-upgrades-from-outside.md) | Record |
| [Where the main job's time goes, on separate machines](runs/the-time-of-the-main-job.md) | Record |
| [What format 3 and once-keys cost](runs/what-format-3-costs.md) | Record |
| [Format 3 from outside, and under wrong dates](runs/format-3-from-outside.md) | Record |
| [Keys, payrolls and ISO 20022, repeated under faults](runs/nothing-is-paid-twice.md) | Record |
| [The fault model's limits, the signing rule, and the tests that format 3 changed](runs/limits-signing-and-changed-tests.md) | Record |
| [The last check of the fixes after 0.2.0](runs/the-last-check.md) | Record |
| [Crowded folders, changing users and fast clocks](runs/folders-users-and-clocks.md) | Record |
| [Generated clients, a gateway of several, and the console over HTTPS](runs/generated-clients-and-https.md) | Record |
| [Upgrades of real networks](runs/upgrades-of-real-networks.md) | Record |
| [Short waits, early keys and old ISO keys](runs/short-waits-and-old-keys.md) | Record |
| [The ten seconds, with aborts in place of lapses](runs/the-ten-seconds.md) | Record |
| [The record, with payrolls, ISO 20022 and webhooks](runs/the-record-with-connectors.md) | Record |
| [Seeds with changes of seat, once replicas space them](runs/seeds-with-spaced-seats.md) | Record |
| [What the fixes after 0.2.0 cost the main job](runs/the-main-job-after-0.2.0.md) | Record |
| [The main job, in turn with `02298fda` and `8a362eb`](runs/the-main-job.md) | Record |
| [Five thousand seeds with amendments](runs/five-thousand-seeds.md) | Record |
| [The commands and routes, timed on small and large inputs, and the memory for an account](runs/every-command.md) | Record |
| [Whole runs of the planted bugs](runs/planted-bugs.md) | Record |
| [Programs of the first release, against this one](runs/programs-of-the-first-release.md) | Record |
| [The second target, on separate machines](runs/the-second-target.md) | Record |
| [Cost and faults in format 2, in turn with `02298fda`](runs/cost-and-faults-in-format-2.md) | Record |
| [Sweeps with the new engine, changes of seat, returns and reservations](runs/sweeps-with-seats.md) | Record |
| [The main job in format 2, in turn with `02298fda`](runs/the-main-job-in-format-2.md) | Record |
| [Sweeps of the simulator on format 2, with lapses and amendments](runs/sweeps-of-format-2.md) | Record |
| [The figures and known issues of the first release](runs/the-first-release.md) | Record |
| [The promises, checked from outside, commit by commit](runs/the-outside-check.md) | Record |
| [What the fixes cost, in turn with `a315713`](runs/what-the-fixes-cost.md) | Record |
| [A machine for each replica](runs/a-machine-for-each-replica.md) | Record |
| [Through 400 gateways, in turn with `1a76bef`](runs/four-hundred-gateways.md) | Record |
| [Towards a million transfers a second](runs/a-million-a-second.md) | Record |
| [Drills, colluders and sweeps of the simulator, after the archive was added](runs/after-the-archive.md) | Record |
| [Runs at full size on one machine, from `a73090f` to `f7c1861`](runs/measurements.md) | Record |
| [On one machine, in turn with `1a76bef`](runs/one-machine.md) | Record |
| [Runs on separate machines, from pooled clients](runs/separate-machines.md) | Record |
| [A rehearsal of four sites on one machine](runs/rehearsing-four-sites.md) | Record |
| [Runs of the first complete version, the baseline](runs/baseline.md) | Record |
