//! Notices when home's decisions are late, so that a client which follows only its relay follows a second replica in time.
//!
//! A request of one shard is late when two blocks could have decided it. One that involves others may
//! be waiting for their votes, so it is late only if home has decided nothing that was sent since.

use std::{collections::VecDeque, time::Duration};

use super::{WaitId, Waits};
use crate::{clock::Moment, core::routes::Routes};

#[derive(Default)]
pub(super) struct Lookout {
    /// The requests that home may not have decided, oldest first, each with when it is late.
    watched: VecDeque<(Moment, WaitId)>,
    /// When the latest request that home has decided was sent.
    overtaken: Moment,
}

impl Lookout {
    pub fn due(&self) -> Option<Moment> {
        self.watched.front().map(|&(due, _)| due)
    }

    /// Notes that home has decided a request that was sent at this moment.
    pub fn decided(&mut self, sent: Moment) {
        self.overtaken = self.overtaken.max(sent);
    }
}

impl Waits {
    pub(super) fn watch(&mut self, now: Moment, id: WaitId, routes: &Routes) {
        let late = now + Duration::from_millis(self.network.timing().decision_delay_ms());
        self.lookout.watched.extend(routes.stays_home().then_some((late, id)));
    }

    pub(super) fn look_out(&mut self, now: Moment, routes: &mut Routes) {
        while let Some(&(due, id)) = self.lookout.watched.front() {
            if let Some(wait) = self.waits.get(&id).filter(|wait| wait.lacks(wait.path.home)) {
                if now < due {
                    return;
                } else if wait.path.shards.len() == 1 || self.lookout.overtaken <= wait.began {
                    routes.alert(now);
                }
            }
            self.lookout.watched.pop_front();
        }
    }
}
