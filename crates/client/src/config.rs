//! What a client's user may choose.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tallyport_protocol::{Certified, CooperativeId};

use crate::{Certificates, Heights, Keeper, Seen};

/// A client's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// How long a submission, a lookup or a read waits for its proof.
    pub deadline: Duration,
    /// How long after it is signed home may still start on a request. At most
    /// [`MAX_LIFETIME_MS`](tallyport_protocol::MAX_LIFETIME_MS).
    pub lifetime: Duration,
    /// The most requests that one cooperative has outstanding, sent or waiting for their turn; further ones are refused. It bounds memory.
    /// With more than the network's `remembered_ids`, an outage of minutes can end some as
    /// [never decided](crate::Error::NeverDecided), which would otherwise be aborted as expired.
    pub window: usize,
    /// What an earlier client had seen: its [`Client::heights`](crate::Client::heights).
    pub heights: Heights,
    /// The [latest headers](crate::Client::latest) that an earlier client had. Those that are false are ignored.
    pub headers: Vec<Certified>,
    /// Where those two are kept for the next client. Every answer waits for it.
    pub keeper: Option<Arc<dyn Keeper>>,
    /// Keepers of single cooperatives. A handle that is [only for](crate::Client::only_for) one waits for no other's.
    pub own_keepers: BTreeMap<CooperativeId, Arc<dyn Keeper>>,
    /// The certificates that need no check. Clients whose settings are clones of each other share them.
    pub certificates: Certificates,
    /// Whether the client keeps a link to each replica of its cooperatives' shards, so that one
    /// which starts is shown the latest header before it votes. Any client shows that when it connects.
    /// That protects a commit from replicas which have lost it. It is off because a command would open seven links for one call, so turn it
    /// on for a client that runs for long. See `journal/bugs/l10-the-client-is-a-witness.md`.
    pub stands_witness: bool,
    /// Whether [`Client::coalesce_wakeups`](crate::Client::coalesce_wakeups) has any effect. It saves part of a quiet gateway's CPU.
    /// It is off because it blocks the caller's thread, so turn it on only where one thread runs the client and little else.
    /// See `journal/decisions/a-lone-gateway-by-default.md`.
    pub coalesces_wakeups: bool,
    /// With up to this many [recent](crate::RecentCalls) calls open, the client is *quiet*. Only then does it coalesce its wake-ups, or on one site
    /// keep its frames for the moment before a block. A busy thread would often miss that moment.
    pub quiet_calls: usize,
}

impl Config {
    /// The usual settings, with a keeper and what it has kept so far.
    pub fn kept_by(keeper: Arc<dyn Keeper>, seen: Seen) -> Self {
        Self { keeper: Some(keeper), ..Self::having(seen) }
    }

    /// The usual settings, with what an earlier client had seen.
    pub fn having(Seen { heights, headers }: Seen) -> Self {
        Self { heights, headers: headers.into_values().collect(), ..Self::default() }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(15),
            lifetime: Duration::from_secs(30),
            // Room for 10,000 requests a second that take over a second each.
            window: 12_000,
            heights: Heights::default(),
            headers: Vec::new(),
            keeper: None,
            own_keepers: BTreeMap::new(),
            certificates: Certificates::default(),
            stands_witness: false,
            coalesces_wakeups: false,
            quiet_calls: 256,
        }
    }
}
