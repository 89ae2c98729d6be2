# The earlier bugs, what found each, and its fix

**Topic.** Testing and measuring.

**Finding.** The simulator, attack tests, runs at full size, checks from outside and plain reading all found bugs.
They are listed roughly in the order in which they were fixed.

**Status.** Record. Each row gives the fix as it was made, and later designs have replaced some: quotas by
[one scheduler](one-scheduler.md), the client's limits by [allowances](allowances.md), early votes by
[standing votes](standing-votes.md), and capped history by [the archive](a-catalog-in-the-ledger.md).
The bugs that were found in `a315713` and later are not here, and have [a file each](../bugs/README.md). The [README](../../README.md#known-issues) lists those that are open.

**Key numbers.** There are over a hundred rows. The [first review of the ledger](ledger-bugs.md) found five more.

**Words.** *Home*: the payer's shard, which coordinates the two-phase commit. *Slice*: messages from one shard to another, with
their certificate. *Notice*: an unsigned hint that let a credited shard vote before it was asked, since removed. *Early vote*: a
vote on an unsigned hint, ahead of the prepare, since removed. *Tag*: a MAC authenticator that stands in for a signature.
*Lane*: one cooperative's queue in the mempool. *Beat*: the block interval. *Pressure*: the time added to the block interval
when CPU is short. *Dozing*: wake-up coalescing. *Engine*: the consensus library, commonware's Simplex.

## The bugs

| What was wrong | What found it | The fix |
|---|---|---|
| A request that an outage held up could lose its outcome. Once the shard was back every id was old enough to forget, so newer requests pushed the watermark past it before it was admitted. | The simulator: 9 of the first 300 seeds missed the 10 s, each with an hour's outage and few remembered ids | No id is forgotten for `outage_grace_ms` after an outage. |
| A replica said nothing about an id that was forgotten and never decided, so its client retried until its deadline, every time. | The same seeds | It answers "too old" if its history has no gap. |
| One cooperative could fill a stream, and its neighbours' transfers to that shard then ended in `shard_unavailable`. | `attack_22_a_cooperative_floods_a_stream_with_payrolls` | The second half of a stream is only for cooperatives that have little in it. |
| Bad signatures sent to every replica stalled a shard for seconds. A leader blamed the one lane whose copies it had chosen, chose another lane's copies for its second try, and lost its view. | `attack_22_a_cooperative_floods_bad_signatures` | The second try checks each lane's share by itself, so it cannot fail, and the cooperative's other lanes are sampled too. |
| A replica that had just taken a peer's snapshot voted for that block and its children before the snapshot was on its own disk. | The simulator's durability check, in 4 of 1,200 seeds | It answers the engine only once a snapshot of its own covers the jump. |
| A replica whose history had a gap that its peers had already dropped said nothing, for ever, about ids in it. After a wipe that is the usual case. | The simulator's roll call, in 1 of 1,200 seeds | Once every peer has been asked and four have had nothing, it answers "too old". |
| A block's outcomes could be lost for good. After a power cut only a liar knew that the block was final, and every correct replica jumped over it by snapshot, though it had the block in its log. | The simulator: 1 of 1,200 seeds missed the 10 s | A replica that holds the blocks takes only the snapshot's certificate. |
| An old request that was sent again was called "too old" while it was on its way to a decision, so its client gave up on it. | The simulator: money was held after every client had had its answer, in 1 of 1,500 seeds | An id that the ledger knows to be unused or undecided is never too old. |
| A client gave up when another shard, which had not yet heard of the transfer, called it "too old". | The simulator, once it checked each "too old" against the final blocks: 6 of 64 seeds | Only home's word counts until home has committed. |
| One cooperative's flood could fill every block. On a machine short of CPU the shard then fell so far behind that its neighbours' transfers timed out. | `attack_22_a_cooperative_floods_transfers` and `attack_22_a_cooperative_floods_future_dated_ids`, on two cores | A leader gives one cooperative at most the work of 1,000 plain transfers in a block. |
| A view could never time out. Giving up on it before the engine had started had no effect, and was not repeated. | The simulator: 15 of 150 seeds, before the change that brought it had landed | Giving up is repeated while the view lasts. |
| A stream could stay stuck behind a liar. Its repeats were on a timer that all replicas shared, and could fall on the liar's turn every time. | The simulator, in the same runs | Every proposer repeats what is overdue. |
| Twins went unreported once votes went only to the leader. | `attack_21` | The votes in each certificate are held against those that came directly. |
| A forged slice that a correct replica passed on displaced a true one that it had passed on before. | Reading, while writing the liars | A slice is checked before it is passed on. |
| A liar could keep a replica busy sending snapshots and blocks, and keep others on an old snapshot. | The same | Each peer has a ration of answers, and a snapshot of its own. |
| `lookup` with only an id asked home alone, and reported a commit that the other shards had not certified. | Review | A decision says how many shards record it, and a lookup asks every shard until that many have. |
| Overload broke the 10 s promise. A window of 12,000 for each cooperative let half a minute of work in. | `tallyport-lab run --surge` | The client refuses by measured delay ([the first rules for overload](overload.md)). |
| A request that was only queueing was sent again every second or sooner, and each copy was passed on to two more replicas. | Reading, after the same runs | It is not overdue until it has taken twice as long as others like it. |
| A followed replica could owe a decision that it would never send, having been followed after that block, and was dismissed for it. Each dismissal looks up every outstanding request. | The same | Any block as new pays the debt, and the time allowed grows with the delay. |
| A liar could keep a replica that needed a snapshot out for good, by serving one true, old snapshot after another. Only a failure ended a peer's turn. | Review | Success ends it too, so every third download is from a correct peer. |
| A liar could exhaust the memory of a replica that was thousands of blocks behind, by sending it those blocks with only the last certificate. Each block's proof had all the later headers. | Review | An answer has at most 128 blocks without a certificate. |
| A liar could fill a refilling replica's history with true proofs padded with later headers, and so push older outcomes out of it. | Review | An answer has at most 2,048 such headers. |
| Liars could leave four forged slices of 2 MiB for each shard in a replica's inbox, for good: one that claims to be far ahead was never checked or dropped. | Review | A slice above 16 KiB is checked on arrival. |
| Blocks that were notarized and not final could pile up, and their proofs then needed n²/2 headers: enough to stop a shard for good. One liar could do the same to a replica that was far behind. | A review of the replica | Blocks more than 64 beyond the final tip are empty and come slowly, and a block without decisions gets no proof. |
| A lying leader could waste the next leader's view, by keeping both certificates from it alone. | The same | A vote that comes round the leader is answered with the certificates. |
| Large blocks could take the log well past two stretches. | Simulator seed 90, with a liar's junk notices | A stretch that was too long shortened the next. Since then the log is [pruned as it grows](a-log-that-goes-round.md). |
| A proposer that woke late proposed before reading what it had dozed through. | A fifth of single-shard transfers took two blocks | It reads its links until they are empty. |
| A manifest could list a key of small order, for which anyone can sign under ZIP-215. | A review of the tags | It is refused. |
| A log file cut to a length that is not a whole number of sectors stopped its replica at every start. | The independent check | The broken sector is not read, so the log counts as damaged. |
| With a history of under ten seconds, a new transfer could end as "unknown, too old" while its commit was on its way to another shard. | The same | Another shard's "too old" counts only for a request that is old. |
| One transfer took 10.8 s after quorums were back. Two liars in each of its shards each cost a timeout in every rotation, and the client asked one replica a second. | `mayhem` at 40 x 7 and 50,000 a second | Leaders that keep wasting views sit them out, and the client asks two at a time. |
| A log write of many segments waited for a new layout at each. A replica with small segments could not keep up with a liar's large blocks, and its log stayed over its limit. | Simulator seed 1366 | All the segments that a write needs are made at once, under one layout. |
| Views that passed in no time stretched the waits 60-fold, and final blocks shrank them slowly. One lying leader then held a healthy shard still for 8.5 s. | Simulator seed 1340 | Beyond 8-fold, a wait grows only with the time that views really take, and a quick final block cuts it back. |
| A shard whose block time lagged an hour said nothing about other shards' ids that its history had dropped, since by its own time they were not old. | Simulator seed 6036 | What is too old goes by the dropped ids as well as by their blocks. |
| The lab, pointed at a network that another process had only just started, gave up because the replicas had not yet written their pid files. | The tests on two cores | It waits ten seconds for them. |
| A log write across a limit on file size stopped the replica with "Invalid argument", which names no cause. | The independent check, on its third seed | It says that the file is too large. |
| A replica said nothing about another shard's id in a gap that it had never held, if its own shard's block time had lagged there. | Suspected after seed 6036, and shown with one replica among scripted peers | Peers say how far the history that they dropped reaches, and it believes three. It is still silent if fewer know, or if its own retention has passed the gap while block time lagged. |
| One lying replica could make the auditor hold 4 GiB for each shard that it was fetching. | Listing the limits | A size beyond what the manifest makes likely needs the word of three replicas. |
| Clients that did not read could each hold 16 MiB of a replica's memory, and there may be 2,048. | The same | They share 32 MiB, and the slowest are disconnected. |
| Each lying leader could leave 32 MiB of proposals with a replica, and many times that once decoded. | The same | All leaders share 32 MiB, counted as memory. |
| A replica's histogram of waits had no `+Inf` class, so Prometheus made no quantile of it, and the alert on it could never fire. | Trying the runbook under a real Prometheus | It has one. |
| A peer of another version or network was turned away in silence, exactly as a forger is, so a bad upgrade looked like a dead network. | Writing the guide to upgrading | Each end first says its version and network, and logs a mismatch. |
| A replica compared a certificate's votes with those that it held, and did not keep them, so it missed an equivocation whose second vote came later. | Reading, after the twins' test failed about one run in twelve | It keeps them. |
| A liar that sent the next leaders its plan and no header cost them their turns, since they then looked for the parent of a block that was already final. | Review | A final block's rehearsal is ignored. |
| One lying leader could halt its shard. It had its proposal pushed out of the room for unvouched ones and sent it again, and the view's time ran from each arrival. | The review as an attacker | A leader may not repeat a proposal that it has lost. |
| Two liars could stall their shard by asking again and again for a 16 MB proposal, or by sending long chains with false signatures. So could one cooperative, with 256 questions about entries on each of 63 connections. | The same | Each asker is charged for the time that it takes, and may have a fifth. |
| A cooperative's 64 connections each had a share of a replica's attention, and each a copy of every proof. When its frames filled the queues, another cooperative's client was hung up on. | The same | They share one allowance, and the greedy go first. |
| A liar of another shard could have a true slice checked and passed on without end. | The same | It is heard once for each block. |
| A stranger's idle connections could take all of a gateway's places or files. | The same | The oldest that has shown no token makes room, and files are kept back for the stores. |
| Any user of the machine could read a local network's accounts and logs. | The same | Their folders are the owner's alone. |
| Two liars could stall their shard with frames of 2 MB, all in the shortest messages, which take many times that once decoded. One of 16 MB took a replica to 460 MB. | The same review | Decoding is bounded in memory and timed, and a sender that has had its share is heard only in short frames. |
| One cooperative could stall its shard by repeating one long request. Every replica passed every copy on, ahead of its votes. | The same | Its long frames, and the repeats that are passed on, each have a quota. |
| Over a distance a client took a header for newer than it was, and sent to leaders that had already proposed. | Reading, after a cross-shard commit took 18 round trips | The manifest has the round trip, and senders aim ahead by it. |
| A few milliseconds of jitter on a round trip of 20 slowed the beat from 60 ms to 170. And a replica that had lagged took 461 ns for the network's round trip, and the rest for queueing. | 40 shards on separate machines | The declared round trip is the least, and may double without meaning anything. |
| After a leader whose clock was 2 s ahead, block time stood still, and nobody could guess who led next. | The rehearsal of four sites | A leader goes by the median of its shard's clocks. |
| At 142 shards the first load started half a million dials, and transfers took up to 23 s. Each of those links was then probed every 3 s. | 994 replicas on 94 cores | Over a distance they are dialled at the start. Links between shards are probed every two minutes. |
| A replica that was short of CPU could still be stalled by floods that it dropped, since nobody paid for reading and decrypting them. Nor did two liars pay for the sending of their own 16 MB proposals. | Attacks 25 and 26 on two cores, where three of their eight tests failed | Long reads are timed, and a link that has had a sixteenth rests. A block of over 1 MiB is served only once it has been vouched for. |
| A client that was short of CPU asked again for what it had not yet read, and fell ever further behind. Transfers took up to 17 s. | The check from outside, at full size | [Reads and feeds slow down](a-client-that-falls-behind.md), and reading comes first. |
| A lookup stops after 32 pages of history. Ids that the ledger had forgotten, and that lay in further pages, were called too old though their outcomes were there. A gateway would then show such a transfer as unknown. | Reading | History says which ids it has not searched for, and nothing is said of those. |
| Home could commit on an early vote, and then be cut off before its prepare had arrived. Once the other shard's history had moved on, it called the id too old, though its commit was still to come. A gateway then says `unknown`, and stops asking. | Reading | A shard calls none of a home's ids too old while its early votes to that home are overdue. |
| The lookup that first found a page of history to be damaged called that page's forgotten ids too old, though peers could refill it. | Reading | A lookup during which a gap opens calls nothing too old. |
| A replica could never fetch a snapshot from a moving shard if the first chunk took over about 600 ms to arrive. It repeated its question, and the repeat replaced the snapshot that it was about to go on with. | The same | A peer keeps the snapshot that it holds, if that is new enough. |
| Nor could it fetch a large one over a link of 14 Mbit/s. It repeated each question four times a second, and the copies filled the link. | The same | Its patience grows with its budgets, to a second. A link that needs longer for a chunk can still choke. |
| A replica that had lost its snapshot, and had 32,000 views in its log, stopped whenever it tried to save a peer's. It wrote the engine's whole journal as one record, of over 32 MiB. Replaying that journal also took time by the square. | The same | Each view is a record, and replay adds each by itself. |
| A gateway counted a request's retention from its making. One that was settled later than that was forgotten within 10 s, so a caller that was still repeating its key, as told, paid twice unless the key was a UUIDv7. | Reading | Retention counts from the settlement. |
| A replica that had lost its snapshot could trust a log that lacked its earlier votes. With two liars, and two peers still at genesis, it could vote again in those views and fork the shard. | The same | Each snapshot's certificate is also in the log, and the log is not trusted until the replica has reached every block that it calls final. |
| A gateway dropped a block that a receipt still needed, if that shard's time had lagged by over an hour. | The same | It counts the receipts that need each block. |
| A feed or a statement without a cursor was a 410 if the archive began with two gaps in a row. | The same | It begins after all of them. |
| A surge on a full machine could leave transfers later than 10 s: clients sent all of its first half second, and the shards lost their views over it. | One of three surges at full size | [Clients defer](a-queue-in-the-client.md) what a shard has no use for yet. |
| With that queue, what a gateway had accepted could wait in it for over 10 s. | A review with scripted shards, before any release | It is sent after 2 s, and a gateway that knows no rate yet accepts less. |
| A client that followed both of a shard's liars kept them if they sent each block with nothing of use in it. All its transfers to that shard then took 3 s. | One run of `liars` at full size, with 5 s waits from start to end | Both are replaced when only others have been first for a second. |
| Where the kernel's outgoing ports begin below 32768, `dev` could give a replica one of them, and find it taken. | Three tests, on such a machine | It asks the kernel. |
| On such a kernel the ports below its own could run out, and `dev` then found no free row among those. | `reserved_ports_never_overlap`, once | It tries ports from 2048 first. |
| One request that jumped the queue let a client send a slow shard any backlog, and transfers waited over 15 s. | Review, and then a scripted test | What [overtaking](a-queue-in-the-client.md#overtaking) excuses is bounded. |
| Two liars could keep a restarted replica from voting, and so halt their shard for good. | A review that read the code | [A wait that nothing restarts](rejoining-among-liars.md). |
| Five clocks that ran ahead for 2 s stopped a shard for the size of their error. | The same | [Block time may step back](dates-that-step-back.md). |
| `status`, readiness and the alerts called a shard up during both of those halts. | The same | [They take its pulse](a-shards-pulse.md). |
| A false snapshot took over 20 times its size in memory before it was checked, and a liar's frame did the same to a client. | The same | [Every decoding has a room](a-room-for-every-decoding.md). |
| Liars could lead every correct replica over one block by snapshots, and its outcomes were lost for ever. | A review that read the code | [Custody before a jump](custody-before-a-jump.md). |
| Liars could keep a returning replica from being heard, or spend waits and budgets that had grown in its absence. | The same | [No wait may grow beyond what the 10 s allow](waits-that-liars-cannot-grow.md). |
| Requests that a wrong clock had dated a month ahead kept their cooperative's queue full for a month. | The same | A replica drops what is dated too far ahead to be admitted. |
| A participant's two liars could draw all of a stream to themselves, so that a commit never arrived. They steered the guess at the next proposer, and a stream that was always new was never repeated. | An independent review | [The oldest batch's wait counts](streams-among-liars.md), and nothing renews it. |
| Ten false notices a second made a healthy shard unavailable. Early votes need no answer, and a slice with news was never acknowledged. | The same | A slice that repeats four batches is acknowledged, news or not. |
| A forged slice whose first batch fitted no block was chosen, cut to nothing and never checked, and so hid the true ones. Only about 250 bytes kept it from being small enough to be kept unchecked. | The same | A slice ranks by its batches only if the first of them fits. |
| 32 cooperatives could take all of a replica's seats with idle connections, and shut every other out. | The same | Whoever has the most seats gives one up. |
| Two clock errors, of 200 s in all, made home refuse a cooperative's ids for seven hours. The second date judged the gap that the first had left to be worthless. | The same | [The latest gaps are spared](dates-that-step-back.md#ids). |
| A request that was heavier than `queue_weight`, such as a closing, was answered "busy" for ever. | The simulator, once it changed accounts | A queue that is not full takes any one request. |
| Liars that voted late to finalize, while their shard needed them, made the waits of its next views seconds long. | The simulator, with `trickle` and then `stall` | [The bound on waits](waits-that-liars-cannot-grow.md) covers measured latency too. |
| Among keys that came late, a lookup settled one id however many it was asked for, and a replica seemed to have lost the rest. Late ids make spans wide, so it spent its 16 segments on the same useless ones each time. | The simulator with gateways, in 3 seeds | Segments that settle no id have an allowance of their own. Those seeds' roll calls take 3 to 7 rounds, where 40 were too few. |
| An idle replica kept more history on its disk than its limit. Its file of loose blocks was written only with a snapshot, so it kept fragments that had long been archived. | The simulator, in 7 of 20,000 seeds | The file is also written again when it is over the limit and out of date. |
| The body that had paid got a 409 while another body of its key was open at that gateway. | Four seeds of the simulator's gateways, and a check from outside | Only the ledger's decision refuses a body. Until then the answer is a 503. |
| Repeats of old keys at a new gateway went at 20 a second, and some waited for over 30 s. | A check from outside | [Rosters, lookups that wait their turn, and a way round the window](repeats-of-old-keys.md). |
| Requests that a client's wrong clock had dated ahead kept its window full for 15 s after the clock was put right. | Simulator seed 111552, at `514f0b0` | A full window gives them up as unknown. |
| A gateway whose clock had been wrong for a moment held a new key for 15 s, and then refused it for that clock. It waited for replicas that had missed its one question about the id. | A review of the simulator, which gave gateways 20 s | They are asked again, and the clocks are judged again meanwhile. The simulator allows 10 s. |
| A payroll without its record paid twice if block time stepped back, and a liar sent an earlier attempt when that attempt's date came. | An audit, with a test on a real network | [A payroll's ids are bound to an era](ids-bound-to-an-era.md). |
| A copy of a payroll under another name could be begun while its shard was halted, on the word of replicas that were behind, and paid again afterwards. | An audit | Without `--name` or `--key`, a payroll begins only after a pulse. |
| A gateway that had just restarted asked for signatures on a transfer that another gateway had completed. | `only_the_ledger_calls_a_transfer_unsigned`, on a busy machine | A repeat waits for the ledger's word, as a first call does. |
| A slice that a liar swallowed was repeated only after 2 s, and transfers ran out their vote's deadline again and again. Pressure had tripled the interval by which a repeat was timed, although blocks came as fast as ever. | Simulator seed 203543 with gateways, at `ee78c8a` | An idle stream is also repeated after four blocks, if four usual intervals have passed. |
| A liar that only repeated a vote for a view long past counted as present, so its turns were waited for. | `attack_26_a_liar_floods_its_peer_with_forged_votes`, at 76 blocks against 86, after the changes to pace | Only a recent vote shows that a leader is back. |
| The liars of nine shards could halt another. They padded true slices with their streams' past, until no leader's plan fitted a frame. | A review as an attacker | A slice is stripped of its past on arrival. |
| A cooperative's lookups could fill the queue in which another shard's slices wait, with the proofs that they fetched. | The same | Slices have a queue of their own. |
| Two liars could hand the relay's place to and fro by answering one ping again and again, and so never be deposed. | The same | One survey moves the relay once. |
| A lying leader's block that claimed to have work shortened the wait for the next leader, who then lost its view. | The same | The wait allows for each possible parent. |
| A liar's flood could fill the engine's one queue, which then dropped correct replicas' votes. | The same | Each peer has its own part of it. |
| Two liars could keep a shard from deciding anything for over 10 s. They showed each view's nullification to all but the next leader, who was a vote short because the last leader had never voted. | The same | A replica that has not voted to nullify sends everyone the certificate, and one that gives up on a notarized view is sent that certificate. With the same liars the slowest transfer takes 1 s, 20 ms apart. |
| A replica that returned to a pile of notarized blocks asked for hundreds at once, and each answer had 64. Its peers spent over 10 s on a million copies. | `a_pile_of_notarized_blocks_does_not_hold_up_the_replica_that_missed_it`, after the last fix had changed its timing | It asks for four at a time, and is back in 1.5 s. Its peers keep their latest certificates for it, even once they have told everyone. |
| A lying source could pad a proof with 2 MB of made-up headers, which the relay copied to each of its clients. | The review as an attacker | A relayed proof has at most 64. |
| A liar could switch off the hand-over between leaders. It filled a block with forgeries, the leader handed on the rest unchecked, and the next closed that leader's lanes for a minute. | The review as an attacker | Second-hand copies have lanes of their own. Not handing them on at all was tried first: 3% fewer transfers committed under overload, and one waited 4.9 s where 4.7 s is the bound. |
| A client shunned a correct relay for 10 s when a link lost one answer of a feed, since the next seemed to leave entries out. With two replicas faulty, it then had no quorum to say "never decided". | Simulator seed 524071 with gateways, at `cda43f4`. The false accusation was in 43 of 300 seeds | A gap among the answers to a standing question only ends that question. |
| One leader that dated its block ahead could abort a healthy transfer with an old key. | A review of the leases | [A vote is late only on three leaders' word](deadlines-need-three-leaders.md). |
| A slow shard with its quorum had transfers aborted as `shard_unavailable`. | `replicas_come_back_from_empty_old_and_corrupted_disks`, on a crowded machine | [Patience after an absence, and a wait before the abort](a-slow-shard-is-not-gone.md). |
| The simulator blamed the network for its own impatience. A request that a wrong clock had dated ahead committed during the inquest or the wait for quiet. That wait began while gateways were still sending. Keys that a full gateway had refused were counted as late. | Seeds 302745, and 404417 and 404114 with gateways, at `5029001`; seed 508011 at `cda43f4` | It settles such requests first, and times each hold from its start. A refused key's 10 s begin later, but only while its gateway is ending others. |
| The checker called a true hold unexplained. A co-payer's shard had pledged, home came back from an outage with the id forgotten, and the gateways said `too_late`. The checker then dropped the transfer altogether, although its pledge lasts until home's release. | Seeds 829095 and 831161 with gateways, at `433279d`. Neither allows time after an outage. The pledges ended 0.6 s and 1.6 s after the last `too_late` | Such a transfer may hold what an expired one may: a co-payer's debit, from its sending until 10 s after the answer, and nothing at home. |
| The simulator called a gateway late with a key whose co-payer's signature the other gateway was still refusing as overload. That one took it at 25.3 s, home committed at 27.2 s, and the first had the receipt at 29.7 s. Its 10 s had been counted from 18.3 s. | Seed 830071 with gateways, at `433279d` | A gateway that lacks the signatures has the same 10 s as the one that is given them, but they begin by the key's expiry, when it can send the withdrawal itself. The last 2.5 s are real, and remain: a lookup drops another shard's proof that comes before the request's body, and here got it again only by dialling that shard. |
| A wiped replica voted before its mark of amnesia was removed. Killed in between, it came back with amnesia, and two more lost disks then stopped its shard for good. | The [outside check](../runs/the-outside-check.md) of `a997010` | It saves the snapshot that ends amnesia first, and votes afterwards. Syncing only the log would be quicker, but would need a second argument for safety. |
| With 280 machines in four sites, the plan left 25 empty and gave 25 two replicas. Ties went to the first sites, and the last could not catch up. | Planning a machine for each replica | Among equal machines, the idler site goes first. |
