//! Segments, stores, and the history that a replica keeps in them.

mod books;
mod segments;
mod stores;
