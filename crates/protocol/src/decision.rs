//! Outcomes, as shards record and prove them.

use std::fmt;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    CooperativeId, Digest, Domain, GROUP_LEAVES, Header, ProofError, RequestKey, Salt, Seed, Void,
    group::{self, Groups, Kind},
    merkle::{self, Path, Tree},
};

const DECISION: Domain = Domain::new("tallyport decision");

/// Why a request was aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// The balance is below the debit. From format 4 on, what reservations hold of it does not count.
    InsufficientFunds,
    /// The balance would do, but for holds. From format 4 on those are of undecided transfers, and may be what
    /// fills the net debit cap instead. A new try may work.
    FundsHeld,
    /// There is no such account.
    UnknownAccount,
    /// The account is frozen.
    AccountFrozen,
    /// The account is closed.
    AccountClosed,
    /// The account to be opened exists already.
    AccountExists,
    /// The account to be closed has a balance, a hold or a pending credit.
    AccountInUse,
    /// The request reached its home after its expiry, or its id's [era](crate::Era) ended first.
    Expired,
    /// Another shard did not answer in time, or is too far behind to be asked.
    ShardUnavailable,
    /// The council has suspended the account's cooperative.
    CooperativeSuspended,
    /// The cooperative has as many accounts as its limit allows.
    LimitReached,
    /// The return would take more than is left of its credit, or the credit is too old.
    NotReturnable,
    /// No such reservation is open.
    NoSuchReservation,
    /// A co-payer's signature is false.
    NotSigned,
    /// The account is blocked for debits.
    AccountBlocked,
    /// The credit is more than its payer's cooperative may pay at once.
    OverMaxPayment,
    /// The debit would take its cooperative beyond its net debit cap.
    OverNetDebitCap,
}

impl Reason {
    /// Whether it comes of the moment alone, and declines nothing: the same transfer may commit if it is tried again.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Expired | Self::ShardUnavailable | Self::FundsHeld)
    }
}

impl fmt::Display for Reason {
    /// Writes the name that files and APIs use, such as `funds_held`.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Outcome {
    /// It applies on every shard involved.
    Committed,
    /// It applies on none.
    Aborted {
        /// Why.
        reason: Reason,
        /// The number of a leg at fault. An expiry and an account change name leg 0, but a close
        /// that waited in vain for another shard has the number of that shard here.
        leg: u16,
    },
    /// It applies on none, because it did not get its once-key. That is no abort: the payment may have been made under another id.
    Void(Void),
}

/// A shard's record of an outcome. Home records every outcome; the other shards record commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Decision {
    /// Which id.
    pub key: RequestKey,
    /// The [digest](crate::Request::digest) of the body that used it.
    pub request: Digest,
    /// How it ended.
    pub outcome: Outcome,
    /// How many shards record it: all that a commit involves, and home alone for any other outcome. So
    /// whoever has only the id can tell when no certificate is missing.
    pub shards: u16,
}

impl Decision {
    /// The leaf under [`Header::decisions`].
    pub fn leaf(&self) -> Digest {
        DECISION.hash(self)
    }

    pub(crate) fn leaves<'a>(decisions: impl IntoIterator<Item = &'a Self>) -> Vec<Digest> {
        DECISION.hash_each(decisions)
    }

    /// The tree over a block's decisions.
    pub fn salted_tree(decisions: &[Self], salt: Salt) -> DecisionTree {
        let submitters = decisions.iter().map(|decision| u64::from(decision.key.submitter.0));
        // Whole numbers sort several times faster than pairs.
        let mut order = Vec::from_iter(submitters.zip(0..).map(|(whose, at)| whose << 32 | at));
        order.sort_unstable();
        let mut places = vec![0; order.len()];
        (0..).zip(&order).for_each(|(place, &key)| places[key as u32 as usize] = place);
        let leaves = Self::leaves(order.iter().map(|&key| &decisions[key as u32 as usize]));
        let groups =
            order.chunk_by(|a, b| a >> 32 == b >> 32).flat_map(|it| it.chunks(GROUP_LEAVES));
        let (owners, sizes): (Vec<_>, Vec<_>) =
            groups.map(|group| (CooperativeId((group[0] >> 32) as u32), group.len())).unzip();
        let seeds = Seed::of_each(salt, Kind::Decisions, owners);
        let blinds = Seed::blinds(
            leaves.len(),
            seeds.iter().zip(&sizes).flat_map(|(&seed, &size)| blinding(seed, size)),
        );
        let order = order.into_iter().map(|key| key as u32).collect();
        DecisionTree {
            seeds,
            order,
            ..DecisionTree::new(Groups::new(&leaves, &blinds, sizes), places)
        }
    }

    /// The same, in a shard that has had no salt.
    pub fn tree(decisions: &[Self]) -> DecisionTree {
        Self::salted_tree(decisions, Salt::default())
    }
}

/// What the blinds of a group of decisions are made of. A decision has no private part.
fn blinding(seed: Seed, size: usize) -> impl Iterator<Item = (Seed, u32, ())> {
    (0..size as u32).map(move |place| (seed, place, ()))
}

