//! The rules that a party accepts.
//!
//! They are in the network id, so a bad one can never be put right, and it may show only under load
//! or after an outage. So they must be what [`Rules::new`] gives, but for a few values that a plan may
//! tune within bounds.

use anyhow::{Result, ensure};
use tallyport_protocol::{Opening, Rules};

use super::{Change, Plan};

/// Refuses rules under which honest requests could be late, or be refused or aborted for no cause.
pub fn check(plan: &Plan) -> Result<()> {
    let changes = Change::of_settings(&plan.rules, &nearest_accepted(plan));
    let changes = Vec::from_iter(changes.iter().map(Change::to_string));
    ensure!(
        changes.is_empty(),
        "the rules cannot keep the promises that a network makes. Have the plan made again, or \
         change {}",
        changes.join(", and ")
    );
    Ok(())
}

/// What `deploy plan` writes, with the room for members and the retention that this plan asks for.
pub(super) fn usual(plan: &Plan) -> Rules {
    let opened = match plan.opening {
        Opening::Generated { accounts_per_cooperative, .. } => accounts_per_cooperative,
        Opening::Imported { .. } | Opening::Inherited { .. } => 0,
    };
    let Rules { member_limit, retention_days, .. } = plan.rules;
    Rules { retention_days, ..Rules::new(plan.shards(), opened.max(member_limit / 2)) }
}

fn nearest_accepted(plan: &Plan) -> Rules {
    let (rules, usual) = (&plan.rules, usual(plan));
    Rules {
        stream_weight: rules.stream_weight.clamp(usual.stream_weight, Rules::MAX_STREAM_WEIGHT),
        segment_bytes: rules.segment_bytes.max(usual.segment_bytes),
        standing_vote_ms: if rules.standing_vote_ms == 0 { 0 } else { usual.standing_vote_ms },
        ..usual
    }
}
