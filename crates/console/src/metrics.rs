//! The whole network for Prometheus. Unlike a replica's own metrics, these are checked, so a liar
//! can neither raise an alarm about others nor quiet one about its shard.

use std::{iter, time::Duration};

use axum::{
    extract::State,
    http::{StatusCode, header::CONTENT_TYPE},
    response::IntoResponse,
};
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use tallyport_client::{ShardLoad, health::TURNED_AWAY};

use crate::{
    audit::Report,
    console::Shared,
    guard::Caller,
    picture::{self, Condition, Picture, Replica, Shard},
};

type Labels = Vec<(&'static str, String)>;

pub async fn scrape(State(console): State<Shared>, caller: Caller) -> impl IntoResponse {
    let picture = console.observer.look().await;
    let is_silent = |it: &Shard| it.replicas.iter().all(|it| it.state == picture::State::Down);
    if picture.shards.iter().all(is_silent) && console.client.is_turned_away(Duration::MAX).await {
        return Err((StatusCode::SERVICE_UNAVAILABLE, TURNED_AWAY));
    }
    let mut gauges = Gauges(Registry::with_prefix("tallyport"));
    gauges.of_shards(&picture);
    gauges.of_replicas(&picture);
    gauges.of_clocks(&picture);
    gauges.of_loads(&console.loads_for(&caller));
    if console.is_auditor {
        gauges.of_audit(&console.auditor.report(false));
    }
    let mut body = String::new();
    prometheus_text::encode(&mut body, &gauges.0).expect("a string takes anything");
    Ok(([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], body))
}

fn labels(Replica { id, .. }: &Replica) -> Labels {
    vec![("shard", id.shard.to_string()), ("replica", id.to_string())]
}

struct Gauges(Registry);

impl Gauges {
    fn of_shards(&mut self, Picture { shards, backlogs, .. }: &Picture) {
        let mut add = |name, help, value: &dyn Fn(&Shard) -> Option<u64>| {
            let labelled = |shard: &Shard| {
                Some((vec![("shard", shard.shard.to_string())], value(shard)? as i64))
            };
            self.add(name, help, shards.iter().filter_map(labelled));
        };
        add(
            "shard_serving",
            "Whether three leaders have just made final blocks, with no halt",
            &|shard| {
                Some((!matches!(shard.condition, Condition::Stalled | Condition::Halted)).into())
            },
        );
        add(
            "shard_sound_replicas",
            "Replicas that vote, keep up, have room and are not caught",
            &|shard| Some(shard.replicas.iter().filter(|replica| replica.is_sound()).count() as u64),
        );
        add("shard_height", "Its latest certified block", &|s| Some(s.block.as_ref()?.height));
        add("shard_decided", "Decisions up to that block", &|s| Some(s.block.as_ref()?.decided));
        add("shard_held_back", "Cooperatives that three replicas say they hold back", &|shard| {
            Some(shard.held_back.len() as u64)
        });
        add("shard_block_age_seconds", "That block's age, by the console's clock", &|shard| {
            Some(shard.block.as_ref()?.age_ms / 1_000)
        });
        add("shard_overdue_batches", "Sent to it seconds ago, and not yet taken", &|s| {
            // Without a block of its own, nothing says how much it has taken.
            s.block.as_ref()?;
            Some(backlogs.iter().filter(|b| b.to == s.shard).map(|backlog| backlog.overdue).sum())
        });
    }

    fn of_loads(&mut self, loads: &[ShardLoad]) {
        let shard = |it: &ShardLoad| ("shard", it.shard.to_string());
        let totals = loads.iter().map(|it| (vec![shard(it)], it.legs_per_s as i64));
        self.add("shard_legs_per_second", "The legs that its cooperatives apply", totals);
        let busiest = loads.iter().flat_map(|load| {
            load.busiest.iter().map(move |it| {
                (
                    vec![shard(load), ("cooperative", it.cooperative.to_string())],
                    it.legs_per_s as i64,
                )
            })
        });
        self.add("busiest_legs_per_second", "Those of each shard's three busiest", busiest);
    }

    fn of_replicas(&mut self, Picture { shards, .. }: &Picture) {
        let mut add = |name, help, holds: fn(&Replica) -> bool| {
            let labelled = |replica: &Replica| (labels(replica), holds(replica).into());
            self.add(name, help, shards.iter().flat_map(|shard| &shard.replicas).map(labelled));
        };
        add("seen_down", "Whether it gave no answer", |r| r.state == picture::State::Down);
        add("seen_behind", "Whether it is catching up", |r| r.state == picture::State::Behind);
        add("seen_lying", "Whether it is proved to have equivocated", |r| r.caught_in.is_some());
    }

    fn of_clocks(&mut self, Picture { shards, .. }: &Picture) {
        let dates = shards.iter().filter_map(|shard| {
            Some((vec![("shard", shard.shard.to_string())], shard.clock?.ahead_ms / 1_000))
        });
        self.add("shard_clock_ahead_seconds", "A new block's date, less the console's", dates);
        let booked = shards.iter().filter_map(|shard| {
            Some((vec![("shard", shard.shard.to_string())], shard.booked_ahead_ms? / 1_000))
        });
        self.add("shard_booked_ahead_seconds", "A new block's booked date, less its own", booked);
        let replicas = shards.iter().flat_map(|shard| &shard.replicas);
        let clocks = replicas.filter_map(|it| Some((labels(it), it.clock?.ahead_ms / 1_000)));
        self.add(
            "seen_clock_ahead_seconds",
            "Its clock by its own word, less the console's",
            clocks,
        );
    }

    fn of_audit(&mut self, Report { latest, obstacle, .. }: &Report) {
        let balanced = latest.iter().map(|finding| (vec![], finding.balanced.into()));
        self.add("audit_balanced", "Whether the latest audit found all the money", balanced);
        let mut add = |name, help, value| self.add(name, help, iter::once((vec![], value)));
        let ended = latest.as_ref().map_or(0, |finding| finding.time_ms as i64 / 1_000);
        add("audit_timestamp_seconds", "When it ended, or 0 before the first", ended);
        add("audit_unfinished", "Whether the latest try failed", obstacle.is_some().into());
    }

    fn add(&mut self, name: &str, help: &str, values: impl Iterator<Item = (Labels, i64)>) {
        let family = Family::<Labels, Gauge>::default();
        values.for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value));
        self.0.register(name, help, family);
    }
}
