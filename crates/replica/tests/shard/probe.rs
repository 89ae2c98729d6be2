use std::{collections::BTreeSet, time::Duration};
use tallyport_protocol::{VoteKind, leaders, wire::ToReplica};
use tallyport_replica::messages::PeerMessage;
use tokio::time::{Instant, sleep};
use crate::{shard::Shard, wires::{SHARD, vote_in}};

fn env(n: &str, d: u64) -> u64 { std::env::var(n).map_or(d, |v| v.parse().unwrap()) }

async fn run(sync: u64, slow: u8, down: [u8; 2], phase: u64, warm: u64, trace: bool) -> Vec<u64> {
    let mut shard = if env("RTT", 0) == 0 { Shard::one_of_two().await } else { Shard::new(env("RTT", 0) as u16).await };
    down.into_iter().for_each(|it| shard.kill(it));
    sleep(Duration::from_millis(3000 + phase)).await;
    let t0 = Instant::now();
    let mut step = 0;
    let counter = std::sync::Mutex::new(0);
    let _ = &mut step;
    shard.disks[slow as usize].set_delay(move || { let mut c = counter.lock().unwrap(); *c += 1; if trace && *c % 2 == 1 { println!("{:6} DISK", t0.elapsed().as_millis()); } sleep(Duration::from_millis(sync / 2)) });
    let mut seen = BTreeSet::new();
    if trace { shard.wires.tap(move |_, from, _, m| {
        let line = match (vote_in(m), m) {
            (Some((v, _)), _) => format!("{from} {} v{} L{}", match v.kind { VoteKind::Nullify => "NULL", VoteKind::Notarize{..} => "not", _ => "fin" }, v.view, leaders::leader(SHARD, v.view)),
            (_, PeerMessage::Plan(p)) => format!("{from} plan v{} reqs {}", p.view, p.inputs.requests.len()),
            (_, PeerMessage::Waiting(w)) => format!("{from} wait v{} out={}", w.view, w.is_out_of_time),
            _ => return true,
        };
        if seen.insert(line.clone()) { println!("{:6} {line}", t0.elapsed().as_millis()); }
        true
    }); }
    sleep(Duration::from_secs(warm)).await;
    let mut open = Vec::new();
    let (n, mut out) = (env("N", 10), vec![]);
    for tick in 0..4000 {
        if tick % 40 == 0 && tick / 40 < n { let t = shard.transfer(shard.wires.true_date_ms(), 1); open.push((t, Instant::now(), None)); }
        for (t, at, done) in &mut open {
            if done.is_some() { continue }
            if shard.wires.state().decisions.iter().any(|it| it.key == t.request.key) { *done = Some(at.elapsed().as_millis() as u64); if trace { println!("{:6} DECIDED {:?}", t0.elapsed().as_millis(), done); } }
            else if tick % 5 == 0 { shard.ask_all(&ToReplica::Submit(vec![t.clone()])); }
        }
        if tick / 40 >= n && open.iter().all(|it| it.2.is_some()) { break }
        sleep(Duration::from_millis(50)).await;
    }
    out.extend(open.iter().map(|it| it.2.unwrap_or(999_999)));
    (0..7).filter(|it| !down.contains(it)).for_each(|it| shard.kill(it));
    out
}

#[tokio::test(start_paused = true)]
async fn probe_trace() {
    println!("{:?}", run(env("SYNC", 1000), env("SLOW", 3) as u8, [0, 1], env("PHASE", 0), env("WARM", 0), true).await);
}

#[tokio::test(start_paused = true)]
async fn probe_sweep() {
    for sync in [250, 500, 1000] { for warm in [0, 60] {
        let mut all = vec![];
        for (slow, down) in [(3, [0, 1]), (2, [0, 1]), (6, [0, 1]), (5, [0, 3])] { for phase in [0, 330, 660] {
            all.extend(run(sync, slow, down, phase, warm, false).await);
        } }
        all.sort();
        println!("sync {sync} warm {warm}: min {} p50 {} max {} late {}/{}", all[0], all[all.len() / 2], all[all.len() - 1], all.iter().filter(|it| **it > 10000).count(), all.len());
    } }
}
