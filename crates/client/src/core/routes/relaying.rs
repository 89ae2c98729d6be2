//! The routes of a client that talks only to its home: giving the [relay](crate::core::relay)'s place
//! to the replica that has earned it.

use std::time::Duration;

use tallyport_protocol::{
    ReplicaId, RequestKey, ShardId,
    wire::{Serial, ToReplica},
};

use super::{Followed, REDUNDANCY, Routes, TIP_GOOD_FOR};
use crate::{clock::Moment, core::relay::Verdict};

/// How long the relay may owe a block that the other followed replica has sent, or half of what the
/// block's decisions took if that is longer.
const RELAY_SILENCE: Duration = Duration::from_millis(60);

/// For how long a second replica is followed after a decision was late.
const ALERT_FOR: Duration = Duration::from_secs(1);

impl Routes {
    pub fn stays_home(&self) -> bool {
        self.relay.is_some()
    }

    /// Whether this is a shard that the client does not follow.
    pub fn is_abroad(&self, shard: ShardId) -> bool {
        self.relay.as_ref().is_some_and(|relay| relay.home != shard)
    }

    pub fn relay(&self) -> Option<ReplicaId> {
        self.relay.as_ref()?.holder()
    }

    /// Whether a correct replica could have sent this shard's decisions.
    pub fn may_speak_for(&self, from: ReplicaId, shard: ShardId) -> bool {
        from.shard == shard || (self.stays_home() && !self.is_abroad(from.shard))
    }

    /// Asks a replica of any shard for a decision.
    pub fn look_up(&mut self, now: Moment, replica: ReplicaId, key: RequestKey) {
        if self.is_abroad(replica.shard) {
            self.visits.asked(now, replica);
        }
        self.outbox.lookup(replica, key);
    }

    /// Follows a second replica of home for a while, because a decision is late.
    pub fn alert(&mut self, now: Moment) {
        self.alert_until = now + ALERT_FOR;
        self.relay.as_ref().map(|relay| relay.home).into_iter().for_each(|it| self.follow(now, it));
    }

    /// Follows only the relay, if home's news is fresh and nothing has been late. Returns whether that is so.
    pub(super) fn rest_standby(&mut self, now: Moment) -> bool {
        let Some(relay) = self.relay().filter(|_| self.alert_until <= now) else { return false };
        let route = &mut self.shards[relay.shard.index()];
        let is_calm = route.tip.as_ref().is_some_and(|(_, at)| now < *at + TIP_GOOD_FOR);
        for standby in route.followed.extract_if(.., |it| is_calm && it.replica != relay) {
            self.outbox.send(standby.replica, &ToReplica::Follow(false));
        }
        is_calm
    }

    /// Notes that a replica of home was first with another shard's proof that was overdue.
    pub fn relayed_first(&mut self, now: Moment, from: ReplicaId) {
        if let Some(relay) = &mut self.relay
            && relay.holder() != Some(from)
            && relay.depose(now)
        {
            self.appoint(now, from);
        }
    }

    pub fn pong(&mut self, now: Moment, from: ReplicaId, serial: Serial, date_ms: u64) {
        if !self.is_abroad(from.shard) {
            self.shards[from.shard.index()].soundings.answered(from, serial, date_ms);
        }
        let nearer = self.relay.as_mut().and_then(|relay| relay.pong(now, from, serial));
        if let Some(nearer) = nearer.filter(|it| self.shards[it.shard.index()].is_usable(now, *it))
        {
            self.appoint(now, nearer);
        }
    }

    /// Deals with a false certificate of another shard. Returns whether its sender may be innocent.
    pub fn excuses_false_proof(&mut self, now: Moment, from: ReplicaId) -> bool {
        match self.relay.as_mut().map(|relay| relay.judge(now, from)) {
            Some(Verdict::Warn) => {
                self.outbox.send(from, &ToReplica::Distrust);
                self.replacements.entry(from.shard).or_default().push(from);
                true
            }
            Some(Verdict::Excused) => true,
            Some(Verdict::Guilty) | None => false,
        }
    }

    /// Makes a followed replica the relay if there is none, and looks for a nearer one now and then.
    pub(super) fn keep_relay(&mut self, now: Moment) {
        let Some(relay) = &mut self.relay else { return };
        let (route, is_vacant) = (&mut self.shards[relay.home.index()], relay.holder().is_none());
        if let Some(serial) = relay.survey(now) {
            route.soundings.pinged(now, serial);
            for replica in relay.home.replicas().filter(|&it| route.is_usable(now, it)) {
                self.outbox.send(replica, &ToReplica::Ping(serial));
            }
        }
        if let Some(&Followed { replica, .. }) = route.followed.first().filter(|_| is_vacant) {
            self.appoint(now, replica);
        }
    }

    /// Gives the relay's place to a followed replica that was first with a block, if the relay has long
    /// been in debt, or has long been silent and owes an earlier block too.
    pub(super) fn watch_relay(
        &mut self,
        now: Moment,
        first: ReplicaId,
        height: u64,
        awaited: Duration,
    ) {
        let route = &self.shards[first.shard.index()];
        let patience = self.eased(first.shard, RELAY_SILENCE.max(awaited / 2));
        let relay = route.followed.iter().find(|it| Some(it.replica) == self.relay());
        let Some(&Followed { debt: Some((owed, since)), heard, .. }) = relay else { return };
        let failing_since = if owed < height { since.min(heard) } else { since };
        if route.follows(first) && failing_since + patience <= now {
            self.relayed_first(now, first);
        }
    }

    /// Tells a replica that it is followed no more.
    pub(super) fn unfollow(&mut self, replica: ReplicaId) {
        self.outbox.send(replica, &ToReplica::Follow(false));
        if let Some(relay) = self.relay.as_mut().filter(|relay| relay.holder() == Some(replica)) {
            relay.lost(replica);
            self.outbox.send(replica, &ToReplica::Relay(false));
        }
    }

    /// Makes a replica of home the relay. If it was not followed, it is now, in place of a replica in
    /// its own site or else of the old relay.
    fn appoint(&mut self, now: Moment, replica: ReplicaId) {
        let Some(relay) = &mut self.relay else { return };
        let (old, route) = (relay.holder(), &mut self.shards[replica.shard.index()]);
        relay.appoint(now, replica);
        old.into_iter().for_each(|old| self.outbox.send(old, &ToReplica::Relay(false)));
        if !route.follows(replica) {
            if route.followed.len() == REDUNDANCY {
                let followed = route.followed.iter().map(|it| it.replica);
                let spare =
                    followed.max_by_key(|&it| (route.share_a_site(it, replica), Some(it) == old));
                route.followed.retain(|it| Some(it.replica) != spare);
                spare.into_iter().for_each(|it| self.outbox.send(it, &ToReplica::Follow(false)));
            }
            route.followed.push(Followed { replica, debt: None, heard: now });
            self.outbox.send(replica, &ToReplica::Follow(true));
        }
        self.outbox.send(replica, &ToReplica::Relay(true));
        if route.in_use {
            self.replacements.entry(replica.shard).or_default().push(replica);
        }
    }
}
