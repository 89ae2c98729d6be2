//! Every way in which a call ends without a certified answer.

use tallyport_net::CredentialsError;
use tallyport_protocol::{Action, CooperativeId, Malformed, RequestKey, ShardId};

/// Why there is no certified answer. An abort is an answer, not an error.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Back-pressure. This client has never sent the request, now or before.
    #[error("too many requests are outstanding, so this one was not sent")]
    Refused,
    /// The request may or may not apply. Submitting it again, or looking it up, is always safe.
    #[error("the outcome of request {} is unknown: {}", key.id, why_unknown(*too_old))]
    Unknown {
        /// Which request.
        key: RequestKey,
        /// Whether the id is from before the network's opening, or more than f replicas said that it is
        /// beyond the retention, and pruned.
        too_old: bool,
    },
    /// Home has certified that the transfer commits, so it will apply everywhere and can never be
    /// undone. There is no receipt until these shards have applied it too: submit it again for that.
    #[error("transfer {} is decided, and in flight: {}", key.id, not_certified_by(shards))]
    InFlight {
        /// Which transfer.
        key: RequestKey,
        /// What home has committed. For a lookup, that may not be the body that the caller means.
        action: Box<Action>,
        /// The shards that have yet to certify it, ascending.
        shards: Vec<ShardId>,
    },
    /// No request with this id has applied, and none ever can: it came too late. A quorum of its home
    /// has said so, and will [certify](crate::Client::absence) it.
    #[error("request {} was never decided, and never will be", .0.id)]
    NeverDecided(RequestKey),
    /// Home has certified a decision on another body under this id, so this one never applies.
    #[error("id {} was already used for a different request", .0.id)]
    IdReused(RequestKey),
    /// The request can never be valid, and was not sent.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The credentials do not fit the network.
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    /// The call needs the key of a cooperative that this client does not act for.
    #[error("this needs the key of cooperative {0}")]
    NoKey(CooperativeId),
    /// The call needs the auditor's key.
    #[error("this needs the auditor's key")]
    NotAuditor,
    /// The network has switched to a format whose state this program cannot read.
    #[error("the state cannot be checked, since {0}")]
    LaterFormat(#[from] tallyport_protocol::format::LaterFormat),
    /// The manifest has no such cooperative.
    #[error("there is no cooperative {0}")]
    NoSuchCooperative(CooperativeId),
    /// The manifest has no such shard, or no such replica in it.
    #[error("there is no such shard or replica")]
    NoSuchReplica,
    /// A question got no verified answer in time. Nothing has changed.
    #[error("shard {0} gave no verified answer in time")]
    Unavailable(ShardId),
    /// An audit found a cooperative's accounts on both of its shards, or on neither, until its deadline.
    #[error("cooperative {0} is between two shards, so its accounts cannot be counted")]
    Moving(CooperativeId),
    /// A search was cut short, which proves nothing. The same reader goes on where it stopped.
    #[error("the search did not finish in time, so what it looks for may or may not exist")]
    Unfinished,
    /// A quorum of replicas no longer keeps the entry after the cursor.
    #[error(
        "those entries of cooperative {cooperative} are too old: only the ones after number \
         {resume_after} are still kept"
    )]
    TooOld {
        /// Whose entries.
        cooperative: CooperativeId,
        /// The oldest cursor that is likely to work. It is the replicas' word, and it moves on.
        resume_after: u64,
    },
    /// A resume has undone the entry or the notice at the caller's [cursor](crate::cursor_of).
    #[error(
        "the shard has resumed from a backup, which has undone all that came after cursor \
         {resume_after}, up to this one"
    )]
    Undone {
        /// The cursor of the last that was kept.
        resume_after: u64,
    },
    /// What had been read so far may be undone. Nothing has changed, so begin again.
    #[error("a shard has resumed from a backup meanwhile, so this must be asked again")]
    Resumed,
    /// The answer about a period would be beyond a limit.
    #[error("{0}, so ask for a shorter period")]
    TooLarge(String),
    /// The accounts were in other books at that time, so no figure of this network's is true of it.
    #[error(
        "this network took its balances over at {0}, so only the earlier books can tell of a time before then"
    )]
    BeforeOpening(jiff::Timestamp),
}

impl Error {
    /// Whether the caller asked for something that can never work.
    pub fn is_bad_input(&self) -> bool {
        !matches!(
            self,
            Self::Refused
                | Self::Unknown { .. }
                | Self::InFlight { .. }
                | Self::NeverDecided(_)
                | Self::Unavailable(_)
                | Self::Moving(_)
                | Self::Unfinished
                | Self::TooOld { .. }
                | Self::Undone { .. }
                | Self::Resumed
        )
    }
}

fn not_certified_by(shards: &[ShardId]) -> String {
    let names = Vec::from_iter(shards.iter().map(|shard| format!("shard {shard}")));
    format!("no certificate has come from {}", names.join(" or "))
}

fn why_unknown(too_old: bool) -> &'static str {
    if too_old {
        "it is older than the network, or than the history kept"
    } else {
        "no certificate arrived in time"
    }
}
