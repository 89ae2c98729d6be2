//! `tallyport gateway`: the HTTP API of one cooperative or of several, alone or as a part of `tallyport dev`.

use std::{
    collections::BTreeSet,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use futures::future::select_all;
use serde::Serialize;
use serde_json::json;
use tallyport::{durable, folder::NetworkFolder};
use tallyport_gateway::{Error, Limits, NamesFolder, Pool, Scope, Settings, Tenants, Tls, serve};
use tallyport_protocol::{CooperativeId, SecretKey};
use tokio::{net::TcpListener, task::JoinHandle};

use crate::{
    answer::{Answer, Format, Verdict, keyword, warn},
    interrupt::Interrupt,
    logging,
    restart::{keep_freed_memory, start_again},
    session::DEFAULT_DIR,
    web::{self, listen},
};

/// Cooperative C's gateway listens on this port plus C, unless told otherwise.
const BASE_PORT: u32 = 8400;

/// About 1.5 GB.
const CACHED_ENTRIES: u64 = 20_000_000;
const DISK_GIB: u32 = 64;
const PENDING: u32 = Limits::MAX_PENDING as u32;

/// Those of the README's payer and its first payee.
const DEV_GATEWAYS: [u32; 2] = [1, 2];

#[derive(clap::Args)]
pub struct Args {
    /// The cooperative to act for, or several with commas. A call's token then says whose it is
    #[arg(long = "as", value_name = "COOP", value_delimiter = ',', required = true)]
    cooperatives: Vec<u32>,
    /// The network's folder, with the manifest and each cooperative's key
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Where to listen [default: 127.0.0.1, on port 8400 + the first COOP]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    encryption: web::Encryption,
    /// How many of the latest entries to keep on disk. Others are fetched when they are asked for
    #[arg(long, value_name = "N", default_value_t = CACHED_ENTRIES)]
    cached_entries: u64,
    /// Refuse new requests while the open ones take more disk than this
    #[arg(long, value_name = "GIB", default_value_t = DISK_GIB)]
    max_disk_gib: u32,
    /// Refuse new requests while this many have been sent and have no outcome
    #[arg(long, value_name = "N", default_value_t = PENDING, value_parser = clap::value_parser!(u32).range(1..=PENDING.into()))]
    max_pending: u32,
}

#[derive(clap::Args)]
pub struct DevArgs {
    /// The cooperatives whose gateways to run [default: 1,2]
    #[arg(long, value_name = "COOP,…", value_delimiter = ',')]
    gateways: Option<Vec<u32>>,
    /// Run no gateway
    #[arg(long, conflicts_with = "gateways")]
    no_gateways: bool,
}

pub async fn run(args: Args, format: Format) -> Result<Answer> {
    // A gateway's threads each touch a little of a heap of their own. Every touch would clear a huge page, just as calls begin to come.
    #[cfg(target_os = "linux")]
    {
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }
    keep_freed_memory();
    logging::start();
    let mut interrupt = Interrupt::catch()?;
    let folder = NetworkFolder::open(&args.dir)?;
    let ids = Vec::from_iter(args.cooperatives.into_iter().map(CooperativeId));
    ensure!(BTreeSet::from_iter(&ids).len() == ids.len(), "--as names a cooperative twice");
    let keys = keys(&folder, &ids)?.into_iter();
    // Its pools are made by where the cooperatives live.
    let folder = match folder.follow_within(folder.start_patience()) {
        Ok(_) => folder,
        // It had an amendment that has been abandoned, and its file has been put right.
        Err(_) => NetworkFolder::open(&args.dir)?,
    };
    let settings = keys
        .map(|key| settings(&folder, key, args.cached_entries, args.max_disk_gib, args.max_pending))
        .collect();
    let address = args.listen.unwrap_or(usual_address(ids[0]));
    let tls = args.encryption.for_address(address)?;

    let Server { doors, work, pools: _pools } =
        Server::start(&folder, settings, || listen(address), tls).await?;
    let (id, url, ready) = (ids[0], &doors[0].url, keyword(Verdict::Success, "ready"));
    let tokens = folder.gateway_path(id);
    let text = match ids.len() {
        1 => format!(
            "The gateway of cooperative {id} is {ready} at {url}. Its tokens are in {}.",
            tokens.display()
        ),
        count => format!(
            "The gateway of {count} cooperatives is {ready} at {url}. Their tokens are in {}.",
            tokens.with_file_name("COOP").display()
        ),
    };
    let json = json!({ "event": "ready", "cooperative": id, "cooperatives": ids, "url": url });
    Answer::new(Verdict::Success, text, json).print(format);
    Ok(match interrupt.unless_raised(select_all(work)).await {
        None => Answer::stopped(),
        Some((Ok(error), ..)) => Answer::error(Verdict::Negative, error),
        Some((Err(panic), ..)) => Answer::error(Verdict::Negative, panic),
    })
}

/// The gateways that `dev` runs, for as long as this lives.
pub struct Gateways {
    doors: Vec<Door>,
    _pools: Vec<Pool>,
}

impl Gateways {
    /// Several networks may share a machine. Only the one on the usual ports tries the gateways'
    /// usual ports too, and any free port will do.
    pub async fn start(folder: &NetworkFolder, args: &DevArgs, is_usual: bool) -> Result<Self> {
        let exists = |&number: &u32| folder.network().cooperative(CooperativeId(number)).is_some();
        let usual = DEV_GATEWAYS.into_iter().filter(exists).filter(|_| !args.no_gateways);
        let (mut pools, mut doors) = (Vec::new(), Vec::new());
        let numbers = args.gateways.clone().unwrap_or(usual.collect());
        for (id, key) in keys(folder, &Vec::from_iter(numbers.into_iter().map(CooperativeId)))? {
            let settings = settings(folder, (id, key), CACHED_ENTRIES, DISK_GIB, PENDING);
            let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
            let address = if is_usual { usual_address(id) } else { any };
            let listen = || listen(address).or_else(|_| listen(any));
            let server = Server::start(folder, vec![settings], listen, None).await?;
            doors.extend(server.doors);
            pools.extend(server.pools);
            tokio::spawn(async move {
                if let (Ok(error), ..) = select_all(server.work).await {
                    warn(format!("the gateway of cooperative {id} has ended: {error}"));
                }
            });
        }
        Ok(Self { doors, _pools: pools })
    }

    /// Adds their addresses and their tokens to an answer.
    pub fn describe(&self, answer: Answer) -> Answer {
        self.doors.iter().fold(answer.field("gateways", json!(self.doors)), |answer, door| {
            let Door { cooperative, url, spend_token, read_token } = door;
            answer.paragraph(format!(
                "The gateway of cooperative {cooperative} is at {url} (see /openapi.json).\n  \
                 Token to spend: {spend_token}\n  Token to read:  {read_token}"
            ))
        })
    }
}

/// How to reach a gateway.
#[derive(Serialize)]
struct Door {
    cooperative: CooperativeId,
    url: String,
    spend_token: String,
    read_token: String,
}

/// Some cooperatives' gateways, on one port.
struct Server {
    doors: Vec<Door>,
    /// Each ends only if its gateway fails.
    work: Vec<JoinHandle<Error>>,
    pools: Vec<Pool>,
}

impl Server {
    /// Opens each cooperative's gateway, listens, and puts the URL on file for each.
    async fn start(
        folder: &NetworkFolder,
        settings: Vec<Settings>,
        listen: impl FnOnce() -> Result<TcpListener>,
        tls: Option<Tls>,
    ) -> Result<Self> {
        let opened = Pool::open_all(folder.live_network(), settings).await?;
        for (pool, _) in &opened {
            folder.keep_current(pool.client().clone(), warn, start_again)?;
        }
        let listener = listen()?;
        let url = web::url(&listener, tls.as_ref())?;
        let (line, mut tenants) = (format!("{url}\n"), Vec::new());
        let mut server = Self { doors: Vec::new(), work: Vec::new(), pools: Vec::new() };
        for (pool, gateways) in opened {
            for gateway in gateways {
                let cooperative = gateway.cooperative();
                let file = folder.gateway_path(cooperative).join("url");
                // A full disk must not keep a gateway from starting where it listened before.
                if fs::read_to_string(&file).ok().as_ref() != Some(&line) {
                    durable::replace(&file, line.as_bytes())
                        .with_context(|| format!("cannot write {}", file.display()))?;
                }
                let [spend_token, read_token] = [Scope::Spend, Scope::Read]
                    .map(|scope| gateway.tokens().first(scope).unwrap_or_default().to_owned());
                server.doors.push(Door { cooperative, url: url.clone(), spend_token, read_token });
                let (tenant, work) = gateway.start();
                server.work.push(pool.thread().spawn(work));
                tenants.push(tenant);
            }
            server.pools.push(pool);
        }
        server.pools[0].thread().spawn(serve(listener, tls, Tenants::new(tenants)?));
        Ok(server)
    }
}

/// Each cooperative's key. One that has been replaced elsewhere holds no other cooperative up.
fn keys(folder: &NetworkFolder, ids: &[CooperativeId]) -> Result<Vec<(CooperativeId, SecretKey)>> {
    let is_any_present = ids.iter().any(|&id| folder.replaced_key(id).is_none());
    let mut keys = Vec::new();
    for &id in ids {
        match folder.replaced_key(id).filter(|_| is_any_present) {
            Some(key) => {
                warn(format!(
                    "the key of cooperative {id} has been replaced, so it is not served until {} has the new cooperatives/{id}.key",
                    folder.path().display()
                ));
                keys.push((id, key));
            }
            None => keys.extend(folder.credentials_of([id])?.cooperatives),
        }
    }
    Ok(keys)
}

fn settings(
    folder: &NetworkFolder,
    (id, key): (CooperativeId, SecretKey),
    cached_entries: u64,
    gib: u32,
    pending: u32,
) -> Settings {
    Settings {
        folder: folder.gateway_path(id),
        cooperative: id,
        key,
        names: NamesFolder(folder.names_path(id)),
        limits: Limits {
            cached_entries,
            disk_bytes: u64::from(gib) << 30,
            pending_requests: pending as usize,
        },
    }
}

fn usual_address(id: CooperativeId) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, BASE_PORT.saturating_add(id.0).try_into().unwrap_or(0)).into()
}
