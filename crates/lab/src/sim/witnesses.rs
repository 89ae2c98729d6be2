//! Whether a replica has been told enough to trust its log: that there is nothing beyond its
//! height, twice by each of four peers.
//!
//! Its height shows only in its questions, and so late. An answer that came after its last question
//! at one height may therefore count at the next.

use tallyport_protocol::{QUORUM, REPLICAS};

#[derive(Default)]
pub struct Witnesses {
    /// The height after which it last asked for blocks.
    height: u64,
    /// How often each peer has had nothing new, at that height.
    answers: [u32; REPLICAS],
    /// The same, since that question.
    latest: [u32; REPLICAS],
    /// Whether they have been enough at any time since it last showed that it was not voting.
    have_sufficed: bool,
}

impl Witnesses {
    pub fn asked_after(&mut self, height: u64) {
        if height != self.height {
            (self.height, self.answers) = (height, self.latest);
        }
        self.latest = [0; REPLICAS];
    }

    pub fn heard_nothing_new(&mut self, peer: u8) {
        self.answers[usize::from(peer)] += 1;
        self.latest[usize::from(peer)] += 1;
        self.have_sufficed |= self.suffice();
    }

    /// Notes that it is not voting yet, so what it heard at earlier heights is void.
    pub fn asked_to_rejoin(&mut self) {
        self.have_sufficed = self.suffice();
    }

    pub fn have_sufficed(&self) -> bool {
        self.have_sufficed
    }

    fn suffice(&self) -> bool {
        self.answers.iter().filter(|&&answers| answers >= 2).count() >= QUORUM - 1
    }
}
