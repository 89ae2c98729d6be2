//! The names of the strategies that colluders follow together.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::Lie;

/// What all colluders do for a while. None has them send a peer two conflicting votes, after which
/// it would ignore them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    /// Send every block, certificate, slice and receipt just soon enough not to be given up on.
    Dawdle,
    /// Take and pass on no request, slice or receipt, and lead with empty blocks.
    Swallow,
    /// Serve most transfers well, and keep back the requests and decisions of the same few.
    KeepBack,
    /// Vote against every block of a correct leader, and for each other's empty blocks. The shard
    /// is busy, and with one correct replica missing it decides nothing.
    Filibuster,
    /// Draw every view out, so that correct replicas grow ever more patient. Vote only to nullify,
    /// after they have. Lead at the last moment, with a block that too few are shown.
    Stall,
    /// Collect certificates and share them only with each other. Let one out now and then.
    Trickle,
    /// Date blocks ahead, report a clock that is far ahead, and vote for blocks from the future.
    PushTime,
    /// Date blocks as early as possible, and report a clock that is far behind.
    HoldTime,
    /// Do nothing for one cooperative of each shard, and vote against blocks that do.
    Starve,
    /// Carry nothing to or from one shard, and vote against blocks that take its stream.
    Choke,
    /// Give a peer that is catching up false snapshots and false history.
    Mislead,
    /// Keep their blocks from the next two correct leaders, who then lead too late, and give up every
    /// correct leader's view as soon as anyone does. Their own blocks become final, and decide nothing.
    Eclipse,
    /// Eclipse only so many leaders that four in each rotation get their blocks.
    Ration,
    /// Filibuster until the headers call every correct leader absent. Then end each view at its third correct
    /// vote, so that views pass faster than correct replicas hear of each other.
    Race,
    /// Stall, and vote for each block once it has been given up on, as a slow replica would. The waits grow
    /// while a correct replica is out, to be spent when it is back.
    Straggle,
    /// Eclipse, but with full blocks, and say at once that each correct leader is out of time. So two correct
    /// leaders may take their places on the bench.
    Smear,
    /// Stall, and never admit to being out of time, so that a view ends only when every correct replica agrees.
    HoldOut,
    /// Lead as late, and with as little of the work, as never counts against a leader.
    Skim,
    /// Lead well, but backdate the block and keep it from the next leader who is not benched, so that that one seems late.
    Frame,
    /// Show their blocks to three, and vote for them only as those views end. A block may then be both notarized
    /// and nullified, which splits the votes between the next leader's early block and its second.
    Split,
}

impl Strategy {
    /// Those that do their harm within seconds.
    pub fn brief() -> Vec<Self> {
        let others = [Self::lasting(), Self::sly()].concat();
        Self::value_variants().iter().copied().filter(|it| !others.contains(it)).collect()
    }

    /// Those that aim at the bench and at early proposals. They are played only by name.
    pub fn sly() -> Vec<Self> {
        vec![Self::Skim, Self::Frame, Self::Split]
    }

    /// Those that must be kept up for long, and through a correct replica's absence.
    pub fn lasting() -> Vec<Self> {
        vec![Self::Eclipse, Self::Ration, Self::Race, Self::Straggle, Self::Smear, Self::HoldOut]
    }

    /// The strategy that is in force along with this one.
    pub(super) fn builds_on(self) -> Option<Self> {
        match self {
            Self::Race => Some(Self::Filibuster),
            Self::Straggle | Self::HoldOut => Some(Self::Stall),
            _ => None,
        }
    }

    /// The part of it that a liar can also do alone.
    pub(super) fn lies(self) -> &'static [Lie] {
        use Lie::*;
        match self {
            Self::Swallow => &[
                SwallowRequests,
                SwallowSlices,
                SwallowReceipts,
                WithholdProofs,
                StallFeeds,
                EmptyBlocks,
            ],
            Self::PushTime => &[TimeForward],
            Self::HoldTime => &[TimeBack],
            Self::Mislead => &[FalseSnapshot, EndlessSnapshot, ReversedHistory, AlteredHistory],
            _ => &[],
        }
    }
}

impl fmt::Display for Strategy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, f)
    }
}
