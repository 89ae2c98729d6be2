//! The *trial format*, which exists only so that tests can go through a change of format.
//!
//! It gains nothing, so it is off, and is never to be turned on for a real network. Only the tests' own
//! dependencies ask for the feature `trial-format`. Even a program that is built with it acts as today's
//! until [`learn`] is called, so one build plays both versions. See `journal/decisions/switching-a-format-on.md`.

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

static IS_OLD: AtomicBool = AtomicBool::new(false);

/// Makes this process say that it speaks no wire after 8, as the last release before format 3 did.
pub fn pose_as_old() {
    IS_OLD.store(true, Relaxed);
}

/// Whether it does.
pub fn poses_as_old() -> bool {
    IS_BUILT && IS_OLD.load(Relaxed)
}

/// Whether this process is the later version.
pub fn is_known() -> bool {
    IS_BUILT && IS_LEARNT.load(Relaxed)
}
