//! What the parts say of themselves, put together.

use tallyport_net::Rights;
use tallyport_protocol::{
    Program,
    wire::{Hindrance, Status},
};

use super::Node;
use crate::{admission::Throttle, inspection::Vitals};

impl Node {
    pub(super) fn status(&self, asker: &Rights) -> Box<Status> {
        let (tip, clock) = (self.chain.certified(), &self.host.clock);
        let resting = self.admission.resting(clock.elapsed()).map(|it| (it, Hindrance::OverShare));
        let held_back = self.mempool.overloaded(clock.elapsed()).chain(resting);
        let executed = self.chain.ledger().settled().next_network();
        let is_shut = Throttle::new(self.storage.history().health()).of(self.pacemaker.room()) == 0;
        Box::new(Status {
            streams: Vec::from_iter(self.chain.ledger().stream_heads().filter(|_| tip.is_some())),
            books: self.chain.certified_books().map(|it| it.roots).unwrap_or_default(),
            tip,
            view: self.consensus.progress().view,
            voting: self.takes_part(),
            heard_voting_in: self.consensus.heard_voting_in(),
            clock_ms: clock.unix_ms(),
            equivocations: self.consensus.caught(),
            work: self.inspection.work().clone(),
            held_back: held_back.filter(|&(who, _)| asker.may_read(who)).collect(),
            ready_nominees: self.term.ready_nominees(clock.elapsed())
                | if is_shut { Status::NO_ROOM } else { 0 },
            program: Program::own(),
            fork: self.halt.fork.clone(),
            rekeys: asker
                .cooperatives
                .iter()
                .filter_map(|&it| executed.rekey_of(it))
                .cloned()
                .collect(),
        })
    }

    pub(super) fn vitals(&self) -> Vitals {
        let (ledger, now) = (self.chain.ledger(), self.host.clock.elapsed());
        let streams = self.host.network.shards().map(|shard| (shard, ledger.unacknowledged(shard)));
        let waiting = streams.filter(|(_, batches)| !batches.is_empty());
        Vitals {
            tip: self.chain.tip().clone(),
            clock_ms: self.host.clock.unix_ms(),
            pulse_age: self.service.pulse_age(now),
            final_view: self.chain.latest_final_view(),
            is_absent: self.chain.tip().absent & (1 << self.host.me.index) != 0,
            view: self.consensus.progress().view,
            voting: self.takes_part(),
            is_forked: self.halt.fork.is_some(),
            has_proof_of_fork: self.halt.fork.is_some() || self.halt.has_superseded,
            lacks_shown_block: self.halt.lacks_block,
            amnesia: self.storage.has_amnesia(),
            caught: self.consensus.caught().iter().map(|proof| proof.replica).collect(),
            work: self.inspection.work().clone(),
            undecided: ledger.settled().undecided().count(),
            unacknowledged: waiting
                .map(|(to, batches)| (to, batches.end - batches.start))
                .collect(),
            backup_height: self.storage.backup_height(),
            log_backlog_bytes: self.storage.log().backlog_bytes(),
            log_syncs: self.storage.log().syncs(now),
            core_times: self.host.clock.core_times().unwrap_or_default(),
            clients: self.service.client_count(),
            setbacks: self.host.setbacks.counts(),
            archive: self.storage.health(),
            usage: self.admission.usage(now),
        }
    }
}
