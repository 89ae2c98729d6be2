# Design decisions

`scripts/journal-index` generates this page from the entries. [The journal's README](../README.md) says where to start.
A status is `In force`, `In force, but for` a link to what replaced a part, `Superseded by` a link, or `Record`. A record holds measurements or bugs, and decides nothing.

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
| [A term ends at one block, for seats, resumes and formats alike](a-term-ends-at-one-block.md) | In force for [the upgrade](../../docs/protocol.md#the-upgrade-from-format-1) |
| [Format 2: one change for lapses, epochs, sparse accounts and richer payments](format-2.md) | In force |
| [A council gives a proposal up by fencing every shard](giving-up-a-proposal.md) | In force, and [modelled](../../crates/protocol/tests/models/council.rs) |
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
| [A resume is an amendment with fresh keys](a-resume-is-an-amendment.md) | In force, and [modelled](../../crates/protocol/tests/models/resumes.rs) |
| [Followers get only their own tags, and a home's clients share one relay](what-crossing-costs.md) | In force |
| [Blocks that are rare for want of CPU must be large](rare-blocks-must-be-large.md) | In force |
| [Why the replicas' cost did not halve](why-the-cost-did-not-halve.md) | A record of what is left |
| [A client asks again for news that it has lost](lost-news.md) | In force |
| [In ISO 20022, a transaction's own time and id are its key](iso-20022.md) | In force for the key |
| [Each side dates a transfer by its own entry, and the auditor by its submitter's](the-end-of-the-day.md) | In force |

## Format 3

| Entry | Status |
|---|---|
| [A member signs one thing in each round, even to give it up without a shard](one-signature-a-round.md) | In force, and [modelled](../../crates/protocol/tests/models/council.rs) |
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

## Format 4

| Entry | Status |
|---|---|
| [Format 4 is a few rules in the same state machine, and one optional piece of state](format-4.md) | In force |
| [A first payment bears a late launch out, and a new cooperative waits for a date that another shard has booked](where-a-booked-date-begins.md) | In force |
| [A debit is declined if, and only if, it would not fit with every undecided transfer released](which-refusals-are-final.md) | In force |
| [Each leader counts the steady time by its own monotonic clock](leaders-stopwatches.md) | In force |
| [A move's copy goes in rounds, whose size follows their delay](a-copy-goes-in-rounds.md) | In force, from format 4 on |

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
| [The block interval jumps when CPU runs short, and leaders agree on it by a median](a-machine-that-runs-short.md) | The median is in force, and the evidence is now [the wait for a core](pacing-by-the-wait-for-a-core.md) |
| [Between sites, all shards propose at the same moments, and every vote goes to everyone](blocks-in-step.md) | In force, but for [the length of the interval](early-proposals.md) |
| [A view ends by agreement, and its wait follows recent views](a-view-ends-by-agreement.md) | In force |
| [The two leaders that explain the most bad turns sit out a minute](a-bench-by-cover.md) | In force, but for [how a benched leader is skipped](skipping-takes-allies.md) |
| [Between sites a leader keeps its slot, and slots are a third shorter](early-proposals.md) | In force, but for [the interval](skipping-takes-allies.md), which lost on real machines |
| [A replica skips a benched leader only with allies, and a block between sites has 60 ms](skipping-takes-allies.md) | In force |
| [Benching a leader for one failed block is not worth its risk](a-quicker-bench.md) | In force |
| [A silent replica is out before its turn, and is not back until it does more than give up](out-before-its-turn.md) | In force |
| [Between sites, a lost view costs one slot](shorter-timeouts-between-sites.md) | In force |
| [The tail between sites is mostly the machines' stalls, so we take only the cheap gains](the-tail-between-sites.md) | In force |
| [The ten seconds after an outage](the-ten-seconds-after-an-outage.md) | In force |
| [The block interval follows the loop's wait for a core, and no longer the round trip of votes](pacing-by-the-wait-for-a-core.md) | In force |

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
| [A false alarm is heeded once, and a start from genesis takes under half as long](what-liars-and-restarts-cost.md) | In force |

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
| [A replica follows an account's links, and proves each entry alone](trails.md) | In use, in format 3 |
| [A learner does without a segment only if five peers have given it up too](a-segment-that-is-gone.md) | In force |

## Connections

| Entry | Status |
|---|---|
| [All connections use our own links, and not the consensus library's p2p layer](links.md) | In force, but for [how frames reach the loop](one-loop.md) |
| [Every decoding has a memory budget](a-room-for-every-decoding.md) | In force |
| [The links keep their own record layer, since TLS costs more](tls-for-links.md) | In force |
| [One resolver, on the system's C library](one-resolver.md) | In force |
| [A question stays open while its answer is arriving](a-window-for-long-answers.md) | In use for blocks, snapshots, history and the client's long reads |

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
| [A stall of a gateway is no overload](what-counts-as-a-queue.md) | The line's rule is in force, and the new window is not |
| [A window that needs evidence of a queue is better with room, and no better under overload](a-window-that-needs-evidence.md) | Lost, and removed by `1556fc98` |
| [A request leaves home's window once others show that it waits for something else](each-wait-counts-where-it-is-caused.md) | In force |
| [Another shard's window holds a transfer until that shard's proof has come](a-window-that-lasts-until-the-proof.md) | In force since `adb80d4a` |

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
| [A gateway sends its requests in one packet for each block, just in time](just-in-time.md) | In force, but for [a second frame between sites](a-frame-midway.md) |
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
| [Between sites a gateway sends two frames for each block, and one of them leaves midway](a-frame-midway.md) | In force |
| [Which dates format 2 has had](the-peaks-of-format-2.md) | In use |
| [Why a forgotten key can pay again](why-keys-are-forgotten.md) | In force |
| [While its shard is short of CPU, a gateway works in rounds](a-gateway-in-rounds.md) | In force |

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
| [Restoring, retiming and choosing a store keep what a party has (L21, L22, H29)](what-a-party-keeps.md) | In force, but `restore` now [copies everything that it does not name](../bugs/l29-restore-drops-a-key.md), and root [becomes the folder's owner](../bugs/h41-root-locks-the-service-out.md) |
| [One way to replace a file](one-way-to-replace-a-file.md) | In force |
| [A folder follows amendments in one way](one-way-to-follow.md) | In force, but [every command now asks first](following-before-acting.md) |
| [Leads about the council](leads-about-the-council.md) | In force |
| [Leads about operating, and their verdicts](leads-about-operating.md) | In force |
| [Payrolls on once-keys](payrolls-on-once-keys.md) | In force |
| [Who is busiest, and the moves that balance the load](planning-moves.md) | In use |
| [Every command follows the network before it acts](following-before-acting.md) | In force |
| [Every unread cell of a spreadsheet is judged by one rule](every-unread-cell.md) | In force |
| [Equal lines of a payroll](equal-lines-of-a-payroll.md) | In force |
| [What a payroll cannot know](what-a-payroll-cannot-know.md) | In force |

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
| [A test may not fail by chance](tests-that-cannot-fail-by-chance.md) | In force |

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
| [The operators' manual, and the repository's layout](a-manual-for-outsiders.md) | In force |
| [The users' manual is written for a bank's engineer](the-users-manual.md) | In force |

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
| [A least room for blocks on a crowded machine gained nothing](room-on-a-crowded-machine.md) | Superseded by [the room that it had added to](rare-blocks-must-be-large.md) |
