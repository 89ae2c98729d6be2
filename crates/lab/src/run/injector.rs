//! Carries out a schedule of faults on real processes.
//!
//! A replica that was paused or cut off is out until that ends, one that was killed until it is
//! voting again, and a liar throughout. A strike at a replica that is out, or one that would put
//! more of a shard out than it allows, is left undone, and the report shows that.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde::Serialize;
use tallyport_client::Client;
use tallyport_protocol::{REPLICAS, ReplicaId, ShardId, leaders};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    adversary::partition_file, clock::RunClock, damage, meter::Meter, stage::Stage, survey,
};
use crate::{
    check::{Kind, Verdict},
    faults::{Absence, Harm, Strike, Target},
    puppet::Partition,
};

/// How long a replica that was started again is waited for.
const RETURN_TIMEOUT: Duration = Duration::from_secs(30);
const RETURN_POLL: Duration = Duration::from_millis(50);

/// For how long a replica goes on voting after the copy of its disk that it will come back with.
const FORGOTTEN: Duration = Duration::from_millis(500);

/// A replica's way back from a kill.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Recovery {
    /// Which.
    pub replica: ReplicaId,
    /// What had been done to it.
    pub harm: Harm,
    /// The time from its start until it was seen voting, if it was.
    pub voting_after_ms: Option<u64>,
}

/// A network that outlives the run gets all of its replicas back, even if this is dropped early.
pub struct Injector<'a> {
    stage: &'a Stage,
    client: &'a Client,
    meter: &'a Meter<'a>,
    /// Those that were not running at the start.
    missing: BTreeSet<ReplicaId>,
    liars: BTreeSet<ReplicaId>,
    out: RefCell<BTreeMap<ReplicaId, Harm>>,
    recoveries: RefCell<Vec<Recovery>>,
}

impl<'a> Injector<'a> {
    pub fn new(stage: &'a Stage, client: &'a Client, meter: &'a Meter<'a>) -> Self {
        let replicas = stage.folder().replicas();
        let missing = replicas.filter(|&id| stage.replicas.pid(id).is_none()).collect();
        let (liars, (out, recoveries)) = (stage.adversary.liars().collect(), Default::default());
        Self { stage, client, meter, missing, liars, out, recoveries }
    }

    /// Returns what was really done, when every replica that is to come back has.
    pub async fn run(&self, strikes: &[Strike], clock: RunClock) -> Vec<Absence> {
        let lying = self.liars.iter().map(|&ReplicaId { shard, index }| Absence {
            shard: shard.0,
            index,
            harm: Harm::Lie,
            from_us: 0,
            started_us: None,
            until_us: None,
        });
        let done = FuturesUnordered::from_iter(strikes.iter().map(|s| self.strike(s, clock)));
        let done = done.collect::<Vec<_>>().await.into_iter().flatten();
        let mut absences = Vec::from_iter(lying.chain(done));
        absences.sort_by_key(|absence| absence.from_us);
        absences
    }

    /// How long each replica that was started again took to vote. Each must have voted.
    pub fn review(&self, verdict: &mut Verdict) -> Vec<Recovery> {
        let recoveries = self.recoveries.take();
        for Recovery { replica, harm, voting_after_ms } in &recoveries {
            if voting_after_ms.is_none() {
                verdict.add(Kind::NotRecovered, format_args!("replica {replica}, after {harm:?}"));
            }
        }
        recoveries
    }

    /// Gives a network that outlives the run its replicas back, and waits until they vote.
    pub async fn make_amends(self) {
        if !self.stage.is_fresh() {
            let out = self.out.borrow().clone();
            join_all(out.into_iter().map(|(victim, harm)| self.bring_back(victim, harm))).await;
            let played = self.stage.dismiss_adversary();
            join_all(played.into_iter().map(|replica| self.voting_again(replica))).await;
        }
    }

    async fn strike(&self, strike: &Strike, clock: RunClock) -> Option<Absence> {
        let Strike { at_us, harm, back_after_us, most_out, .. } = *strike;
        sleep_until(clock.instant(at_us)).await;
        let victim = self.aim(strike).await.filter(|id| self.has_room(id.shard, most_out))?;
        self.out.borrow_mut().insert(victim, harm);
        let from_us = clock.now_us();
        // If that fails the replica is gone already, and stays counted as out.
        self.harm(victim, harm).await?;
        if strike.reboots {
            self.on_folder(victim, damage::void_marker).await?;
        }
        let (mut started_us, mut until_us) = (None, None);
        if let Some(back_after_us) = back_after_us {
            sleep_until(clock.instant(from_us + back_after_us)).await;
            started_us = (harm == Harm::Kill).then(|| clock.now_us());
            until_us = self.bring_back(victim, harm).await.map(|()| clock.now_us());
        }
        Some(Absence {
            shard: victim.shard.0,
            index: victim.index,
            harm,
            from_us,
            started_us,
            until_us,
        })
    }

