//! A caller on a thread of its own. One thread makes only about 40,000 calls a second.

use std::{rc::Rc, thread};

use anyhow::Result;
use futures::{
    FutureExt, StreamExt,
    channel::{mpsc, oneshot},
};
use tokio::task::{LocalSet, spawn_local};

use crate::{
    history::Record,
    run::{
        clock::RunClock,
        cues::Cue,
        gateways::{Caller, Findings, Manner},
        load::new_runtime,
    },
};

/// Its thread ends when it is dropped.
pub struct Desk(mpsc::UnboundedSender<Errand>);

enum Errand {
    Perform(Cue, RunClock, oneshot::Sender<Record>),
    Report(oneshot::Sender<Findings>),
}

impl Desk {
    /// Starts a thread that calls this one of each cooperative's gateways.
    pub fn open(caller: Caller, gateway: usize) -> Result<Self> {
        let ((sender, mut errands), runtime) = (mpsc::unbounded(), new_runtime()?);
        let manner = Manner { gateway, ..Manner::USUAL };
        // Each call is a task. Within one task, tokio would let 128 go on and have all others polled in vain.
        let serve = async move || {
            let caller = Rc::new(caller);
            while let Some(errand) = errands.next().await {
                let caller = caller.clone();
                spawn_local(async move {
                    match errand {
                        Errand::Perform(cue, clock, reply) => {
                            _ = reply.send(caller.perform_as(manner, cue, clock).await);
                        }
                        Errand::Report(reply) => _ = reply.send(caller.findings()),
                    }
                });
            }
        };
        let run = move || LocalSet::new().block_on(&runtime, serve());
        thread::Builder::new().name("caller".to_owned()).spawn(run)?;
        Ok(Self(sender))
    }

    pub fn perform(&self, cue: Cue, clock: RunClock) -> impl Future<Output = Record> {
        self.ask(move |reply| Errand::Perform(cue, clock, reply))
    }

    /// Takes out what its caller has found so far.
    pub async fn findings(&self) -> Findings {
        self.ask(Errand::Report).await
    }

    fn ask<T>(&self, errand: impl FnOnce(oneshot::Sender<T>) -> Errand) -> impl Future<Output = T> {
        let (reply, answer) = oneshot::channel();
        _ = self.0.unbounded_send(errand(reply));
        answer.map(|answer| answer.expect("a caller's thread has panicked"))
    }
}
