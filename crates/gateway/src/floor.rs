//! The highest block that the gateway has shown, and the amendments by which it can be checked.
//!
//! After any start, the shard's pulse keeps reads fresh. But a pulse cannot show that a whole shard
//! has been put back to an old backup. With this block's height the gateway refuses older reads, and
//! with its certified header it [stands witness](tallyport_client::Config::stands_witness).
//! It is the client's [`Keeper`], so both are synced before anything that rests on them is shown.
//!
//! `height` has two sectors, which are written in turn, so a power cut garbles only the one that nobody
//! was answered for. They are written in place, which takes one sync and no room on the disk.
//! Each folder of a [pool](crate::pool) is kept by itself, for its own cooperative's answers. So it can leave at any time, and holds up no other.
//! A start reads them all, and gives each the highest header.
//! `amendments` is replaced first, whenever the network has changed. `network.toml` may be read-only.
//! `former-homes` has a header of each shard that the cooperative has left. It is replaced until those are from after the move.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::{Condvar, Mutex};
use tallyport_client::{Heights, Keeper, Seen, format_mark};
use tallyport_durable as durable;
use tallyport_protocol::{
    Certified, CooperativeId, Enactment, LiveNetwork, Network, Rekey, ShardId, decode,
    decode_first, encode,
};
use tokio::{sync::oneshot, task::spawn_blocking};

use crate::{Error, data_folder};

const HEIGHT: &str = "height";
const AMENDMENTS: &str = "amendments";
const FORMER_HOMES: &str = "former-homes";

/// More than a height and a certified header take.
const SECTOR_BYTES: usize = 4096;

type Floors = BTreeMap<CooperativeId, Arc<dyn Keeper>>;

#[derive(Debug)]
pub struct Floor {
    network: LiveNetwork,
    disk: Mutex<Disk>,
    writes: Arc<Writes>,
}

/// A pool's writes that are under way. Its thread sleeps once for all that began together.
#[derive(Debug, Default)]
struct Writes {
    /// The cooperatives whose writes have begun since the thread last slept for any. So a slow one is slept for once.
    fresh: Mutex<BTreeSet<CooperativeId>>,
    ended: Condvar,
}

/// One cooperative's files.
#[derive(Debug)]
struct Disk {
    cooperative: CooperativeId,
    data: PathBuf,
    /// `None` until there has been room to make it whole.
    file: Option<File>,
    /// Which sector is written next.
    older: usize,
    /// The epoch and the count of rekeys that are on file.
    amended: (u32, u32),
    /// The former homes' headers that are on file.
    former: BTreeMap<ShardId, Certified>,
}

impl Floor {
    /// Returns a floor for each of these cooperatives' folders of data, and what they had kept. It tells `network` of the amendments there.
    pub fn open_all(
        folders: impl Iterator<Item = (CooperativeId, PathBuf)>,
        network: LiveNetwork,
    ) -> Result<(Floors, Seen), Error> {
        let (folders, mut disks, mut seen) = (Vec::from_iter(folders), Vec::new(), Seen::default());
        // They are checked like a replica's. Any that fail are learnt from the network again.
        for (_, data) in &folders {
            let bytes = read(&data.join(AMENDMENTS))?;
            if let Ok((enactment, rekeys)) = decode::<(Option<Enactment>, Vec<Rekey>)>(&bytes) {
                _ = enactment.map(|it| network.learn(&it, &mut rand::rng()));
                _ = network.learn_rekeys(&rekeys);
            }
        }
        for (cooperative, data) in folders {
            let (disk, its) = Disk::open(cooperative, data, &network)?;
            disks.push(disk);
            seen.merge(&its);
        }
        if disks.len() > 1 {
            // A disk that fails shows at the next write.
            disks.iter_mut().for_each(|it| _ = it.write(&network, &seen));
        }
        let writes = Arc::<Writes>::default();
        let floor = |disk: Disk| {
            let (id, network, writes) = (disk.cooperative, network.clone(), writes.clone());
            (id, Arc::new(Self { network, disk: disk.into(), writes }) as _)
        };
        Ok((disks.into_iter().map(floor).collect(), seen))
    }
}

