//! Lies about tags, the liar's own and those that it carries for others.

use rand::RngExt;
use tallyport_protocol::{Evidence, REPLICAS, Tags};

use super::{Liar, Lie};

impl Liar {
    /// Makes a follower ask for the whole proofs of the liar's block, if this liar does that.
    pub(super) fn spoil_excerpt(&mut self, excerpts: &mut [Evidence]) {
        if let Some(Evidence::Excerpt(excerpt)) = excerpts.last_mut()
            && self.tells(Lie::SpoilExcerpts)
        {
            excerpt.tags.iter_mut().flatten().for_each(|tag| *tag ^= 1);
        }
    }

    /// Spoils these tags, if there are any and this liar does that.
    pub(super) fn tamper<'a>(&mut self, tags: impl Iterator<Item = &'a mut Tags>) {
        let mut tags = tags.peekable();
        let lie = tags.peek().and_then(|_| self.pick(&[Lie::FalseTags, Lie::SelectiveTags]));
        let spared = match lie {
            None => return,
            Some(Lie::FalseTags) => Vec::new(),
            Some(_) => (0..REPLICAS as u8).filter(|_| self.rng.random()).collect(),
        };
        tags.for_each(|tags| spoil(tags, &spared));
    }
}

/// Makes the tags false for every replica but the `spared`. Doing so again does not undo it.
pub(super) fn spoil(tags: &mut Tags, spared: &[u8]) {
    for (_, tag) in (0..).zip(&mut tags.0).filter(|(index, _)| !spared.contains(index)) {
        *tag = tag.wrapping_add(1);
    }
}
