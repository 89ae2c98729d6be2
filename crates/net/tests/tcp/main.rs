//! The links, on real sockets.

mod attacks;
mod clients;
mod coalescing;
mod fixture;
mod floods;
mod hello;
mod impostor;
mod replicas;
mod silence;
