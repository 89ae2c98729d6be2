//! What is done after every event, on every tick, and for every final block.

use std::{iter, time::Duration};

use futures::TryFutureExt;
use tallyport_ledger::Branch;
use tallyport_protocol::{Digest, ShardId};

use super::{Done, Node};
use crate::{chain::Finalized, host::timeline::Step, messages::PeerMessage, storage::marker::Mark};

/// How often the slow timers are looked at.
const TICK: Duration = Duration::from_millis(100);

/// No block is executed while the disk is this far behind.
const MAX_LOG_BACKLOG_BYTES: u64 = 64 << 20;

impl Node {
    /// Does whatever has become possible, and returns when to look again.
    pub(super) fn advance(&mut self) -> Duration {
        let now = self.host.clock.elapsed();
        self.follow_tip();
        self.check_tip_for_lost_vote();
        self.heed_epoch(now);
        self.set_fork_aside_if_superseded();
        if self.next_tick <= now || self.pacemaker.was_clock_set(&*self.host.clock, now) {
            self.next_tick = now + TICK;
            self.tick(now);
        }
        if self.storage.log().backlog_bytes() > MAX_LOG_BACKLOG_BYTES
            || self.storage.is_marking()
            || self.halt.fork.is_some()
        {
            return self.next_tick;
        }
        let mut missing = Vec::from_iter(self.apply_final_blocks());
        self.seek_shown(&mut missing, now);
        if missing.is_empty() && self.chain.is_behind() {
            missing.extend(self.apply_final_blocks());
        }
        self.sync.follow_leads(&mut self.chain, self.storage.log(), &mut missing);
        self.follow_tip();
        self.rejoin_if_ready();
        let wakes = [
            // Without answers the engine neither proposes a block nor votes for one.
            if self.takes_part() {
                self.with_consensus(|consensus, cx| consensus.answer_engine(cx, &mut missing))
            } else {
                None
            },
            self.fetch(missing),
            self.consensus.retry(now),
            self.with_consensus(|consensus, cx| consensus.chase_certificates(cx, now)),
            // Nor does one that rejoins give up on a view, whose block a witness may know to be final.
            if self.sync.is_rejoining() {
                None
            } else {
                self.with_consensus(|consensus, cx| consensus.watch_view(cx, now))
            },
            self.send_slices(),
            self.send_previews(now),
            self.collect_proofs(now),
        ];
        self.hand_on_leftovers(now);
        // Blocks wake a replica that votes often enough, and each wake-up costs more than a tick.
        let tick =
            self.next_tick + if self.sync.is_rejoining() { Duration::ZERO } else { TICK * 2 };
        wakes.into_iter().flatten().fold(tick, Duration::min)
    }

    fn fetch(&mut self, missing: Vec<Digest>) -> Option<Duration> {
        let Self { host, post, chain, sync, rng, .. } = self;
        post.deliver(sync.fetch(host, chain, post, missing, rng));
        self.sync.next_fetch_due()
    }

    fn send_slices(&mut self) -> Option<Duration> {
        let Self { host, post, chain, consensus, relay, rng, .. } = self;
        if relay.take_due_slices(chain.tip(), host.clock.elapsed()) {
            let schedule = self.pacemaker.schedule(chain, &*host.clock, consensus.progress());
            let turnout = consensus.turnout(chain.tip().view);
            post.deliver(relay.slices(host, chain, schedule, turnout, rng));
        }
        relay.slices_due()
    }

    fn send_previews(&mut self, now: Duration) -> Option<Duration> {
        for (shard, previews) in self.mempool.due_previews(now) {
            let (network, date_ms) = (&self.host.network, self.schedule().date_ms());
            self.post.deliver([self.relay.address_previews(network, shard, previews, date_ms)]);
        }
        self.mempool.next_previews_due()
    }

