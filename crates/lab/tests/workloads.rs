//! The workloads are what their descriptions say.

use std::collections::{BTreeSet, HashMap};

use tallyport_lab::{
    size::{Account, Size},
    trace::{Action, Trace, Transfer},
    workload::Workload,
};

const ALL: [Workload; 4] =
    [Workload::Clearing, Workload::HotMerchant, Workload::HotPayer, Workload::Uniform];

const FULL: Size = size(40, 400, 50_000);

const fn size(shards: u16, cooperatives: u32, accounts_per_cooperative: u32) -> Size {
    Size { shards, cooperatives, accounts_per_cooperative, opening_balance: 1_000_000 }
}

fn generate(workload: Workload, size: Size, transfers: u32) -> Trace {
    workload.generate(size, 50_000.0, f64::from(transfers) / 50_000.0, 7).unwrap()
}

fn transfers(trace: &Trace) -> Vec<&Transfer> {
    let actions = trace.operations().iter().map(|operation| &operation.action);
    actions.filter_map(|a| if let Action::Transfer(t) = a { Some(t) } else { None }).collect()
}

fn share<T>(items: &[T], counts: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| counts(item)).count() as f64 / items.len() as f64
}

#[track_caller]
fn assert_near(found: f64, expected: f64, tolerance: f64) {
    assert!((found / expected - 1.0).abs() <= tolerance, "{found} is not about {expected}");
}

/// Keys and how often they occur, the most frequent first.
fn ranked<K: Eq + std::hash::Hash>(keys: impl Iterator<Item = K>) -> Vec<(K, f64)> {
    let mut counts = HashMap::new();
    keys.for_each(|key| *counts.entry(key).or_insert(0.0) += 1.0);
    let mut counts = Vec::from_iter(counts);
    counts.sort_by(|a, b| f64::total_cmp(&b.1, &a.1));
    counts
}

/// Which transfers a ledger that applied them one by one would decline.
fn declined(trace: &Trace) -> Vec<bool> {
    let size = trace.size();
    let mut balances = HashMap::<Account, u64>::new();
    let decline = |transfer: &Transfer| {
        let balance = |account| balances.get(account).copied().unwrap_or(size.opening_balance);
        if transfer.legs().any(|(account, _)| !size.has(account))
            || transfer.debits.iter().any(|(account, amount)| balance(account) < *amount)
        {
            return true;
        }
        for &(account, amount) in &transfer.debits {
            *balances.entry(account).or_insert(size.opening_balance) -= amount;
        }
        for &(account, amount) in &transfer.credits {
            *balances.entry(account).or_insert(size.opening_balance) += amount;
        }
        false
    };
    transfers(trace).into_iter().map(decline).collect()
}

#[test]
fn a_seed_decides_the_whole_trace() {
    for workload in ALL {
        let trace = |seed| workload.generate(size(4, 40, 1_000), 1_000.0, 2.0, seed).unwrap();
        assert_eq!(trace(1), trace(1));
        assert_ne!(trace(1), trace(2));
    }
}

#[test]
fn arrivals_are_poisson_with_reads_on_top() {
    let trace = generate(Workload::Clearing, FULL, 200_000);
    let count = transfers(&trace).len() as f64;
    assert_near(count, 200_000.0, 0.01);
    assert_near(trace.operations().len() as f64 - count, 10_000.0, 0.04);

    // The count in a window has a variance equal to its mean.
    let windows = ranked(trace.operations().iter().map(|operation| operation.at_us / 1_000));
    let variance = windows.iter().map(|(_, n)| (n - 52.5).powi(2)).sum::<f64>() / 4_000.0;
    assert_near(variance, 52.5, 0.1);
}

#[test]
fn every_workload_has_the_stated_mix_of_shards() {
    for (workload, size) in ALL.into_iter().flat_map(|w| [(w, FULL), (w, size(4, 40, 1_000))]) {
        let trace = generate(workload, size, 100_000);
        let spans = Vec::from_iter(transfers(&trace).iter().map(|t| t.shards(&size).len()));
        for (span, expected) in [(1, 0.7), (2, 0.1), (3, 0.1), (4, 0.1)] {
            assert_near(share(&spans, |&found| found == span), expected, 0.04);
        }
    }
}

