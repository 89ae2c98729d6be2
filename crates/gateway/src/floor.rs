//! The highest block that the gateway has shown, and the amendments by which it can be checked.
//!
//! After any start, the shard's pulse keeps reads fresh. But a pulse cannot show that a whole shard
//! has been put back to an old backup. With this block's height the gateway refuses older reads, and
//! with its certified header it [stands witness](tallyport_client::Config::stands_witness).
//! It is the client's [`Keeper`], so both are synced before anything that rests on them is shown.
//!
//! `height` has two sectors, which are written in turn, so a power cut garbles only the one that nobody
//! was answered for. They are written in place, which takes one sync and no room on the disk.
//! `amendments` is replaced first, whenever the network has changed. `network.toml` may be read-only.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tallyport_client::{Keeper, Seen, format_mark};
use tallyport_durable as durable;
use tallyport_protocol::{Enactment, LiveNetwork, Rekey, ShardId, decode, decode_first, encode};
use tokio::task::spawn_blocking;

use crate::Error;

const HEIGHT: &str = "height";
const AMENDMENTS: &str = "amendments";

/// More than a height and a certified header take.
const SECTOR_BYTES: usize = 4096;

#[derive(Debug)]
pub struct Floor {
    data: PathBuf,
    network: LiveNetwork,
    shard: ShardId,
    disk: Mutex<Disk>,
}

#[derive(Debug, Default)]
struct Disk {
    /// `None` until there has been room to make it whole.
    file: Option<File>,
    /// Which sector is written next.
    older: usize,
    /// The epoch and the count of rekeys that are on file.
    amended: (u32, u32),
}

impl Floor {
    /// Returns what was kept in the folder `data`, and tells `network` of the amendments there.
    pub fn open(data: &Path, network: LiveNetwork, shard: ShardId) -> Result<(Self, Seen), Error> {
        let read = |name| match fs::read(data.join(name)) {
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            read => read.map_err(|cause| Error::file(data.join(name), cause)),
        };
        // They are checked like a replica's. Any that fail are learnt from the network again.
        if let Ok((enactment, rekeys)) =
            decode::<(Option<Enactment>, Vec<Rekey>)>(&read(AMENDMENTS)?)
        {
            _ = enactment.map(|it| network.learn(&it, &mut rand::rng()));
            _ = network.learn_rekeys(&rekeys);
        }
        let bytes = read(HEIGHT)?;
        let floor = Self { data: data.to_owned(), network, shard, disk: Mutex::default() };
        let [mut seen, second] = [0, SECTOR_BYTES]
            .map(|at| bytes.get(at..).and_then(|it| floor.parse(it)).unwrap_or_default());
        let rank = |it: &Seen| (it.headers.len(), it.heights.get(shard));
        *floor.disk.lock() = Disk {
            file: floor.make_file().ok(),
            older: usize::from(rank(&second) < rank(&seen)),
            amended: (0, 0),
        };
        seen.merge(&second);
        Ok((floor, seen))
    }

    /// A sector has the height and its complement. The header follows, and is returned unchecked.
    fn parse(&self, mut sector: &[u8]) -> Option<Seen> {
        let (height, complement): (u64, u64) = decode_first(&mut sector).ok()?;
        let heights = [(self.shard, height)].into_iter().collect();
        let is_blank = sector.iter().take(64).all(|&byte| byte == 0);
        let header = decode_first(&mut sector).ok().filter(|_| !is_blank);
        (height == !complement).then(|| Seen::restored(&self.network, heights, header))
    }

    /// Opens the file, with the room for both sectors taken.
    fn make_file(&self) -> io::Result<File> {
        durable::create_folder(&self.data)?;
        format_mark::put(&self.data, self.network.format());
        let path = self.data.join(HEIGHT);
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        let length = file.metadata()?.len();
        file.write_all_at(&vec![0; (2 * SECTOR_BYTES).saturating_sub(length as usize)], length)?;
        file.sync_all()?;
        durable::sync_folder_of(&path).map(|()| file)
    }

    fn write_amendments(&self, disk: &mut Disk) -> io::Result<()> {
        let network = self.network.proved();
        let amended = (network.epoch(), network.rekeys().count());
        if disk.amended != amended {
            format_mark::put(&self.data, network.format());
            let rekeys = Vec::from_iter(network.rekeys().iter().cloned());
            durable::replace(
                &self.data.join(AMENDMENTS),
                &encode(&(network.enactment(0), rekeys)),
            )?;
            disk.amended = amended;
        }
        Ok(())
    }

    fn write_height(&self, disk: &mut Disk, seen: &Seen) -> io::Result<()> {
        let file = match &mut disk.file {
            Some(file) => file,
            none => none.insert(self.make_file()?),
        };
        let height = seen.heights.get(self.shard);
        let mut sector = encode(&(height, !height));
        sector.extend(seen.headers.get(&self.shard).map(encode).unwrap_or_default());
        sector.resize(SECTOR_BYTES, 0);
        file.write_all_at(&sector, (disk.older * SECTOR_BYTES) as u64)?;
        file.sync_data()?;
        disk.older = 1 - disk.older;
        Ok(())
    }

    /// The height needs no room, so it is written even if the amendments find none.
    fn write(&self, seen: &Seen) -> Result<(), Error> {
        let (disk, of) =
            (&mut *self.disk.lock(), |name| move |cause| Error::file(self.data.join(name), cause));
        let amended = self.write_amendments(disk).map_err(of(AMENDMENTS));
        self.write_height(disk, seen).map_err(of(HEIGHT)).and(amended)
    }
}

impl Keeper for Floor {
    fn keep(self: Arc<Self>, seen: Seen) -> BoxFuture<'static, Result<(), String>> {
        let writing = spawn_blocking(move || self.write(&seen));
        writing.map(|it| it.unwrap_or(Err(Error::Stopped)).map_err(|it| it.to_string())).boxed()
    }

    /// A gateway neither reads another shard nor stands witness for one.
    fn only_shard(&self) -> Option<ShardId> {
        Some(self.shard)
    }
}