    fn hand_on_leftovers(&mut self, now: Duration) {
        let Self { host, post, chain, mempool, rng, .. } = self;
        let progress = self.consensus.progress();
        let proposal = chain.executed_proposal(progress.view);
        let open_view = progress.view + u64::from(proposal.is_some());
        let has_slow_disk = self.consensus.has_slow_disk();
        if progress.is_voting && mempool.ends_slow_view(open_view, has_slow_disk, now) {
            let schedule = self.pacemaker.schedule(chain, &*host.clock, progress);
            let mut gather = |parent: Branch<'_>| mempool.leftovers(host, schedule, parent, rng);
            let leftovers = proposal.and_then(|it| chain.on_branch(it, &mut gather));
            post.deliver(leftovers.unwrap_or_else(|| gather(chain.ledger().settled())));
        }
    }

    fn collect_proofs(&mut self, now: Duration) -> Option<Duration> {
        self.post.deliver(self.relay.due_proofs(now));
        self.relay.next_proofs_due()
    }

    /// The tip may have come as a snapshot.
    fn check_tip_for_lost_vote(&mut self) {
        if let Some(certificate) = self.chain.certificate() {
            let view = self.chain.tip().view;
            self.sync.saw_signers(&self.host, view, certificate);
            self.on_lost_vote(self.sync.lost_vote(&self.host, view, certificate));
        }
    }

    /// Starts the engine once that is safe, or necessary.
    fn rejoin_if_ready(&mut self) {
        if !self.term.is_seated || self.storage.is_marking_format() {
            return;
        }
        // It has lost no vote, and a new term has begun.
        if !self.sync.is_rejoining() && !self.consensus.is_voting() {
            self.start_engine(iter::empty());
        }
        if !self.sync.is_rejoining() || self.halt.is_on() || self.sync.awaits_shown(&self.chain) {
            return;
        }
        self.check_tip_for_lost_vote();
        let (amnesia, now) = (self.storage.has_amnesia(), self.host.clock.elapsed());
        let silent = self.sync.silent_peers();
        if let Some(overheard) = self.sync.rejoin_if_ready(&self.host, &self.chain, amnesia, now) {
            silent.into_iter().for_each(|peer| self.pacemaker.hung_up(peer));
            self.start_engine(overheard);
        }
    }

    /// Starts it at once, since the marker shows that no vote has been lost.
    pub(super) fn carry_on(&mut self, mark: Mark) {
        self.sync.carry_on(&self.chain, self.host.clock.elapsed());
        self.post.deliver(self.sync.ask_for_missed(
            self.host.me,
            &self.chain,
            self.host.clock.elapsed(),
        ));
        self.with_consensus(|_, cx| cx.inherit(mark.notes));
        self.start_engine(iter::empty());
    }

    fn start_engine(&mut self, overheard: impl Iterator<Item = (u8, Vec<u8>)>) {
        // The blocks that it has caught up with may be in nothing but the log's buffer.
        self.storage.history().owe_sync();
        self.with_consensus(|consensus, cx| consensus.start(cx, overheard));
        self.post.to_shard(&PeerMessage::Back);
    }

    fn tick(&mut self, now: Duration) {
        // A little at a time, so that neither the start nor the first busy block waits for it.
        // A replica that has restarted leads again within a second, and needs its links by then.
        for shard in self.unprepared.by_ref().take(5).map(ShardId) {
            self.host.tag_keys.prepare(shard);
            // A dial takes several round trips, and the first load would otherwise start them all.
            if !self.pacemaker.pace().crossing().is_zero() && shard != self.host.me.shard {
                shard.replicas().for_each(|replica| self.post.connect(replica));
            }
        }
        if self.consensus.is_voting() {
            // A shard that is stalled needs no new vote, and the marker must not expire for that.
            self.storage.marker().renew_if_older(now.saturating_sub(TICK));
            let interval = self.pacemaker.pace().interval() + self.pacemaker.pace().leeway();
            self.post.deliver(self.relay.due_copies(&self.host, &self.chain, interval));
        } else {
            self.storage.flush_log();
        }
        self.ask_witnesses(now);
        self.dial_older_shards();
        self.remind_of_term(now);
        if let Some(own) = self.chain.notarization() {
            self.sync.on_notarized(&self.host, &self.chain, self.host.me.index, own, &mut self.rng);
        }
        self.post.deliver(self.pacemaker.retell_clock(&*self.host.clock, now));
        self.admission.allow_for_waits(self.pacemaker.pace().leeway());
        let pace = self.pacemaker.pace();
        self.relay.allow_for_lag(pace.leeway() + pace.slowdown() * 3 / 2);
        self.with_service(|service, cx| {
            service.answer_waiting(cx);
            service.resume_lookups(cx);
        });
        while let Some(probe) = self.inspection.next_probe() {
            _ = probe.send(self.vitals());
        }
        self.post.deliver(self.sync.tend_download(&self.host, &self.post));
        self.storage.history().look(|it| self.post.arriving(it));
        self.sync.expire_exports(now);
        self.mempool.tick(now);
        let settled = self.chain.ledger().settled();
        self.post.deliver(self.mempool.steps.seating.tick(&self.host, settled, now));
        self.remind_of_epoch(now);
        self.tend_jumps(now);
        let (host, is_past) = (&self.host, self.sync.is_past_lost_votes());
        if self.storage.jump_copies().are_saved(self.chain.jumps())
            && let Some(save) = self.storage.checkpoint_if_due(&mut self.chain, host, is_past)
        {
            self.chores.start(save.map_ok(Done::Checkpoint));
        }
        if let Some(save) = self.accusations.save(self.consensus.caught()) {
            self.chores.start(save.map_ok(Done::Accused));
        }
        let work = self.storage.back_up_if_due(&self.chain, now);
        self.back_up(work);
    }

