//! Random traffic, against a ledger that is one map and has no shards.

use std::{collections::BTreeMap, slice::from_ref};

use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select, subsequence},
};
use tallyport_ledger::Admission;
use tallyport_protocol::{
    Account, AccountChange, AccountId, AccountStatus, Action, Amount, EntryLink, Leg, Outcome,
    Reason, ShardId, Transfer,
};

use crate::harness::World;

/// No standing votes, the usual ones, and ones that never lapse.
const LEASES_MS: &[u32] = &[0, 1_500, u32::MAX];

struct Reference(BTreeMap<AccountId, Account>);

impl Reference {
    fn of(world: &World) -> Self {
        Self(world.ledgers.iter().flat_map(|ledger| ledger.accounts()).collect())
    }

    /// Carries out an action, or returns every abort that would be true.
    fn run(&mut self, action: &Action) -> Vec<Outcome> {
        let faults = match action {
            Action::Transfer(transfer) => self.transfer(transfer),
            Action::Account(id, change) => Vec::from_iter(self.change(*id, *change).zip(Some(0))),
        };
        faults.into_iter().map(|(reason, leg)| Outcome::Aborted { reason, leg }).collect()
    }

    fn transfer(&mut self, transfer: &Transfer) -> Vec<(Reason, u16)> {
        let fault = |(leg, number): (&Leg, u16)| {
            let is_debit = usize::from(number) < transfer.debits.len();
            let reason = match self.0.get(&leg.account) {
                None => Reason::UnknownAccount,
                Some(a) if a.status == AccountStatus::Frozen => Reason::AccountFrozen,
                Some(a) if a.status == AccountStatus::Closed => Reason::AccountClosed,
                Some(a) if is_debit && a.status == AccountStatus::Blocked => Reason::AccountBlocked,
                Some(a) if is_debit && a.balance < leg.amount => Reason::InsufficientFunds,
                Some(_) => return None,
            };
            Some((reason, number))
        };
        let faults = Vec::from_iter(transfer.legs().zip(0..).filter_map(fault));
        if faults.is_empty() {
            transfer.debits.iter().for_each(|l| self.account(l.account).balance -= l.amount);
            transfer.credits.iter().for_each(|l| self.account(l.account).balance += l.amount);
            transfer.legs().for_each(|leg| self.enter(leg.account));
        }
        faults
    }

    /// Gives an account its cooperative's next entry.
    fn enter(&mut self, id: AccountId) {
        let fellows = self.0.iter().filter(|(other, _)| other.cooperative == id.cooperative);
        let latest = fellows.map(|(_, account)| account.last_entry.number()).max().unwrap();
        self.account(id).last_entry = EntryLink::to(latest + 1).unwrap();
    }

    fn change(&mut self, id: AccountId, change: AccountChange) -> Option<Reason> {
        self.account(id).status = match (self.0.get(&id), change) {
            (None, AccountChange::Open) => AccountStatus::Open,
            (None, _) => return Some(Reason::UnknownAccount),
            (Some(a), _) if a.status == AccountStatus::Closed => {
                return Some(Reason::AccountClosed);
            }
            (_, AccountChange::Open) => return Some(Reason::AccountExists),
            (_, AccountChange::Block) => AccountStatus::Blocked,
            (_, AccountChange::Freeze) => AccountStatus::Frozen,
            (_, AccountChange::Unfreeze) => AccountStatus::Open,
            (Some(a), _) if a.balance != Amount::ZERO => return Some(Reason::AccountInUse),
            (_, AccountChange::Close) => AccountStatus::Closed,
        };
        None
    }

    fn account(&mut self, id: AccountId) -> &mut Account {
        self.0.entry(id).or_default()
    }
}

/// Few accounts, so that requests collide. One does not exist at first.
fn accounts() -> Vec<AccountId> {
    let existing = (0..4).flat_map(|c| [AccountId::new(c, 0), AccountId::new(c, 9)]);
    existing.chain([AccountId::new(1, 20)]).collect()
}

fn transfers() -> impl Strategy<Value = Action> {
    let parties = subsequence(accounts(), 2..=4).prop_shuffle();
    (parties, 1..3_usize, 1..=4_u64).prop_map(|(parties, payers, size)| {
        let (payers, payees) = parties.split_at(payers.min(parties.len() - 1));
        let legs = |these: &[AccountId], those: &[AccountId]| {
            let amount = Amount(25 * size * those.len() as u64);
            these.iter().map(|&account| Leg { account, amount }).collect()
        };
        let (debits, credits) = (legs(payers, payees), legs(payees, payers));
        Action::Transfer(Transfer { debits, credits, ..Default::default() })
    })
}

