//! The simulated machines: those of replicas, then those of twins, then those of clients.

use std::{
    fmt,
    ops::{BitAnd, Not},
};

/// A machine's number. It runs one process at a time.
pub type Host = usize;

/// A set of machines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Hosts(u64);

impl Hosts {
    /// How many there can be.
    pub const LIMIT: usize = u64::BITS as usize;
    pub const ALL: Self = Self(u64::MAX);

    pub fn one(host: Host) -> Self {
        Self(1 << host)
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn contains(self, host: Host) -> bool {
        self.0 & (1 << host) != 0
    }

    pub fn iter(self) -> impl Iterator<Item = Host> + Clone {
        (0..Self::LIMIT).filter(move |&host| self.contains(host))
    }
}

impl Not for Hosts {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}

impl BitAnd for Hosts {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl FromIterator<Host> for Hosts {
    fn from_iter<I: IntoIterator<Item = Host>>(hosts: I) -> Self {
        Self(hosts.into_iter().fold(0, |set, host| set | 1 << host))
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_most = self.contains(Self::LIMIT - 1);
        let (prefix, listed) = if is_most { ("all but ", !*self) } else { ("", *self) };
        write!(f, "{prefix}{:?}", Vec::from_iter(listed.iter()))
    }
}
