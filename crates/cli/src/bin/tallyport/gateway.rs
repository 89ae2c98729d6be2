//! `tallyport gateway`: a cooperative's HTTP API, alone or as a part of `tallyport dev`.

use std::{
    convert::Infallible,
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    path::PathBuf,
    sync::{Arc, OnceLock},
    thread,
};

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use tallyport::{durable, folder::NetworkFolder};
use tallyport_gateway::{Error, Gateway, Limits, Scope, Settings, Tls};
use tallyport_protocol::CooperativeId;
use tokio::{
    runtime::{self, Handle},
    sync::oneshot,
    task::JoinHandle,
};

use crate::{
    answer::{Answer, Format, Verdict, keyword, warn},
    interrupt::Interrupt,
    logging,
    session::DEFAULT_DIR,
    web::{self, listen},
};

/// Cooperative C's gateway listens on this port plus C, unless told otherwise.
const BASE_PORT: u32 = 8400;

/// About 1.5 GB.
const CACHED_ENTRIES: u64 = 20_000_000;
const DISK_GIB: u32 = 64;

/// Those of the README's payer and its first payee.
const DEV_GATEWAYS: [u32; 2] = [1, 2];

#[derive(clap::Args)]
pub struct Args {
    /// The cooperative to act for
    #[arg(long = "as", value_name = "COOP")]
    cooperative: u32,
    /// The network's folder, with the manifest and that cooperative's key
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Where to listen [default: 127.0.0.1, on port 8400 + COOP]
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
    logging::start();
    let mut interrupt = Interrupt::catch()?;
    let (folder, id) = (NetworkFolder::open(&args.dir)?, CooperativeId(args.cooperative));
    let settings = settings(&folder, id, args.cached_entries, args.max_disk_gib)?;
    let address = args.listen.unwrap_or(usual_address(id));
    let tls = args.encryption.for_address(address)?;

    let thread = Thread::start(Some(IdleHook::default()))?;
    let (Door { url, .. }, serving) = thread.open(&folder, settings, address, None, tls).await?;
    let text = format!(
        "The gateway of cooperative {id} is {} at {url}. Its tokens are in {}.",
        keyword(Verdict::Success, "ready"),
        folder.gateway_path(id).display()
    );
    let json = json!({ "event": "ready", "cooperative": id, "url": url });
    Answer::new(Verdict::Success, text, json).print(format);
    Ok(match interrupt.unless_raised(serving).await {
        None => Answer::stopped(),
        Some(Ok(Err(error))) => Answer::error(Verdict::Negative, error),
        Some(Err(panic)) => Answer::error(Verdict::Negative, panic),
    })
}

/// The gateways that `dev` runs, for as long as this lives.
pub struct Gateways {
    doors: Vec<Door>,
    _thread: Thread,
}

impl Gateways {
    /// Several networks may share a machine. Only the one on the usual ports tries the gateways'
    /// usual ports too, and any free port will do.
    pub async fn start(folder: &NetworkFolder, args: &DevArgs, is_usual: bool) -> Result<Self> {
        let exists = |&number: &u32| folder.network().cooperative(CooperativeId(number)).is_some();
        let usual = DEV_GATEWAYS.into_iter().filter(exists).filter(|_| !args.no_gateways);
        let (thread, mut doors) = (Thread::start(None)?, Vec::new());
        for id in args.gateways.clone().unwrap_or(usual.collect()).into_iter().map(CooperativeId) {
            let settings = settings(folder, id, CACHED_ENTRIES, DISK_GIB)?;
            let any = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
            let address = if is_usual { usual_address(id) } else { any };
            let (door, serving) = thread.open(folder, settings, address, Some(any), None).await?;
            doors.push(door);
            tokio::spawn(async move {
                if let Ok(Err(error)) = serving.await {
                    warn(format!("the gateway of cooperative {id} has ended: {error}"));
                }
            });
        }
        Ok(Self { doors, _thread: thread })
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

type Serving = JoinHandle<Result<Infallible, Error>>;

type IdleHook = Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>;

/// The thread on which gateways run. Dropping it stops them, which for a gateway is the same as a crash.
///
/// There is only one, because waking a second costs more than a step of a transfer does. A gateway
/// with many callers starts more threads by itself.
struct Thread {
    runtime: Handle,
    /// What it does when it has nothing to do, if it is one gateway's alone.
    idle_hook: Option<IdleHook>,
    _alive: oneshot::Sender<()>,
}

impl Thread {
    fn start(idle_hook: Option<IdleHook>) -> io::Result<Self> {
        let mut builder = runtime::Builder::new_current_thread();
        if let Some(idle_hook) = idle_hook.clone() {
            builder.on_thread_park(move || idle_hook.get().into_iter().for_each(|wait| wait()));
        }
        let runtime = builder.enable_all().build()?;
        let (handle, (_alive, dropped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new().name("gateway".to_owned()).spawn(move || {
            let _ = runtime.block_on(dropped);
            runtime.shutdown_background();
        })?;
        Ok(Self { runtime: handle, idle_hook, _alive })
    }

    /// Starts a gateway at `address`, or failing that at `fallback`, and puts its URL on file.
    async fn open(
        &self,
        folder: &NetworkFolder,
        settings: Settings,
        address: SocketAddr,
        fallback: Option<SocketAddr>,
        tls: Option<Tls>,
    ) -> Result<(Door, Serving)> {
        let (folder, idle_hook) = (folder.clone(), self.idle_hook.clone());
        let open = async move {
            let (cooperative, file) = (settings.cooperative, settings.folder.join("url"));
            let gateway = Gateway::open(settings).await?;
            folder.keep_current(gateway.client().clone(), warn)?;
            if let Some(idle_hook) = idle_hook {
                idle_hook.get_or_init(|| Box::new(gateway.idle_hook()));
            }
            let listener = listen(address).or_else(|error| fallback.map_or(Err(error), listen))?;
            let url = web::url(&listener, tls.as_ref())?;
            let line = format!("{url}\n");
            // A full disk must not keep a gateway from starting where it listened before.
            if fs::read_to_string(&file).ok().as_ref() != Some(&line) {
                durable::replace(&file, line.as_bytes())
                    .with_context(|| format!("cannot write {}", file.display()))?;
            }
            let [spend_token, read_token] = [Scope::Spend, Scope::Read]
                .map(|scope| gateway.tokens().first(scope).unwrap_or_default().to_owned());
            let door = Door { cooperative, url, spend_token, read_token };
            Ok((door, tokio::spawn(gateway.serve(listener, tls))))
        };
        self.runtime.spawn(open).await?
    }
}

fn settings(
    folder: &NetworkFolder,
    id: CooperativeId,
    cached_entries: u64,
    gib: u32,
) -> Result<Settings> {
    let key = folder.credentials_of([id])?.cooperatives.remove(&id).expect("it was asked for");
    Ok(Settings {
        folder: folder.gateway_path(id),
        network: folder.live_network().clone(),
        cooperative: id,
        key,
        limits: Limits { cached_entries, disk_bytes: u64::from(gib) << 30 },
    })
}

fn usual_address(id: CooperativeId) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, BASE_PORT.saturating_add(id.0).try_into().unwrap_or(0)).into()
}