fn actions() -> impl Strategy<Value = Action> {
    use AccountChange::{Block, Close, Freeze, Open, Unfreeze};
    let change = select(vec![Open, Open, Block, Freeze, Unfreeze, Unfreeze, Close]);
    let changes = (select(accounts()), change);
    prop_oneof![3 => transfers(), 1 => changes.prop_map(|(id, c)| Action::Account(id, c))]
}

/// One block of a random schedule.
#[derive(Clone, Debug)]
struct Turn {
    shard: u16,
    wait_ms: u64,
    /// Those whose home is elsewhere are dropped.
    actions: Vec<Action>,
    retry: Index,
    /// The requests that a block after it previews, among those made so far.
    previews: Vec<Index>,
    /// Whether its new requests are only made, and left for a later block to start.
    is_late: bool,
    /// For each source, the room for its slice, if the block takes one.
    rooms: [Option<u32>; 3],
    restart: bool,
}

fn turns() -> impl Strategy<Value = Turn> {
    let wait_ms = prop_oneof![20 => 0..200_u64, 2 => 0..6_000_u64, 1 => Just(61_000)];
    let rooms = prop::array::uniform3(prop::option::weighted(0.7, 0..40_u32));
    let inputs = (vec(actions(), 0..5), any::<Index>(), vec(any::<Index>(), 0..4), rooms);
    (0..3_u16, wait_ms, inputs, prop::bool::weighted(0.2), prop::bool::weighted(0.1)).prop_map(
        |(shard, wait_ms, (actions, retry, previews, rooms), is_late, restart)| Turn {
            shard,
            wait_ms,
            actions,
            retry,
            previews,
            is_late,
            rooms,
            restart,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    #[test]
    fn requests_sent_one_at_a_time_end_as_in_one_plain_ledger(
        actions in vec(actions(), 1..40),
        lease_ms in select(LEASES_MS),
    ) {
        let mut world = World::with(|manifest| manifest.rules.standing_vote_ms = lease_ms);
        let mut reference = Reference::of(&world);
        for action in actions {
            let true_aborts = reference.run(&action);
            let request = world.request(action);
            world.submit(from_ref(&world.sign(request.clone())));
            let outcome = world.play("settle").outcome(request.key).unwrap();
            let agreed = true_aborts.is_empty() && outcome == Outcome::Committed;
            prop_assert!(agreed || true_aborts.contains(&outcome), "{outcome:?} {true_aborts:?}");
            prop_assert_eq!(&Reference::of(&world).0, &reference.0);
        }
        world.aftermath();
    }

    #[test]
    fn any_schedule_decides_every_request_and_moves_only_what_committed(
        turns in vec(turns(), 1..60),
        lease_ms in select(LEASES_MS),
    ) {
        let mut world = World::with(|manifest| {
            (manifest.rules.remembered_ids, manifest.rules.stream_weight) = (2, 24);
            manifest.rules.standing_vote_ms = lease_ms;
        });
        let mut sent = [const { Vec::new() }; 3];
        let mut late = sent.clone();
        let mut deferred = [const { Vec::new() }; 3];
        let mut made = Vec::new();
        for turn in turns {
            let shard = ShardId(turn.shard);
            world.now_ms += turn.wait_ms;
            let mut requests = Vec::from_iter(turn.actions.into_iter().map(|a| world.request(a)));
            requests.retain(|request| world.home(request.key) == shard);
            made.extend(requests.clone());
            late[shard.index()].append(&mut requests);
            if !turn.is_late {
                requests.append(&mut late[shard.index()]);
            }
            let earlier = &mut sent[shard.index()];
            earlier.extend(requests.clone());
            requests.extend((!earlier.is_empty()).then(|| turn.retry.get(earlier).clone()));

            let sources = world.network.shards().zip(turn.rooms).filter(|from| from.0 != shard);
            let slices = Vec::from_iter(sources.filter_map(|(source, room)| {
                let slice = world.slice(source, shard);
                slice.trimmed(slice.delivery.first, room?)
            }));
            // What a block leaves unstarted is offered to the next, as a leader's pool would.
            let offered = &mut deferred[shard.index()];
            offered.extend(requests.into_iter().map(|r| world.sign(r)));
            world.block(shard, offered, &slices);
            let state = world.ledgers[shard.index()].settled();
            offered.retain(|it| state.admission(it.request.key, world.now_ms) == Some(Admission::Fresh));
            let picks = turn.previews.iter().filter(|_| !made.is_empty());
            world.preview(shard, picks.map(|pick| world.sign(pick.get(&made).clone())).collect()).unwrap();
            if turn.restart {
                world.restart(shard);
            }
        }
        world.play("settle");
        world.network.shards().zip(deferred).for_each(|(shard, it)| world.block(shard, &it, &[]));
        world.aftermath();
        prop_assert!(sent.iter().flatten().all(|request| world.outcome(request.key).is_some()));
    }
}
