//! Which cooperatives this replica has lately held back, for its [status](tallyport_protocol::wire::Status).

use std::{collections::BTreeMap, time::Duration};

use tallyport_net::Rights;
use tallyport_protocol::{CooperativeId, wire::Hindrance};

/// For how long one counts as held back. Every replica has had a turn to lead by then.
const MEMORY: Duration = Duration::from_secs(3);

/// When each last met each hindrance.
#[derive(Default)]
pub(super) struct HeldBack(BTreeMap<(CooperativeId, Hindrance), Duration>);

impl HeldBack {
    pub fn note(&mut self, cooperative: CooperativeId, hindrance: Hindrance, now: Duration) {
        self.0.insert((cooperative, hindrance), now);
    }

    /// Those that a client may know of, ascending. How busy a cooperative is, is its own business.
    pub fn shown_to(&self, rights: &Rights, now: Duration) -> Vec<(CooperativeId, Hindrance)> {
        let recent = self.0.iter().filter(|(_, last)| now < **last + MEMORY);
        recent.map(|(&held, _)| held).filter(|&(who, _)| rights.may_read(who)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_learns_only_of_its_own_cooperative_and_only_for_a_while() {
        let (mut held_back, [own, other]) = (HeldBack::default(), [1, 2].map(CooperativeId));
        [own, other].into_iter().for_each(|it| held_back.note(it, Hindrance::QueueFull, MEMORY));
        let rights = Rights { cooperatives: [own].into(), auditor: false };
        assert_eq!(held_back.shown_to(&rights, MEMORY), [(own, Hindrance::QueueFull)]);
        assert_eq!(
            held_back.shown_to(&Rights { auditor: true, ..rights.clone() }, MEMORY).len(),
            2
        );
        assert_eq!(held_back.shown_to(&rights, MEMORY * 2), []);
    }
}
