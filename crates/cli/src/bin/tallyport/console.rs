//! `tallyport console`: the network on a web page, alone or as a part of `tallyport dev`.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

use anyhow::Result;
use serde_json::json;
use tallyport::folder::NetworkFolder;
use tallyport_console::{Console, Settings};
use tallyport_gateway::{Scope, Tls};
use tallyport_protocol::CooperativeId;
use tokio::net::TcpListener;

use crate::{
    answer::{Answer, Format, Verdict, keyword, warn},
    interrupt::Interrupt,
    logging,
    restart::start_again,
    session::DEFAULT_DIR,
    sightings::Sightings,
    web::{self, listen},
};

const USUAL_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 8300);

#[derive(clap::Args)]
pub struct Args {
    /// The network's folder
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// Use this cooperative's key and no other [default: the auditor's, and all others in DIR]
    #[arg(long = "as", value_name = "COOP")]
    only: Option<u32>,
    /// Where to listen
    #[arg(long, value_name = "IP:PORT", default_value_t = USUAL_ADDRESS)]
    listen: SocketAddr,
    /// A host name to answer to, besides localhost and bare addresses. It may be repeated
    #[arg(long = "host", value_name = "NAME")]
    hosts: Vec<String>,
    #[command(flatten)]
    encryption: web::Encryption,
    /// Run the audit unasked, with this pause in between
    #[arg(long, value_name = "SECONDS", conflicts_with = "only")]
    audit_every: Option<u32>,
}

pub async fn run(args: Args, format: Format) -> Result<Answer> {
    logging::start();
    let mut interrupt = Interrupt::catch()?;
    let folder = NetworkFolder::open(&args.dir)?;
    let settings = Settings {
        hosts: args.hosts,
        audit_every: args.audit_every.map(|seconds| Duration::from_secs(seconds.into())),
        ..settings(&folder, args.only.map(CooperativeId))?
    };
    let tls = args.encryption.for_address(args.listen)?;
    let Running { url, tokens, .. } = Running::start(&folder, settings, listen(args.listen)?, tls)?;
    // This may go to a log, so it has no token.
    let text = format!(
        "The console is {} at {url}. Its tokens are in {}.",
        keyword(Verdict::Success, "ready"),
        tokens.display()
    );
    Answer::new(Verdict::Success, text, json!({ "event": "ready", "url": url })).print(format);
    interrupt.unless_raised(std::future::pending::<()>()).await;
    Ok(Answer::stopped())
}

/// A console that serves until the runtime ends.
pub struct Running {
    url: String,
    tokens: PathBuf,
    spend_token: String,
}

impl Running {
    /// Several networks may share a machine. So unless a port is given, only the network on the usual ports
    /// tries the console's usual one, and else any free port does.
    pub fn for_dev(folder: &NetworkFolder, port: Option<u16>, is_usual: bool) -> Result<Self> {
        let at = |port| listen((Ipv4Addr::LOCALHOST, port).into());
        let listener = match port {
            Some(port) => at(port)?,
            None if is_usual => listen(USUAL_ADDRESS).or_else(|_| at(0))?,
            None => at(0)?,
        };
        Self::start(folder, settings(folder, None)?, listener, None)
    }

    fn start(
        folder: &NetworkFolder,
        settings: Settings,
        listener: TcpListener,
        tls: Option<Tls>,
    ) -> Result<Self> {
        let (url, tokens) = (web::url(&listener, tls.as_ref())?, settings.folder.clone());
        let console = Console::open(settings)?;
        folder.keep_current(console.client().clone(), warn, start_again)?;
        let spend_token = console.tokens().first(Scope::Spend).unwrap_or_default().to_owned();
        tokio::spawn(console.serve(listener, tls));
        Ok(Self { url, tokens, spend_token })
    }

    /// Adds a link that opens it with every right.
    pub fn describe(&self, answer: Answer) -> Answer {
        let Self { url, spend_token, .. } = self;
        (answer.field("console", json!({ "url": url, "spend_token": spend_token })))
            .paragraph(format!("The console is at {url}/#token={spend_token}"))
    }
}

fn settings(folder: &NetworkFolder, only: Option<CooperativeId>) -> Result<Settings> {
    let credentials = match only {
        Some(cooperative) => folder.credentials_of([cooperative])?,
        None => {
            for id in folder.cooperatives_at_hand().filter(|&it| folder.replaced_key(it).is_some())
            {
                warn(format!("the key of cooperative {id} has been replaced, so it is left out"));
            }
            folder.credentials_at_hand()?
        }
    };
    Ok(Settings {
        folder: folder.console_path(only),
        network: folder.live_network().clone(),
        credentials,
        config: Sightings::of(folder).config()?,
        hosts: Vec::new(),
        audit_every: None,
    })
}
