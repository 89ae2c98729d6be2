//! How far a stream has been delivered.
//!
//! Its file is replaced and synced once a second while it moves. A checksum covers the cursor, whose it is, and the
//! operator's [`Start`]. So a file that is lost, damaged, foreign or overruled counts as that start: events may come
//! again, and none is passed over.

use std::{
    convert::Infallible,
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
    time::Duration,
};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use parking_lot::Mutex;
use tallyport_client::{Client, Error};
use tallyport_protocol::{Digest, Series, decode_first, encode};
use tokio::time::sleep;

use super::Start;

const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A network's id, and one of its series.
type Owner = (Digest, Series);

/// Dropping it saves it.
pub struct Cursor {
    path: PathBuf,
    owner: Owner,
    start: Start,
    place: Mutex<Place>,
    saved: Mutex<Place>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserializeBounded)]
struct Place {
    delivered: u64,
    /// The resumes up to this epoch have been allowed for.
    epoch: u32,
}

impl Cursor {
    pub fn open(path: PathBuf, owner: Owner, start: Start) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        let place =
            decode_first(&mut &bytes[..]).ok().filter(|&it| seal(it, owner, start) == bytes);
        let place = place.unwrap_or(Place { delivered: start.after, epoch: start.epoch });
        Self { path, owner, start, place: place.into(), saved: place.into() }
    }

    pub fn delivered(&self) -> u64 {
        self.place.lock().delivered
    }

    pub fn move_to(&self, delivered: u64) {
        self.place.lock().delivered = delivered;
    }

    pub fn has_missed_a_resume(&self, client: &Client) -> bool {
        self.missed_resume(client).is_some()
    }

    /// The epoch and the height of the shard's first resume that has not been allowed for.
    fn missed_resume(&self, client: &Client) -> Option<(u32, u64)> {
        let (network, known) = (client.network(), self.place.lock().epoch);
        let mut resumes = network.resumes(network.shard_of(self.owner.1.cooperative())?);
        resumes.find(|(epoch, _)| *epoch > known).map(|(epoch, resume)| (*epoch, resume.height))
    }

    /// A resumed shard gives the numbers of its undone entries to new ones, which must be delivered too.
    pub async fn step_back_over_resumes(&self, client: &Client) -> Result<(), Error> {
        while let Some((epoch, height)) = self.missed_resume(client) {
            let (mut kept, mut most) = (0, self.delivered());
            while kept < most {
                let after = kept.midpoint(most);
                let is_kept = match client.statement(self.owner.1, after).await {
                    Err(Error::TooOld { .. }) => true,
                    statement => statement?.entries.first().is_some_and(|it| it.height <= height),
                };
                if is_kept { kept = after + 1 } else { most = after }
            }
            *self.place.lock() = Place { delivered: kept, epoch };
        }
        Ok(())
    }

    pub async fn keep_saved(&self) -> Infallible {
        loop {
            sleep(SAVE_INTERVAL).await;
            self.save();
        }
    }

    /// Delivery goes on while the disk fails.
    fn save(&self) {
        let (place, mut saved) = (*self.place.lock(), self.saved.lock());
        if *saved != place {
            match self.replace_file(&seal(place, self.owner, self.start)) {
                Ok(()) => *saved = place,
                Err(error) => tracing::warn!(%error, "cannot save the webhook's cursor"),
            }
        }
    }

    fn replace_file(&self, bytes: &[u8]) -> io::Result<()> {
        let partial = self.path.with_extension("tmp");
        let mut file = File::create(&partial)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(partial, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.save();
    }
}

fn seal(place: Place, owner: Owner, start: Start) -> Vec<u8> {
    encode(&(place, *blake3::hash(&encode(&(place, owner, start))).as_bytes()))
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::CooperativeId;

    use super::*;

    #[test]
    fn a_file_that_is_damaged_or_foreign_counts_as_the_start() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cursor");
        let open = |network| {
            let owner = (Digest([network; 32]), CooperativeId(1).into());
            Cursor::open(path.clone(), owner, toml::from_str("after = 5").unwrap())
        };
        open(1).move_to(70);
        assert_eq!((open(1).delivered(), open(2).delivered()), (70, 5));
        let whole = fs::read(&path).unwrap();
        for place in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for damaged in [&flipped, &whole[..place]] {
                fs::write(&path, damaged).unwrap();
                assert_eq!(open(1).delivered(), 5);
            }
        }
    }
}