#[test]
fn clearing_has_payrolls_and_payers_on_several_shards() {
    let trace = generate(Workload::Clearing, FULL, 1_000_000);
    let mut crossing = transfers(&trace);
    crossing.retain(|transfer| transfer.shards(&FULL).len() > 1);
    let shards_paying = |transfer: &&Transfer| {
        BTreeSet::from_iter(transfer.debits.iter().map(|leg| FULL.shard_of(leg.0.cooperative)))
            .len()
    };
    assert_near(share(&crossing, |transfer| shards_paying(transfer) > 1), 0.03, 0.05);
    assert_near(share(&crossing, |transfer| transfer.legs().count() == 100), 0.003, 0.12);
    assert!(crossing.iter().all(|transfer| matches!(transfer.legs().count(), 2..=4 | 100)));
}

#[test]
fn the_busiest_shard_is_home_to_three_times_the_mean() {
    for size in [FULL, size(4, 40, 1_000), size(10, 13, 100)] {
        let trace = generate(Workload::Clearing, size, 200_000);
        let homes = ranked(transfers(&trace).iter().map(|transfer| transfer.home(&size)));
        assert_eq!(homes.len(), usize::from(size.shards));
        assert_near(homes[0].1, 3.0 * 200_000.0 / f64::from(size.shards), 0.03);
    }
}

#[test]
fn a_cooperatives_accounts_follow_zipf_with_exponent_0_9() {
    let trace = generate(Workload::Clearing, size(1, 1, 50_000), 400_000);
    let payers = ranked(transfers(&trace).iter().map(|transfer| transfer.debits[0].0));
    assert_near((payers[0].1 / payers[49].1).ln() / 50f64.ln(), 0.9, 0.03);
}

#[test]
fn about_one_percent_are_declined_however_long_the_hot_accounts_are_drawn_on() {
    // Its busiest account pays more often here than any does in ten minutes at full size.
    let small = size(4, 8, 100);
    for (workload, size) in ALL[..3].iter().flat_map(|&w| [(w, FULL), (w, small)]) {
        let declined = declined(&generate(workload, size, 500_000));
        for part in declined.chunks(declined.len() / 2 + 1) {
            assert_near(share(part, |&declined| declined), 0.01, 0.15);
        }
    }
}

#[test]
fn the_hot_merchant_is_paid_by_five_percent_and_pays_refunds() {
    let trace = generate(Workload::HotMerchant, FULL, 200_000);
    let transfers = transfers(&trace);
    let (merchant, paid) = ranked(transfers.iter().flat_map(|t| &t.credits).map(|leg| leg.0))[0];
    assert_near(paid, 10_000.0, 0.04);
    assert_near(share(&transfers, |transfer| transfer.debits[0].0 == merchant), 0.001, 0.25);
}

#[test]
fn the_hot_payer_pays_five_percent_and_never_runs_dry() {
    // It pays out several times this.
    let size = Size { opening_balance: 10_000, ..FULL };
    let trace = generate(Workload::HotPayer, size, 400_000);
    let transfers = transfers(&trace);
    let (payer, paid) = ranked(transfers.iter().map(|transfer| transfer.debits[0].0))[0];
    assert_near(paid, 20_000.0, 0.03);
    let mut outcomes = transfers.iter().zip(declined(&trace));
    assert!(!outcomes.any(|(transfer, declined)| declined && transfer.debits[0].0 == payer));
}

#[test]
fn uniform_is_even_and_has_one_leg_per_shard() {
    let trace = generate(Workload::Uniform, FULL, 200_000);
    let transfers = transfers(&trace);
    assert!(transfers.iter().all(|t| t.legs().count() == t.shards(&FULL).len().max(2)));
    assert_near(ranked(transfers.iter().map(|t| t.home(&FULL)))[0].1, 5_000.0, 0.06);
    assert_near(ranked(transfers.iter().map(|t| t.submitter()))[0].1, 500.0, 0.2);
    assert!(ranked(transfers.iter().map(|transfer| transfer.debits[0].0))[0].1 <= 4.0);
    assert!(!declined(&trace).contains(&true));
}

#[test]
fn every_transfer_is_well_formed_at_any_size() {
    let sizes = [(1, 1, 2), (1, 2, 1), (2, 2, 1), (3, 4, 1), (3, 3, 2), (5, 2, 3), (4, 9, 30)];
    for (workload, (shards, cooperatives, members)) in
        ALL.iter().flat_map(|w| sizes.map(|s| (w, s)))
    {
        for opening_balance in [0, 1_000_000, (1 << 53) / 1_000] {
            let size = Size { opening_balance, ..size(shards, cooperatives, members) };
            for transfer in transfers(&generate(*workload, size, 10_000)) {
                let accounts = BTreeSet::from_iter(transfer.legs().map(|(account, _)| account));
                let total = |legs: &[(Account, u64)]| legs.iter().map(|leg| leg.1).sum::<u64>();
                assert_eq!(accounts.len(), transfer.legs().count(), "{transfer:?}");
                assert_eq!(total(&transfer.debits), total(&transfer.credits));
                assert!(accounts.len() >= 2 && transfer.legs().all(|(_, amount)| amount > 0));
                assert!(transfer.debits.iter().all(|&(payer, _)| size.has(payer)));
            }
        }
    }
}

