//! What all the routes share.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use tallyport_client::{Client, Config, Credentials, ShardLoad};
use tallyport_gateway::{Error, Tokens};
use tallyport_protocol::{CooperativeId, LiveNetwork};

use crate::{audit::Auditor, guard::Caller, loads::LoadWatch, observer::Observer};

pub type Shared = Arc<Console>;

/// What a console starts with.
pub struct Settings {
    /// Where it keeps its tokens, and any violation that an audit has found.
    pub folder: PathBuf,
    /// The network.
    pub network: LiveNetwork,
    /// Its keys. The audit, and the blocks of a transfer's path, need the auditor's.
    pub credentials: Credentials,
    /// Its client's settings, with what has been seen already and where to keep more.
    pub config: Config,
    /// The host names that it answers to, besides `localhost` and bare addresses.
    pub hosts: Vec<String>,
    /// The pause between audits that nobody asked for, if there are to be any.
    pub audit_every: Option<Duration>,
}

/// One console.
pub struct Console {
    pub(crate) client: Client,
    /// Those whose keys it has.
    pub(crate) cooperatives: Vec<CooperativeId>,
    pub(crate) is_auditor: bool,
    pub(crate) tokens: Tokens,
    pub(crate) hosts: Vec<String>,
    pub(crate) audit_every: Option<Duration>,
    pub(crate) observer: Observer,
    pub(crate) auditor: Auditor,
    loads: Arc<LoadWatch>,
}

impl Console {
    /// Reads its tokens, or makes them.
    pub fn open(settings: Settings) -> Result<Self, Error> {
        let Settings { folder, network, credentials, config, hosts, audit_every } = settings;
        fs::create_dir_all(&folder).map_err(|cause| Error::File { path: folder.clone(), cause })?;
        let cooperatives = credentials.cooperatives.keys().copied().collect();
        let is_auditor = credentials.auditor.is_some();
        if audit_every.is_some() && !is_auditor {
            return Err(tallyport_client::Error::NotAuditor.into());
        }
        let client = Client::connect(network, credentials, config)?;
        Ok(Self {
            observer: Observer::new(client.clone()),
            auditor: Auditor::open(client.clone(), &folder)?,
            tokens: Tokens::open(&folder)?,
            loads: Arc::default(),
            client,
            cooperatives,
            is_auditor,
            hosts,
            audit_every,
        })
    }

    /// Each shard's busiest cooperatives. Only the auditor can count them, and they are not for strangers.
    pub(crate) fn loads_for(&self, Caller(scope): &Caller) -> Vec<ShardLoad> {
        if self.is_auditor && scope.is_some() { self.loads.look(&self.client) } else { Vec::new() }
    }

    /// Its connection to the network.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The tokens that it accepts.
    pub fn tokens(&self) -> &Tokens {
        &self.tokens
    }
}
