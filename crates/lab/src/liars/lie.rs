//! The names of the lies.

use std::{collections::BTreeSet, fmt};

use clap::ValueEnum;
use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

/// All that one liar does.
pub type Lies = BTreeSet<Lie>;

/// One way to lie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// Leads with two valid blocks, and shows each peer only one of them and its vote for it.
    Equivocate,
    /// Leads with a block whose roots are right, but which has a bad signature or breaks a limit.
    InvalidBlock,
    /// Leads with a block whose header does not follow from its inputs.
    WrongRoots,
    /// Leads with a block that has a bad signature, and in its place tags that are true for some.
    SplitByTags,
    /// Sends its block to only some, and to nobody who asks for it.
    WithholdBlock,
    /// Leads just fast enough not to time out.
    Dawdle,
    /// Leads with empty blocks.
    EmptyBlocks,
    /// Leaves one cooperative's requests out of its blocks.
    CensorCooperative,
    /// Leaves one shard's stream out of its blocks.
    CensorStream,
    /// Fills its blocks with previews that nobody has signed, all from one shard.
    JunkPreviews,
    /// Dates its blocks as far ahead as voters allow.
    TimeForward,
    /// Dates its blocks an hour ahead, or at the end of time.
    TimeLeap,
    /// Dates its blocks no later than their parents.
    TimeBack,

    /// Sends some a plan, and never its header.
    PlanAlone,
    /// Sends some two valid plans, and the header of one.
    TwoPlans,
    /// Sends some a true header, after a plan with another time or parent.
    StrayPlan,
    /// Sends a true plan, and then its header with another time or parent.
    StrayHeader,
    /// Sends plans for later views too, up to the last that there is.
    FarPlans,

    /// Votes to notarize, finalize and nullify whatever any peer votes for.
    VoteForAll,
    /// Sends its votes to only some, and certificates to nobody.
    SelectiveVotes,

    /// Neither sends nor takes slices.
    SwallowSlices,
    /// Sends slices with a changed, missing, repeated or invented batch.
    ForgeSlices,
    /// Acknowledges batches that its shard has not taken.
    ForgeAcknowledgements,
    /// Makes and passes on tags that are false for everyone.
    FalseTags,
    /// Makes and passes on tags that are false for only some.
    SelectiveTags,
    /// Leads with false tags on a stream's head, so that its followers must ask for the whole proof.
    SpoilExcerpts,
    /// Takes no request, from a client or a peer.
    SwallowRequests,
    /// Hands all its peers copies of requests with their signatures spoiled.
    SpoilRequests,
    /// Sends other shards' relays only some of their proofs, and as a relay passes on only some.
    WithholdProofs,
    /// Spoils the certificates and the paths of proofs that it sends to relays, or passes on as one.
    SpoilProofs,

    /// Tells clients of no decision.
    SwallowReceipts,
    /// Tells clients the opposite of each decision, and of decisions that nobody made.
    FalseReceipts,
    /// Says that every id and every entry is too old to be known, and that no id was ever decided.
    FalseTooOld,
    /// Answers a read with the first proof that it had of that account.
    StaleBalances,
    /// Answers a read with more money than there is in the account.
    FalseBalances,
    /// Leaves entries out of a feed, or denies that there are any.
    HideEntries,
    /// Changes, reorders and invents a feed's entries.
    ForgeEntries,
    /// Tells a feed that there is nothing new, with a proof that was true once.
    StallFeeds,

    /// Tells a peer that is behind to fetch a snapshot, and serves one with a byte changed.
    FalseSnapshot,
    /// Tells a peer that is behind to fetch a snapshot, and serves one that never ends.
    EndlessSnapshot,
    /// Shows a restarting peer votes and blocks of a far later view, and tells clients of it, and
    /// of far more work than was done.
    InflatedView,
    /// Tells a peer that is behind that there is nothing new.
    NothingNew,
    /// Serves history with its outcomes reversed.
    ReversedHistory,
    /// Serves history with its entries changed.
    AlteredHistory,

    /// Sends random bytes, damaged frames and absurd questions.
    Garbage,

    /// Takes no motion of the council, proposes none, and tells nobody of a new epoch.
    HideAmendments,
    /// Tells of amendments that were changed, given up or signed by too few, and of false epochs.
    ForgeAmendments,
    /// Leads with an amendment whose round is being given up, or with a frame by a retired key.
    Revive,
}

impl Lie {
    /// The lies that can be told only while a council amends the network.
    pub const OF_AMENDMENTS: [Self; 3] =
        [Self::HideAmendments, Self::ForgeAmendments, Self::Revive];

    /// Every lie but those.
    pub fn all() -> Lies {
        Self::value_variants()
            .iter()
            .copied()
            .filter(|it| !Self::OF_AMENDMENTS.contains(it))
            .collect()
    }

    /// About a third of all lies. One who tells them all is soon ignored, and so does less harm.
    pub fn draw(rng: &mut impl Rng) -> Lies {
        Self::all().into_iter().filter(|_| rng.random_ratio(1, 3)).collect()
    }
}

impl fmt::Display for Lie {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}
