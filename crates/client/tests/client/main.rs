//! The client against scripted replicas that hold the network's real keys. Except in [`tcp`], the
//! links are in memory, and time moves only when everything is waiting for it.

mod attempts;
mod audit;
mod back_pressure;
mod bystanders;
mod decisions;
mod early_proofs;
mod epochs;
mod feeds;
mod health;
mod home;
mod inspection;
mod keeping;
mod keys;
mod lapses;
mod loads;
mod long_answers;
mod long_proofs;
mod moves;
mod narrow_line;
mod outages;
mod pulse;
mod reads;
mod relays;
mod reservations;
mod resumes;
mod routing;
mod shards;
mod shuttle;
mod signing;
mod stage;
mod statements;
mod tcp;
mod unused;
mod visits;
mod witness;
