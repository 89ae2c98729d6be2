//! Segments, stores, and the history that a replica keeps in them.

mod books;
mod hostile;
mod keeping;
mod piles;
mod reading;
mod repairing;
mod rig;
mod segments;
mod stores;
