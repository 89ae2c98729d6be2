//! Model checks of the races in [format 2](../../../../journal/decisions/format-2.md), of [once-keys](../../../../journal/decisions/once-keys.md) and of [moves](../../../../journal/decisions/pausing-for-a-move.md).
//!
//! These check their rules, and none of our code. Each model has **twins** that break one rule, and
//! the checker must find the harm in each. Otherwise a model could pass by allowing nothing.
//! `--nocapture` shows the counts, and each twin's shortest way to its harm.

mod beginnings;
mod clocks;
mod council;
mod moves;
mod once_keys;
mod reservations;
mod resumes;
mod terms;
mod undated_keys;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

/// Visits every state. No invariant may fail, and every `sometimes` must be reached.
fn assert_sound<M>(model: M)
where
    M: Model<
            State: Hash + Debug + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states to depth {}", checker.unique_state_count(), checker.max_depth());
    checker.assert_properties();
}

fn assert_breaks<M>(model: M, invariant: &'static str)
where
    M: Model<
            State: Hash + Debug + Clone + PartialEq + Send + Sync,
            Action: Debug + Clone + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let found = HasDiscoveries::AnyOf([invariant].into());
    let checker = model.checker().finish_when(found).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(invariant).into_actions());
}
