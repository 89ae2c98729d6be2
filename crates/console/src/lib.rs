//! A web page that shows a network live. It is an ordinary client, and believes no replica.
//!
//! | Who | May |
//! |---|---|
//! | Whoever reaches it | See shards, replicas, rates and backlogs, which name no account |
//! | The read token | Also read balances, follow transfers and run the audit |
//! | The spend token | Also send transfers |
//!
//! A token allows no more than the console's own keys do. `guard.rs` says what keeps other sites
//! out. A console that nobody looks at asks the replicas nothing, unless it is told to audit.

mod api;
mod audit;
mod guard;
mod metrics;
mod money;
mod observer;
mod page;
mod path;
mod picture;
mod rates;

use std::{convert::Infallible, fs, path::PathBuf, sync::Arc, time::Duration};

use tallyport_client::{Client, Config, Credentials, Heights};
use tallyport_gateway::{Error, Tls, Tokens};
use tallyport_protocol::{CooperativeId, Network};
use tokio::net::TcpListener;

use crate::{audit::Auditor, observer::Observer};

/// What a console starts with.
pub struct Settings {
    /// Where it keeps its tokens.
    pub folder: PathBuf,
    /// The network.
    pub network: Arc<Network>,
    /// Its keys. The audit, and the blocks of a transfer's path, need the auditor's.
    pub credentials: Credentials,
    /// What has been seen already. It shows no balance that is older.
    pub heights: Heights,
    /// The host names that it answers to, besides `localhost` and bare addresses.
    pub hosts: Vec<String>,
    /// The pause between audits that nobody asked for, if there are to be any.
    pub audit_every: Option<Duration>,
}

/// One console.
pub struct Console {
    client: Client,
    /// Those whose keys it has.
    cooperatives: Vec<CooperativeId>,
    is_auditor: bool,
    tokens: Tokens,
    hosts: Vec<String>,
    audit_every: Option<Duration>,
    observer: Observer,
    auditor: Auditor,
}

impl Console {
    /// Reads its tokens, or makes them.
    pub fn open(settings: Settings) -> Result<Self, Error> {
        let Settings { folder, network, credentials, heights, hosts, audit_every } = settings;
        fs::create_dir_all(&folder).map_err(|cause| Error::File { path: folder.clone(), cause })?;
        let cooperatives = credentials.cooperatives.keys().copied().collect();
        let is_auditor = credentials.auditor.is_some();
        if audit_every.is_some() && !is_auditor {
            return Err(tallyport_client::Error::NotAuditor.into());
        }
        let client =
            Client::connect(network, credentials, Config { heights, ..Config::default() })?;
        Ok(Self {
            observer: Observer::new(client.clone()),
            auditor: Auditor::new(client.clone()),
            tokens: Tokens::open(&folder)?,
            client,
            cooperatives,
            is_auditor,
            hosts,
            audit_every,
        })
    }

    /// The tokens that it accepts.
    pub fn tokens(&self) -> &Tokens {
        &self.tokens
    }

    /// Serves for ever.
    pub async fn serve(self, listener: TcpListener, tls: Option<Tls>) -> Infallible {
        if let Some(pause) = self.audit_every {
            tokio::spawn(self.auditor.clone().repeat(pause));
        }
        let (tokens, router) = (self.tokens.clone(), api::router(Arc::new(self)));
        tallyport_gateway::serve(
            listener,
            tls,
            router,
            tokens,
            Default::default(),
            || Some(()),
            |_| None,
        )
        .await
    }
}
