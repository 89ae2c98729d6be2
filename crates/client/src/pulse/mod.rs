//! Proof that a shard would decide a request now, even if it has none.
//!
//! Every replica is asked for the next block that it proposes and that becomes final. A certificate
//! proves each answer final, and its view proves who led it. Once more than f leaders have answered,
//! one of them is correct. Its block was proposed after the question, and had room for what waited.
//!
//! No date comes into it, and no f replicas can make it succeed or fail.

mod sharing;
mod watch;

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tallyport_protocol::{CooperativeId, FAULTS, Header, Network, ReplicaId, ShardId};

pub(crate) use self::sharing::Takings;
pub use self::watch::PulseWatch;
use crate::{Client, Error};

/// A shard that has no pulse for this long is taken to be stalled. It is half of the time within
/// which an outcome is promised, and a healthy shard needs about a second at most.
pub const PULSE_PATIENCE: Duration = Duration::from_secs(5);

/// A final block that was proposed after it was asked for. It is higher than every block that was
/// final by then, whether this client had seen that one or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pulse {
    /// Its height.
    pub height: u64,
    /// Its date, which a quorum's clocks agreed with.
    pub time_ms: u64,
    /// By how much, at least, that date is ahead of this machine's clock. Negative if it is behind.
    pub ahead_ms: i64,
    /// Its [booked date](tallyport_protocol::booked).
    pub booked_ms: u64,
}

impl Pulse {
    /// By how much the block is booked after its own date, or before it if negative. That means nothing on an empty shard.
    pub fn booked_ahead_ms(&self, network: &Network, shard: ShardId) -> Option<i64> {
        let ahead_ms = self.booked_ms.checked_signed_diff(self.time_ms).unwrap_or(i64::MIN);
        (!network.residents(shard).is_empty()).then_some(ahead_ms)
    }
}

impl Client {
    /// Proves that a shard decides, which takes three of its blocks. Reads that start afterwards
    /// reflect all that the shard had committed before the call, to any client.
    ///
    /// Fails with [`Error::Unavailable`] after [`PULSE_PATIENCE`], or as soon as too few replicas
    /// can be reached. So a caller that tries again should pause first. Any number may call at once:
    /// they share one taking of the pulse, which waits up to a second for any that is under way.
    pub async fn pulse(&self, shard: ShardId) -> Result<Pulse, Error> {
        self.next_taking(shard).await.ok_or(Error::Unavailable(shard))
    }

    /// The [pulse](Self::pulse) of a cooperative's home. If that shows that the cooperative has moved, it takes the new home's.
    pub async fn pulse_of(&self, cooperative: CooperativeId) -> Result<Pulse, Error> {
        loop {
            let network = self.network();
            let home =
                network.shard_of(cooperative).ok_or(Error::NoSuchCooperative(cooperative))?;
            let pulse = self.pulse(home).await;
            if !self.network.has_moved_since(cooperative, network.epoch()) {
                return pulse;
            }
        }
    }

    /// That [pulse](Self::pulse_of) for a read, which waits no longer than the client's [deadline](crate::Config::deadline).
    /// So a failure does not show that the shard is stalled.
    pub async fn pulse_in_time(&self, cooperative: CooperativeId) -> Result<Pulse, Error> {
        let clock = &self.shared.clock;
        let deadline = clock.elapsed().saturating_add(self.deadline);
        tokio::select! {
            biased;
            pulse = self.pulse_of(cooperative) => pulse,
            () = clock.sleep_until(deadline) => Err(Error::Unavailable(self.readable(cooperative)?)),
        }
    }

    async fn take_pulse(&self, shard: ShardId) -> Option<Pulse> {
        let asked_ms = self.shared.clock.unix_ms();
        let asked = shard.replicas().map(|replica| self.next_block_of(replica, PULSE_PATIENCE));
        let led = FuturesUnordered::from_iter(asked).filter_map(|answer| ready(answer.ok()));
        let led: Vec<_> = led.take(FAULTS + 1).collect().await;
        let highest = led.iter().max_by_key(|header| header.height).filter(|_| led.len() > FAULTS);
        let header @ &Header { height, time_ms, .. } = highest?;
        let (ahead_ms, booked_ms) = (self.ahead_ms(time_ms, asked_ms), header.booked_ms());
        Some(Pulse { height, time_ms, ahead_ms, booked_ms })
    }

    /// Waits for a final block that this replica has led, higher than any that this client had seen
    /// of its shard. That proves that it takes part in consensus, and that its peers accept it.
    pub async fn next_block_of(
        &self,
        replica: ReplicaId,
        patience: Duration,
    ) -> Result<Header, Error> {
        self.network.replica(replica).ok_or(Error::NoSuchReplica)?;
        let asked = self.start(|core, now| core.lead(now, replica, now.saturating_add(patience)));
        self.once_kept(asked).await.map_err(|_| Error::Unavailable(replica.shard))
    }

    /// How far ahead of ours another clock is at least, given a reading of it from since `asked_ms`.
    pub(crate) fn ahead_ms(&self, reading_ms: u64, asked_ms: u64) -> i64 {
        let nearest_ms = reading_ms.max(asked_ms).min(self.shared.clock.unix_ms());
        reading_ms.checked_signed_diff(nearest_ms).unwrap_or(i64::MAX)
    }
}