    /// Applies every block that is known to be final, up to one that is missing, which it returns.
    fn apply_final_blocks(&mut self) -> Option<Digest> {
        let height = self.chain.tip().height;
        let missing = loop {
            if let Some(fork) = self.chain.forked() {
                let rival = fork.0[1].certified.header.digest();
                self.on_fork(Some(fork.into()));
                // Asking for it brings a state to take the tip's place.
                break self.chain.is_superseded(&self.host.network).then_some(rival);
            }
            match self.chain.finalize(Some(self.storage.log())) {
                Ok(blocks) if blocks.is_empty() => break None,
                Ok(blocks) => {
                    self.follow_tip();
                    if let Some(tip) = self.chain.certified().filter(|_| self.consensus.is_voting())
                    {
                        let now = self.host.clock.elapsed();
                        self.post.deliver(self.service.take_pulse(&blocks, &tip, now));
                    }
                    blocks.into_iter().for_each(|block| self.on_final(block));
                }
                Err(missing) => break Some(missing),
            }
        };
        if self.chain.tip().height > height {
            self.on_new_tip();
        }
        missing
    }

    fn on_final(&mut self, finalized: Finalized) {
        let (host, post, block) = (&self.host, &self.post, &finalized.block);
        Step::Final(block.header.height).note(block.header.view);
        post.deliver(self.consensus.watch_final(&block.header));
        if self.consensus.is_voting() {
            if let Some(decided) = &finalized.decided {
                self.service.announce(post, decided);
                post.deliver(self.relay.publish(host, decided));
                self.relay.decided(host, decided, &mut self.rng);
            }
            let date_ms = self.pacemaker.date_ms(&*host.clock);
            let elapsed_ms = self.chain.ledger().settled().elapsed_ms(date_ms);
            self.inspection.count_work(&finalized, elapsed_ms, host.clock.elapsed());
            self.pacemaker.score(block, finalized.weight, &*host.clock);
        }
        self.sync.saw_final(block);
        self.mempool.finalized(host, self.chain.ledger().settled(), &block.inputs);
        self.storage.record(finalized);
    }

    fn on_new_tip(&mut self) {
        let Self { host, chain, consensus, .. } = self;
        self.storage.history().follow(chain.ledger().catalog());
        chain.certified().iter().for_each(|tip| consensus.watch_certificate(host, tip));
        if consensus.is_voting() {
            let has_work = chain.newest_before(chain.tip().view + 1).has_work;
            self.pacemaker.read_pressure(has_work, &*host.clock);
            self.relay.owe_slices(self.pacemaker.pace(), host.clock.elapsed());
            self.send_slices();
        }
        self.with_service(|service, cx| service.answer_waiting(cx));
        self.mempool.sweep(&self.host, self.chain.ledger().settled());
    }
}