    async fn aim(&self, strike: &Strike) -> Option<ReplicaId> {
        let views_ahead = match strike.target {
            Target::Replica(index) => {
                return Some(ShardId(strike.shard).replica(index)).filter(|id| !self.is_out(id));
            }
            Target::Leader { views_ahead } => views_ahead,
        };
        let shards = self.client.network().shards();
        let mut shards = shards.clone().skip(strike.shard.into()).chain(shards);
        let shard = shards.find(|&shard| self.has_room(shard, strike.most_out))?;
        let view = survey::progress(self.client, shard).await?.view;
        let turns = (views_ahead..).take(REPLICAS).map(|ahead| view.wrapping_add(ahead));
        turns.map(|view| shard.replica(leaders::leader(shard, view))).find(|id| !self.is_out(id))
    }

    async fn harm(&self, victim: ReplicaId, harm: Harm) -> Option<()> {
        let replicas = &self.stage.replicas;
        if harm == Harm::OldDisk {
            replicas.pause(victim).ok()?;
            self.on_folder(victim, damage::back_up).await?;
            replicas.resume(victim).ok()?;
            sleep(FORGOTTEN).await;
        }
        match harm {
            Harm::Pause => replicas.pause(victim).ok(),
            _ if harm.is_cut() => self.impose_partition(),
            _ => {
                self.meter.look_at(replicas.pid(victim)?);
                let replicas = Arc::clone(replicas);
                spawn_blocking(move || replicas.kill(victim)).await.ok()?.ok()?;
                self.on_folder(victim, move |folder| damage::inflict(harm, folder)).await
            }
        }
    }

    async fn bring_back(&self, victim: ReplicaId, harm: Harm) -> Option<()> {
        let started = Instant::now();
        self.undo(victim, harm)?;
        if harm != Harm::Pause && !harm.is_cut() {
            let is_back = self.voting_again(victim).await;
            let voting_after_ms = is_back.map(|()| started.elapsed().as_millis() as u64);
            self.recoveries.borrow_mut().push(Recovery { replica: victim, harm, voting_after_ms });
            is_back?;
        }
        self.out.borrow_mut().remove(&victim);
        Some(())
    }

    fn undo(&self, victim: ReplicaId, harm: Harm) -> Option<()> {
        match harm {
            Harm::Pause => self.stage.replicas.resume(victim).ok(),
            _ if harm.is_cut() => {
                self.out.borrow_mut().remove(&victim);
                self.impose_partition()
            }
            _ => self.stage.replicas.restart(victim).ok(),
        }
    }

    async fn voting_again(&self, replica: ReplicaId) -> Option<()> {
        let voting = async {
            while !self.client.status(replica).await.is_ok_and(|status| status.voting) {
                sleep(RETURN_POLL).await;
            }
        };
        timeout(RETURN_TIMEOUT, voting).await.ok()
    }

    fn impose_partition(&self) -> Option<()> {
        let mut cut_off = self.out.borrow().clone();
        cut_off.retain(|_, harm| harm.is_cut());
        Partition(cut_off).impose(&partition_file(self.stage.folder())).ok()
    }

    async fn on_folder(
        &self,
        replica: ReplicaId,
        act: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> Option<()> {
        let folder = self.stage.folder().replica_path(replica);
        spawn_blocking(move || act(&folder)).await.ok()?.ok()
    }

    fn is_out(&self, replica: &ReplicaId) -> bool {
        self.missing.contains(replica)
            || self.liars.contains(replica)
            || self.out.borrow().contains_key(replica)
    }

    fn has_room(&self, shard: ShardId, most_out: usize) -> bool {
        shard.replicas().filter(|replica| self.is_out(replica)).count() < most_out
    }
}

impl Drop for Injector<'_> {
    fn drop(&mut self) {
        if !self.stage.is_fresh() {
            for (victim, harm) in self.out.get_mut().clone() {
                self.undo(victim, harm);
            }
        }
    }
}
