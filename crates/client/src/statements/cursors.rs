//! The cursors that callers hold. **No two entries ever have the same one.**
//!
//! A resume gives the numbers of undone entries to new ones. So a cursor is an entry's number, plus
//! [`CURSOR_STEP`] for each resume of its shard that came before that entry. Cursors only grow, and all
//! that a resume has undone lie in the gap that it leaves. Without a resume, a cursor is the number.

use tallyport_protocol::{CooperativeId, Network};

use super::{Copies, Statements};
use crate::Error;

/// What each resume adds to later cursors. It is 30 years of 10,000 entries a second.
pub const CURSOR_STEP: u64 = 10_000_000_000_000;

/// The cursor of a cooperative's entry or notice with this number, which is at this one of the cooperative's heights.
pub fn cursor_of(network: &Network, cooperative: CooperativeId, number: u64, height: u64) -> u64 {
    let last_before = resume_heights(network, cooperative).iter().rposition(|&it| it < height);
    last_before.map_or(0, |place| place as u64 + 1) * CURSOR_STEP + number
}

/// The blocks from which the cooperative's shard has resumed, oldest resume first.
fn resume_heights(network: &Network, cooperative: CooperativeId) -> Vec<u64> {
    let resumes = network.resumes_of(cooperative);
    resumes.map(|(epoch, it)| network.height_in(cooperative, *epoch, it.height)).collect()
}

impl<C: Copies> Statements<C> {
    /// The cursor of the entry with this number, which must exist or be 0.
    pub async fn cursor(&self, number: u64) -> Result<u64, Error> {
        if number == 0 || self.resume_heights().is_empty() {
            return Ok(number);
        }
        let height = self.height_of(number).await?.unwrap_or(u64::MAX);
        Ok(cursor_of(self.client.network(), self.series.cooperative(), number, height))
    }

    /// The number that a caller's cursor stands for, unless its entry is [undone](Error::Undone).
    /// For a cursor that was never given out, that is beyond the latest.
    pub async fn number(&self, cursor: u64) -> Result<u64, Error> {
        let (resumes, number) = ((cursor / CURSOR_STEP) as usize, cursor % CURSOR_STEP);
        if resumes == self.resume_heights().len() || cursor == 0 {
            return Ok(number);
        }
        // This also brings the news of any resume that the caller has heard of first.
        let kept = self.kept_by_resume(resumes, number).await?;
        if resumes > self.resume_heights().len() {
            Ok(cursor)
        } else if resumes < self.resume_heights().len() && kept % CURSOR_STEP < number {
            Err(Error::Undone { resume_after: kept })
        } else {
            Ok(number)
        }
    }

    /// The cursor of the last of the first `most` entries that is from before the shard's resume with this place, from 0.
    ///
    /// It searches backwards, so that it reads no more of the past than it must. What has been pruned counts as kept.
    pub async fn kept_by_resume(&self, place: usize, most: u64) -> Result<u64, Error> {
        let latest = self.client.statement(self.series, u64::MAX).await?.latest;
        let kept_height = self.resume_heights().into_iter().skip(place).min().unwrap_or(u64::MAX);
        let (mut kept, mut most, mut stride) = (0, most.min(latest), 1_u64);
        while kept < most {
            let after = kept.midpoint(most).max(most.saturating_sub(stride));
            stride = stride.saturating_mul(2);
            match self.height_of(after + 1).await? {
                Some(height) if height > kept_height => most = after,
                _ => kept = after + 1,
            }
        }
        // Even if it is pruned, it must be below all that the resume has undone.
        Ok(self.cursor(kept).await?.min(place as u64 * CURSOR_STEP + kept))
    }

    /// That of an entry's block, unless it has been pruned.
    async fn height_of(&self, number: u64) -> Result<Option<u64>, Error> {
        match self.sources.entry(number).await {
            Err(Error::TooOld { .. }) => Ok(None),
            entry => Ok(Some(entry?.height)),
        }
    }

    fn resume_heights(&self) -> Vec<u64> {
        resume_heights(self.client.network(), self.series.cooperative())
    }
}
