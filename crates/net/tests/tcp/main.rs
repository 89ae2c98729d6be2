//! The links, on real sockets.

mod attacks;
mod clients;
mod fixture;
mod floods;
mod grants;
mod hello;
mod impostor;
mod names;
mod old_disks;
mod reactor;
mod redialling;
mod replicas;
mod silence;