/// The tree under [`Header::decisions`], in which each submitter's decisions lie in [groups](crate::group).
#[derive(Clone, Debug)]
pub struct DecisionTree {
    groups: Groups,
    /// The tree over their roots.
    top: Tree,
    /// Each decision's place among the groups' leaves.
    places: Vec<u32>,
    /// Each leaf's place among the decisions, and each group's seed. Format 1 has neither.
    order: Vec<u32>,
    seeds: Vec<Seed>,
}

impl DecisionTree {
    pub(crate) fn new(groups: Groups, places: Vec<u32>) -> Self {
        Self {
            top: Tree::new(groups.roots().iter().copied()),
            groups,
            places,
            order: Vec::new(),
            seeds: Vec::new(),
        }
    }

    /// The groups of the submitters that are wanted, given the decisions that the tree is over.
    pub fn groups(
        &self,
        decisions: &[Decision],
        is_wanted: impl Fn(CooperativeId) -> bool,
    ) -> impl Iterator<Item = DecisionGroup> {
        let whose = |&at: &u32| decisions[at as usize].key.submitter;
        let members = self
            .order
            .chunk_by(move |a, b| whose(a) == whose(b))
            .flat_map(|it| it.chunks(GROUP_LEAVES));
        let wanted = members.enumerate().filter(move |(_, members)| is_wanted(whose(&members[0])));
        wanted.map(|(place, members)| {
            let decisions = members.iter().map(|&at| decisions[at as usize]).collect();
            let (position, path) = group::prove(&self.top, place);
            DecisionGroup { decisions, seed: self.seeds[place], position, path }
        })
    }

    /// The root, which is zero if there are no decisions.
    pub fn root(&self) -> Digest {
        self.top.root()
    }

    /// The same, given each decision's submitter and leaf. It builds one group at a time.
    pub(crate) fn root_over(mut leaves: Vec<(CooperativeId, Digest)>, salt: Salt) -> Digest {
        leaves.sort_by_key(|&(submitter, _)| submitter);
        let groups =
            leaves.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(GROUP_LEAVES).zip(0..));
        let roots = groups.map(|(group, number)| {
            let seed = Seed::new(salt, Kind::Decisions, group[0].0, number);
            let leaves = Vec::from_iter(group.iter().map(|&(_, leaf)| leaf));
            Groups::one(&leaves, &Seed::blinds(group.len(), blinding(seed, group.len()))).roots()[0]
        });
        Tree::new(roots).root()
    }
}

/// A decision and its path to a header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct DecisionProof {
    /// The decision.
    pub decision: Decision,
    /// Its position in the block's tree.
    pub position: u32,
    /// Its path to [`Header::decisions`].
    pub path: Path,
}

impl DecisionProof {
    /// The proof of `decisions[place]`, given [their tree](Decision::salted_tree).
    pub fn new(decisions: &[Decision], tree: &DecisionTree, place: usize) -> Self {
        let above = |group| group::prove(&tree.top, group);
        let (position, path) = tree.groups.prove(tree.places[place] as usize, above);
        Self { decision: decisions[place], position, path }
    }

    /// Checks that the block with this header recorded the decision.
    pub fn check(&self, header: &Header) -> Result<(), ProofError> {
        let root = self.path.root(self.decision.leaf(), self.position.into());
        if root == Some(header.decisions) { Ok(()) } else { Err(ProofError::Path) }
    }

    /// [Checks](Self::check) each of them, with their hashes side by side.
    pub fn check_all(proofs: &[Self], header: &Header) -> Result<(), ProofError> {
        if proofs.len() < 4 {
            return proofs.iter().try_for_each(|proof| proof.check(header));
        }
        let leaves = Decision::leaves(proofs.iter().map(|it| &it.decision));
        let paths = proofs.iter().map(|it| (&it.path, it.position.into()));
        let leads = merkle::roots(paths, leaves).iter().all(|&it| it == Some(header.decisions));
        if leads { Ok(()) } else { Err(ProofError::Path) }
    }
}

/// One whole group of a block's decisions, from which their submitter builds the proof of each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct DecisionGroup {
    /// The decisions.
    pub decisions: Vec<Decision>,
    /// The group's seed.
    pub seed: Seed,
    /// Its position among the block's groups.
    pub position: u32,
    /// Its path to [`Header::decisions`].
    pub path: Path,
}

impl DecisionGroup {
    /// A decision's position has 32 bits, of which its own group takes up to 9.
    const MAX_PATH: usize = 23;

    /// The proof of each decision in these groups, unchecked. `None` if no block could have such a group.
    pub fn proofs(all: &[Self]) -> Option<Vec<DecisionProof>> {
        let fits = |it: &Self| {
            (1..=GROUP_LEAVES).contains(&it.decisions.len()) && it.path.0.len() <= Self::MAX_PATH
        };
        all.iter().all(fits).then_some(())?;
        let decisions = all.iter().flat_map(|group| &group.decisions);
        let blinds = Seed::blinds(
            decisions.clone().count(),
            all.iter().flat_map(|it| blinding(it.seed, it.decisions.len())),
        );
        let sizes = all.iter().map(|group| group.decisions.len());
        let groups = Groups::new(&Decision::leaves(decisions.clone()), &blinds, sizes);
        let prove = |(place, &decision)| {
            let (position, path) =
                groups.prove(place, |at| (all[at].position, all[at].path.clone()));
            DecisionProof { decision, position, path }
        };
        Some(decisions.enumerate().map(prove).collect())
    }
}