impl Disk {
    fn open(
        cooperative: CooperativeId,
        data: PathBuf,
        network: &LiveNetwork,
    ) -> Result<(Self, Seen), Error> {
        let bytes = read(&data.join(HEIGHT))?;
        let former: Vec<Certified> = decode(&read(&data.join(FORMER_HOMES))?).unwrap_or_default();
        let left = Seen::restored(network, Heights::default(), former);
        let former = left.headers.clone();
        let mut disk = Self { cooperative, data, file: None, older: 0, amended: (0, 0), former };
        let [mut seen, second] = [0, SECTOR_BYTES]
            .map(|at| bytes.get(at..).and_then(|it| disk.parse(network, it)).unwrap_or_default());
        let rank = |it: &Seen| (it.headers.len(), it.heights.get(disk.shard(network)));
        disk.older = usize::from(rank(&second) < rank(&seen));
        disk.file = disk.make_file(network).ok();
        seen.merge(&second);
        seen.merge(&left);
        Ok((disk, seen))
    }

    fn shard(&self, network: &Network) -> ShardId {
        network.shard_of(self.cooperative).expect("no cooperative leaves")
    }

    /// A sector has the height and its complement. The header follows, says whose height that is, and is returned unchecked.
    fn parse(&self, network: &Network, mut sector: &[u8]) -> Option<Seen> {
        let (height, complement): (u64, u64) = decode_first(&mut sector).ok()?;
        let is_blank = sector.iter().take(64).all(|&byte| byte == 0);
        let header = decode_first::<Certified>(&mut sector).ok().filter(|_| !is_blank);
        let shard = header.as_ref().map_or(self.shard(network), |it| it.header.shard);
        let heights = [(shard, height)].into_iter().collect();
        (height == !complement).then(|| Seen::restored(network, heights, header))
    }

    /// Opens the file, with the room for both sectors taken.
    fn make_file(&self, network: &Network) -> io::Result<File> {
        data_folder::make(&self.data)?;
        format_mark::put(&self.data, network.format());
        let path = self.data.join(HEIGHT);
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let length = file.metadata()?.len();
        file.write_all_at(&vec![0; (2 * SECTOR_BYTES).saturating_sub(length as usize)], length)?;
        file.sync_all()?;
        durable::sync_folder_of(&path).map(|()| file)
    }

    /// The height needs no room, so it is written even if the other files find none.
    fn write(&mut self, network: &LiveNetwork, seen: &Seen) -> Result<(), Error> {
        let results = [
            (AMENDMENTS, self.write_amendments(network)),
            (FORMER_HOMES, self.write_former(network, seen)),
            (HEIGHT, self.write_height(network, seen)),
        ];
        results.into_iter().rev().try_for_each(|(name, written)| {
            written.map_err(|cause| Error::file(self.data.join(name), cause))
        })
    }

    fn write_amendments(&mut self, network: &LiveNetwork) -> io::Result<()> {
        let network = network.proved();
        let amended = (network.epoch(), network.rekeys().count());
        if self.amended != amended {
            format_mark::put(&self.data, network.format());
            let rekeys = Vec::from_iter(network.rekeys().iter().cloned());
            durable::replace(
                &self.data.join(AMENDMENTS),
                &encode(&(network.enactment(0), rekeys)),
            )?;
            self.amended = amended;
        }
        Ok(())
    }

    fn write_former(&mut self, network: &Network, seen: &Seen) -> io::Result<()> {
        let moved_in = network.stays(self.cooperative).last().map_or(0, |it| it.epoch);
        let is_due = |latest: &&Certified| {
            let kept = self.former.get(&latest.header.shard);
            kept.is_none_or(|it| it != *latest && it.header.epoch() < moved_in)
        };
        let homes = network.former_homes(self.cooperative);
        let due = Vec::from_iter(homes.iter().filter_map(|it| seen.headers.get(it)).filter(is_due));
        if !due.is_empty() {
            let mut former = self.former.clone();
            former.extend(due.into_iter().map(|it| (it.header.shard, it.clone())));
            durable::replace(
                &self.data.join(FORMER_HOMES),
                &encode(&Vec::from_iter(former.values())),
            )?;
            self.former = former;
        }
        Ok(())
    }

