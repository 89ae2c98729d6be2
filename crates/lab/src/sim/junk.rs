//! A liar's junk notices can keep a working stream busy for ever. To see whether it is working, the
//! director stops them for a moment. Every other lie goes on.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tallyport_protocol::{Digest, Notice};
use tallyport_replica::{Plan, Proposer};

pub fn is_junk(notice: &Notice) -> bool {
    notice.request == Digest::ZERO
}

/// Stops the junk of every proposer that it has been fitted to. It starts open.
#[derive(Clone, Default)]
pub struct Valve {
    is_shut: Arc<AtomicBool>,
}

impl Valve {
    pub fn fit(&self, liar: Box<dyn Proposer>) -> Box<dyn Proposer> {
        Box::new(Fitted { liar, valve: self.clone() })
    }

    pub async fn shut_during(&self, wait: impl Future<Output = ()>) {
        self.is_shut.store(true, Relaxed);
        wait.await;
        self.is_shut.store(false, Relaxed);
    }
}

struct Fitted {
    liar: Box<dyn Proposer>,
    valve: Valve,
}

impl Proposer for Fitted {
    fn delay(&mut self, view: u64) -> Duration {
        self.liar.delay(view)
    }

    fn amend(&mut self, plan: &mut Plan) {
        self.liar.amend(plan);
        if self.valve.is_shut.load(Relaxed) {
            plan.inputs.notices.retain(|notice| !is_junk(notice));
        }
    }
}
