//! How far a stream has been delivered.
//!
//! Its file is replaced and synced once a second while it moves. A checksum covers the cursor, whose it is, and the
//! operator's [`Start`]. So a file that is lost, damaged, foreign or overruled counts as that start: events may come
//! again, and none is passed over.

use std::{convert::Infallible, fs, path::PathBuf, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use parking_lot::Mutex;
use tallyport_client::CURSOR_STEP;
use tallyport_protocol::{CooperativeId, Digest, Network, Series, decode_first, encode};
use tokio::time::sleep;

use super::Start;

/// The pause between two saves of the cursor.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// A network's id, and one of its series.
type Owner = (Digest, Series);

/// Dropping it saves it.
pub struct Cursor {
    path: PathBuf,
    owner: Owner,
    start: Start,
    was_saved: bool,
    place: Mutex<Place>,
    saved: Mutex<Place>,
    /// The epoch of the last resume that has been [counted](Self::resumes).
    last_resume: Mutex<u32>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserializeBounded)]
struct Place {
    /// An entry's number, or else the cursor that the operator gave.
    delivered: u64,
    /// The resumes up to this epoch have been allowed for.
    epoch: u32,
}

impl Cursor {
    pub fn open(path: PathBuf, owner: Owner, start: Start) -> Self {
        let bytes = fs::read(&path).unwrap_or_default();
        let place =
            decode_first(&mut &bytes[..]).ok().filter(|&it| seal(it, owner, start) == bytes);
        let was_saved = place.is_some();
        let place = place.unwrap_or(Place { delivered: start.after, epoch: start.epoch });
        Self {
            path,
            owner,
            start,
            was_saved,
            place: place.into(),
            saved: place.into(),
            last_resume: 0.into(),
        }
    }

    pub fn delivered(&self) -> u64 {
        self.place.lock().delivered
    }

    /// When the order was given, if nothing but that has put it where it is.
    pub fn ordered_ms(&self) -> Option<u64> {
        let Start { after, set_ms, .. } = self.start;
        (after > 0 && set_ms > 0 && !self.was_saved).then_some(set_ms)
    }

    /// How many of the cooperative's resumes have been allowed for.
    pub fn resumes(&self, network: &Network, own: CooperativeId) -> usize {
        let Place { delivered, epoch } = *self.place.lock();
        *self.last_resume.lock() = network.resumes_of(own).next_back().map_or(0, |it| it.0);
        if epoch <= network.epoch() {
            // Release 0.2.0 kept any epoch.
            self.move_to(delivered, epoch);
        }
        let allowed_for = network.resumes_of(own).filter(|(began, _)| *began <= epoch);
        allowed_for.count().max((delivered / CURSOR_STEP) as usize)
    }

    /// To the entry that has this number in this epoch. No later epoch than the last resume's is kept, since a resume
    /// of every shard may overrule that amendment and take its number.
    pub fn move_to(&self, delivered: u64, epoch: u32) {
        *self.place.lock() = Place { delivered, epoch: epoch.min(*self.last_resume.lock()) };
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
            match tallyport_durable::replace(&self.path, &seal(place, self.owner, self.start)) {
                Ok(()) => *saved = place,
                Err(error) => tracing::warn!(%error, "cannot save the webhook's cursor"),
            }
        }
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
    use rand::{SeedableRng, rngs::StdRng};
    use tallyport_protocol::{
        Amendment, Amount, Change, Charter, CooperativeId, Council, Founder, Manifest, Opening,
        Rules, SecretKey, Signed,
    };

    use super::*;

    #[test]
    fn an_epoch_that_release_0_2_has_kept_is_dropped_before_a_resume_can_take_its_number() {
        let rng = &mut StdRng::seed_from_u64(0);
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let (manifest, _) = Manifest::generate(1, 1, opening, Rules::new(1, 1), 20_000, rng);
        let [member, recovery] = [0; 2].map(|_| SecretKey::generate(rng));
        let cooperatives =
            vec![Founder { recovery: recovery.public(), limits: Default::default() }];
        let council = Council::new(vec![member.public()]);
        let charter = Charter { plan: None, council, agent: None, currency: None, cooperatives };
        let first = Network::new(manifest.with_charter(charter)).unwrap();
        let change = Change::Suspend { cooperative: CooperativeId(0) };
        let signed = Signed::by(Amendment::after(&first, 0, vec![change]), &first, &[member]);
        let amended = first.amended(signed.unwrap().into()).unwrap();

        let (folder, owner) = (tempfile::tempdir().unwrap(), (first.id(), CooperativeId(0).into()));
        let (path, start) = (folder.path().join("cursor"), Start::default());
        fs::write(&path, seal(Place { delivered: 70, epoch: 1 }, owner, start)).unwrap();
        // An epoch that the manifest lacks may be a resume's.
        for (network, epoch) in [(&first, 1), (&amended, 0)] {
            Cursor::open(path.clone(), owner, start).resumes(network, CooperativeId(0));
            let kept = *Cursor::open(path.clone(), owner, start).place.lock();
            assert_eq!((kept.delivered, kept.epoch), (70, epoch));
        }
    }

    #[test]
    fn a_file_that_is_damaged_or_foreign_counts_as_the_start() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("cursor");
        let open = |network| {
            let owner = (Digest([network; 32]), CooperativeId(1).into());
            Cursor::open(path.clone(), owner, toml::from_str("after = 5").unwrap())
        };
        open(1).move_to(70, 0);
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