#[test]
fn traffic_that_cannot_be_is_refused() {
    let generate = |size, rate| Workload::Clearing.generate(size, rate, 1.0, 0);
    assert!(generate(size(1, 1, 1), 10.0).is_err());
    assert!(generate(size(0, 4, 10), 10.0).is_err());
    assert!([0.0, -1.0, f64::NAN, f64::INFINITY].iter().all(|&r| generate(FULL, r).is_err()));
}

#[test]
fn a_sale_doubles_the_load_within_a_second_and_a_few_cooperatives_pay_half_of_it() {
    let trace = Workload::Sale.generate(FULL, 10_000.0, 8.0, 7).unwrap();
    let payers_in = |second| {
        let due = trace.operations().iter().filter(|it| it.at_us / 1_000_000 == second);
        ranked(due.filter_map(|it| match &it.action {
            Action::Transfer(transfer) => transfer.submitter(),
            _ => None,
        }))
    };
    let total = |payers: &[(u32, f64)]| payers.iter().map(|(_, count)| count).sum::<f64>();
    assert_near(total(&payers_in(2)), 10_000.0, 0.05);
    assert_near(total(&payers_in(4)), 20_000.0, 0.05);
    assert_near(total(&payers_in(4)[..8]), 10_000.0, 0.1);
}

#[test]
fn lopsided_traffic_mostly_crosses_shards_and_a_few_cooperatives_pay_most_of_it() {
    let trace = generate(Workload::Lopsided, FULL, 50_000);
    let transfers = transfers(&trace);
    assert_near(share(&transfers, |it| it.shards(&FULL).len() > 1), 0.8, 0.02);
    let payers = ranked(transfers.iter().map(|it| it.submitter()));
    assert_near(payers[..8].iter().map(|(_, count)| count).sum(), 30_000.0, 0.05);
}

#[test]
fn national_traffic_has_a_giant_a_long_tail_and_a_hot_account_that_moves() {
    let size = size(40, 5_000, 1_000);
    let trace = Workload::National.generate(size, 50_000.0, 12.0, 7).unwrap();
    let all = transfers(&trace);
    let count = all.len() as f64;
    let senders = ranked(all.iter().map(|transfer| transfer.debits[0].0.cooperative));
    let (giant, sent) = senders[0];
    assert_near(sent / count, 1.0 / 3.0, 0.02);
    assert_near(share(&all, |transfer| transfer.credits[0].0.cooperative == giant), 0.4, 0.02);
    assert_near(senders[1_000..].iter().map(|(_, sent)| sent).sum::<f64>() / count, 0.02, 0.1);
    assert_near(share(&all, |transfer| transfer.shards(&size).len() > 1), 0.85, 0.02);
    assert_near(share(&declined(&trace), |&is_declined| is_declined), 0.01, 0.1);

    let in_second = |second: u64| {
        let operations = trace.operations().iter().filter(|it| it.at_us / 1_000_000 == second);
        let payees = operations.filter_map(|operation| match &operation.action {
            Action::Transfer(transfer) => Some(transfer.credits[0].0),
            _ => None,
        });
        let payees = ranked(payees);
        (payees.iter().map(|(_, times)| times).sum::<f64>(), payees[0])
    };
    let [night, peak, later] = [3, 5, 11].map(in_second);
    assert_near(night.0, 2_500.0, 0.1);
    for (count, (_, times)) in [peak, later] {
        assert_near(count, 50_000.0, 0.02);
        assert_near(times / count, 0.1, 0.1);
    }
    assert_ne!(peak.1.0, later.1.0);
}

#[test]
fn national_traffic_fits_any_size() {
    for size in [size(1, 1, 2), size(2, 2, 1), size(1, 3, 40), size(4, 40, 1_000)] {
        let trace = Workload::National.generate(size, 20_000.0, 1.0, 1).unwrap();
        assert!(transfers(&trace).len() > 5_000);
    }
}
