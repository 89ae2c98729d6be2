//! What has been promised about time moves with a cooperative.
//!
//! | Promise | How it is kept |
//! |---|---|
//! | No reservation, once-key or credit's return window ends early | They go by the cooperative's [own clock](OwnClock), which goes on from the source's |
//! | A period that has ended gets no more entries | The destination books no later block before the source's last |

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{CooperativeId, Header, Network, Pausing, ShardId};

use crate::books::Books;

/// A cooperative's steady clock. It is its shard's until the cooperative moves, and stands still during the handover.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct OwnClock {
    /// How far it is ahead of its shard's.
    offset_ms: i64,
    /// The whole days by which its return window has aged, if it has moved.
    pub day: Option<u64>,
}

impl OwnClock {
    /// What it shows when its shard's shows this.
    pub fn at(self, shard_ms: u64) -> u64 {
        shard_ms.saturating_add_signed(self.offset_ms)
    }

    /// What its shard's shows when it shows this.
    pub fn on_shard(self, own_ms: u64) -> u64 {
        own_ms.saturating_sub_signed(self.offset_ms)
    }
}

/// A cooperative's times as it leaves its shard.
#[derive(Clone, Copy, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Times {
    /// Its own clock, as far as a correct leader has seen that come.
    steady_ms: u64,
    day: u64,
    booked_ms: u64,
}

impl Books {
    /// The time from which a slot's deadlines are set.
    pub fn own_now_ms(&self, slot: usize) -> u64 {
        self.cooperatives[slot].added.clock.at(self.steady_clock().now_ms())
    }

    /// The time up to which they have passed.
    pub fn own_witnessed_ms(&self, slot: usize) -> u64 {
        self.cooperatives[slot].added.clock.at(self.steady_clock().witnessed_ms())
    }

    /// The times of a slot whose cooperative has left, given the block that has executed the move.
    pub fn times_of(&self, slot: usize, last: &Header) -> Times {
        let day = self.cooperatives[slot].added.clock.day.unwrap_or(self.return_window.day());
        Times { steady_ms: self.own_witnessed_ms(slot), day, booked_ms: last.booked_ms() }
    }

    /// Begins to serve a cooperative that has been installed, and tells every shard.
    pub fn arrived(&mut self, network: &Network, shard: ShardId, id: CooperativeId, times: Times) {
        let slot = network.slot(shard, id).expect("it has moved here");
        let offset_ms = times.steady_ms.wrapping_sub(self.steady_clock().now_ms()).cast_signed();
        self.cooperatives[slot].added.clock = OwnClock { offset_ms, day: Some(times.day) };
        self.added.least_booked_ms = self.added.least_booked_ms.max(times.booked_ms);
        self.added.pauses.end_wait(id);
        self.return_window.forget_digest();
        network.shards().filter(|&it| it != shard).for_each(|home| self.standing.invite(home));
        if network.rules().standing_vote_ms > 0 {
            self.give_standing_votes();
        }
        self.tell_all(shard, &Pausing::Arrived(id));
    }
}
