//! `webhook.toml`: where the operator wants messages sent.

use std::{
    fs,
    io::{self, ErrorKind},
    net::IpAddr,
    path::{Path, PathBuf},
};

use borsh::BorshSerialize;
use reqwest::{Certificate, Url, dns, redirect};
use serde::{Deserialize, Serialize};
use tallyport_net::names;
use tallyport_protocol::parse_toml;

use super::{Stream, now_ms};

/// The library's own lookups would take the threads with which the gateway writes its files.
struct Names;

impl dns::Resolve for Names {
    fn resolve(&self, name: dns::Name) -> dns::Resolving {
        let address = format!("{}:0", name.as_str());
        Box::pin(
            async move { Ok(Box::new(names::resolve(&address).await?.into_iter()) as dns::Addrs) },
        )
    }
}
use crate::Error;

/// A cooperative's receiver of webhooks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// Where messages are posted.
    pub url: String,
    /// Whether that may be HTTP beyond the loopback.
    #[serde(default)]
    pub plain_http: bool,
    /// The certificates to trust in place of the machine's, as PEM.
    pub ca: Option<String>,
    /// The most events in a message, if messages are batches.
    pub batch: Option<usize>,
    /// Where the entries begin.
    #[serde(default)]
    pub entries: Start,
    /// Where the notices begin.
    #[serde(default)]
    pub notices: Start,
}

/// Where a gateway begins that has no cursor of its own. The default is before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, BorshSerialize)]
#[serde(default, deny_unknown_fields)]
pub struct Start {
    pub(super) after: u64,
    /// The resumes up to this epoch came before it, beside any that the cursor itself counts.
    pub(super) epoch: u32,
    /// When it was given, which tells two orders to begin at one cursor apart.
    pub(super) set_ms: u64,
}

impl Start {
    /// An order to go on after this cursor, whatever has been delivered.
    pub fn after(cursor: u64) -> Self {
        Self { after: cursor, epoch: 0, set_ms: now_ms() }
    }
}

impl Endpoint {
    /// Its file in a gateway's folder.
    pub const FILE: &str = "webhook.toml";

    /// What that file is called while the webhook is removed. A cursor counts only beside its [`Start`].
    pub const REMOVED_FILE: &str = "webhook.removed";

    /// The most that `batch` can be.
    pub const MAX_BATCH: usize = 1_000;

    /// The one in a gateway's folder, if there is any. It has not been [checked](Self::check).
    pub fn read(folder: &Path) -> Result<Option<Self>, Error> {
        Self::read_file(folder.join(Self::FILE))
    }

    /// The one that was set last, even if it has been removed since.
    pub fn read_last(folder: &Path) -> Result<Option<Self>, Error> {
        match Self::read(folder)? {
            None => Self::read_file(folder.join(Self::REMOVED_FILE)),
            present => Ok(present),
        }
    }

    fn read_file(path: PathBuf) -> Result<Option<Self>, Error> {
        // The error's message could quote the URL, which may have a password.
        let wrong = |line| io::Error::other(format!("its settings are wrong at line {line}"));
        let parse = |text: String| parse_toml(&text).map_err(|it| wrong(it.line));
        match fs::read_to_string(&path).and_then(parse) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some).map_err(|cause| Error::file(path, cause)),
        }
    }

    /// Says what would keep a gateway from using it. Nothing is sent.
    pub fn check(&self) -> Result<(), String> {
        self.prepare().map(drop)
    }

    pub(super) fn start(&self, stream: Stream) -> Start {
        [self.entries, self.notices][stream as usize]
    }

    /// The URL, and a client that goes nowhere else: to no proxy, and after no redirect.
    pub(super) fn prepare(&self) -> Result<(Url, reqwest::Client), String> {
        if self.batch.is_some_and(|most| !(1..=Self::MAX_BATCH).contains(&most)) {
            return Err(format!("a batch has 1 to {} events", Self::MAX_BATCH));
        }
        let url = Url::parse(&self.url).ok().filter(|it| ["http", "https"].contains(&it.scheme()));
        let url = url.ok_or("the webhook needs a URL such as https://bank.example/tallyport")?;
        let is_plain = url.scheme() == "http";
        if is_plain && !self.plain_http && !is_loopback(&url) {
            return Err(
                "entries would cross the network in the clear: use https://, or give --plain-http"
                    .into(),
            );
        }
        let client = reqwest::Client::builder().no_proxy().redirect(redirect::Policy::none());
        let client = match self.ca.as_ref().map(|pem| Certificate::from_pem_bundle(pem.as_bytes()))
        {
            Some(Ok(trusted)) if !trusted.is_empty() => client.tls_certs_only(trusted),
            Some(_) => return Err("the webhook's --ca has no certificate in PEM".into()),
            // The machine may have no certificates.
            None if is_plain => client.tls_certs_only([]),
            None => client,
        };
        // A call that times out takes its connection with it, which over HTTP/2 it would not.
        let client = client.dns_resolver(Names).http1_only().user_agent("Tallyport").build();
        Ok((url, client.map_err(super::post::describe)?))
    }
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_http_is_for_the_loopback_unless_the_operator_says_otherwise() {
        let check = |url: &str, plain_http| {
            Endpoint { url: url.to_owned(), plain_http, ..Endpoint::default() }.check()
        };
        for url in ["http://127.0.0.1:9/a", "http://[::1]/", "http://localhost/"] {
            assert_eq!(check(url, false), Ok(()));
        }
        for url in
            ["http://bank.invalid/", "http://localhost.invalid/", "http://localhost@a.invalid/"]
        {
            assert!(check(url, false).unwrap_err().contains("in the clear"));
            assert_eq!(check(url, true), Ok(()));
        }
    }
}
