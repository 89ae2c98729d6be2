//! The links, on real sockets.

mod attacks;
mod clients;
mod coalescing;
mod fixture;
mod floods;
mod grants;
mod hello;
mod impostor;
mod names;
mod old_disks;
mod redialling;
mod replicas;
mod silence;