    fn write_height(&mut self, network: &Network, seen: &Seen) -> io::Result<()> {
        if self.file.is_none() {
            self.file = Some(self.make_file(network)?);
        }
        let shard = self.shard(network);
        let height = seen.heights.get(shard);
        let mut sector = encode(&(height, !height));
        sector.extend(seen.headers.get(&shard).map(encode).unwrap_or_default());
        sector.resize(SECTOR_BYTES, 0);
        let file = self.file.as_ref().expect("it has just been made");
        file.write_all_at(&sector, (self.older * SECTOR_BYTES) as u64)?;
        file.sync_data()?;
        self.older = 1 - self.older;
        Ok(())
    }
}

/// A file that does not exist is empty.
fn read(path: &Path) -> Result<Vec<u8>, Error> {
    match fs::read(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => read.map_err(|cause| Error::file(path, cause)),
    }
}

impl Keeper for Floor {
    fn keep(self: Arc<Self>, seen: Seen) -> BoxFuture<'static, Result<(), String>> {
        let ((reply, result), id) = (oneshot::channel(), self.disk.lock().cooperative);
        self.writes.fresh.lock().insert(id);
        spawn_blocking(move || {
            let written = self.disk.lock().write(&self.network, &seen);
            let mut fresh = self.writes.fresh.lock();
            _ = reply.send(written);
            if fresh.remove(&id) && fresh.is_empty() {
                drop(fresh);
                self.writes.ended.notify_one();
            }
        });
        result.map(|it| it.unwrap_or(Err(Error::Stopped)).map_err(|it| it.to_string())).boxed()
    }

    fn block_for(&self, patience: Duration) {
        let mut fresh = self.writes.fresh.lock();
        self.writes.ended.wait_while_for(&mut fresh, |it| !it.is_empty(), patience);
        fresh.clear();
    }

    /// A gateway neither reads another shard nor stands witness for one that was never its home.
    fn keeps_only_homes(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use tallyport_protocol::{Amount, Manifest, Opening, Rules};

    use super::*;

    #[tokio::test]
    async fn each_folder_of_a_pool_has_its_last_write() {
        let opening = Opening::Generated { accounts_per_cooperative: 1, balance: Amount(1) };
        let (manifest, _) =
            Manifest::generate(1, 3, opening, Rules::new(1, 3), 20_000, &mut rand::rng());
        let network = LiveNetwork::from(Arc::new(Network::new(manifest).unwrap()));
        let root = tempfile::tempdir().unwrap();
        let open = |ids: &[u32]| {
            let folders =
                ids.iter().map(|&id| (CooperativeId(id), root.path().join(id.to_string())));
            Floor::open_all(folders, network.clone()).unwrap()
        };
        let floors = open(&[0, 1, 2]).0;
        for height in 1..=8 {
            for floor in floors.values() {
                let heights = [(ShardId(0), height)].into_iter().collect();
                floor.clone().keep(Seen { heights, ..Seen::default() }).await.unwrap();
            }
            assert_eq!([0, 1, 2].map(|id| open(&[id]).1.heights.get(ShardId(0))), [height; 3]);
        }

        // A power cut garbles the write that was under way. A start gives a newcomer the pool's height.
        for id in 0..3 {
            let data = root.path().join(id.to_string());
            let (disk, _) = Disk::open(CooperativeId(id), data, &network).unwrap();
            let at = (disk.older * SECTOR_BYTES) as u64;
            disk.file.as_ref().unwrap().write_all_at(&[1; 16], at).unwrap();
        }
        assert_eq!([0, 1, 2].map(|id| open(&[id]).1.heights.get(ShardId(0))), [8; 3]);
        fs::remove_dir_all(root.path().join("0")).unwrap();
        assert_eq!(open(&[0, 1, 2]).1.heights.get(ShardId(0)), 8);
        assert_eq!([0, 1, 2].map(|id| open(&[id]).1.heights.get(ShardId(0))), [8; 3]);
    }
}
