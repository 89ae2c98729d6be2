//! The *trial format*, which exists only so that tests can go through a change of format.
//!
//! It gains nothing, so it is off, and is never to be turned on for a real network. Only the tests' own
//! dependencies ask for the feature `trial-format`. Even a program that is built with it acts as today's
//! until [`learn`] is called, so one build plays both versions. See `journal/switching-a-format-on.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Whether this is a build for tests. A release build of an example has their dependencies too.
pub const IS_BUILT: bool = cfg!(all(feature = "trial-format", debug_assertions));

/// Its number, which follows the last real one.
pub const FORMAT: u32 = crate::format::NEWEST + 1;

static IS_LEARNT: AtomicBool = AtomicBool::new(false);

/// Makes this process a later version, which also knows the trial format and one more wire.
pub fn learn() {
    IS_LEARNT.store(true, Relaxed);
}

/// Whether this process is that version.
pub fn is_known() -> bool {
    IS_BUILT && IS_LEARNT.load(Relaxed)
}
