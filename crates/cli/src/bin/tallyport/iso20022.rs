//! `tallyport iso20022`: messages of ISO 20022. The adapter is in the gateway, so these commands call one.
//!
//! A gateway's answer has no proof. So the command also has the network certify what it rests on, and no later read is older.

use std::{
    fs::{self, File},
    io::Read,
    ops::Range,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use reqwest::{Client, Method, RequestBuilder, StatusCode, header::CONTENT_TYPE, redirect::Policy};
use serde_json::{Value, json};
use tallyport::folder::NetworkFolder;
use tallyport_client::{self as network, Config};
use tallyport_gateway::Iban;
use tallyport_protocol::{AccountId, CooperativeId, MAX_EXACT, RequestKey};
use tokio::time::{Instant, timeout_at};

use crate::{
    answer::{Answer, Verdict, warn},
    deadline::parse_timeout,
    ending::left_open,
    period::Dates,
    session::DEFAULT_DIR,
    sightings::{Closing, Sightings},
};

/// One byte more than a gateway takes, so that it refuses a longer file.
const READ_BYTES: u64 = (256 << 10) + 1;

const SEEN: &str = "tallyport-seen";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print an account's IBAN
    Iban {
        /// COOP:MEMBER
        account: AccountId,
    },
    /// Send a pacs.008, pacs.004 or pacs.028 to a running gateway, and print its pacs.002
    Send {
        /// The message
        file: PathBuf,
        /// The cooperative that sends it
        #[arg(long = "as", value_name = "COOP")]
        sender: u32,
        #[command(flatten)]
        gateway: Gateway,
    },
    /// Print an account's statement as a camt.053, from a running gateway
    Statement {
        /// COOP:MEMBER
        account: AccountId,
        #[command(flatten)]
        dates: Dates,
        #[command(flatten)]
        gateway: Gateway,
    },
}

#[derive(clap::Args)]
pub struct Gateway {
    /// The network's folder, which has the gateway's address and tokens
    #[arg(long, default_value = DEFAULT_DIR, display_order = 90)]
    dir: PathBuf,
    /// The address of a gateway that serves HTTPS, by a name in its certificate [default: where it listens]
    #[arg(long, value_name = "https://NAME:PORT", display_order = 91, value_parser = parse_url)]
    url: Option<String>,
    /// How long to wait for the gateway
    #[arg(long, value_name = "SECONDS", default_value = "30", display_order = 92)]
    #[arg(value_parser = parse_timeout)]
    timeout: Duration,
}

/// The token must not cross a network in the clear.
fn parse_url(text: &str) -> Result<String, &'static str> {
    let url = Some(text.trim_end_matches('/')).filter(|it| it.starts_with("https://"));
    url.map(str::to_owned).ok_or("expected https://NAME:PORT")
}

pub async fn run(command: Command) -> Result<Answer> {
    match command {
        Command::Iban { account } => {
            let iban = Iban(account).to_string();
            Ok(Answer::new(Verdict::Success, &iban, json!({ "iban": iban })))
        }
        // An earlier call may have sent the message, so no failure of this one is its outcome.
        Command::Send { file, sender, gateway } => {
            let answer = gateway.send(CooperativeId(sender), &file).await;
            Ok(answer.unwrap_or_else(left_open).of_sending())
        }
        Command::Statement { account, dates, gateway } => {
            let Range { start, end } = dates.to_ms()?;
            let query = format!("from_ms={start}&before_ms={}", end.min(MAX_EXACT));
            let route = format!("/v1/accounts/{account}/statement.xml?{query}");
            let call = gateway.call(account.cooperative, Method::GET, &route)?;
            let answer = ask(call, gateway.follower(account.cooperative)?).await;
            Ok(answer.unwrap_or_else(|(verdict, why)| Answer::error(verdict, why)))
        }
    }
}

impl Gateway {
    async fn send(&self, sender: CooperativeId, file: &Path) -> Result<Answer> {
        let mut message = Vec::new();
        (File::open(file).and_then(|it| it.take(READ_BYTES).read_to_end(&mut message)))
            .with_context(|| format!("cannot read {}", file.display()))?;
        let call = self.call(sender, Method::POST, "/v1/iso20022")?;
        let call = call.header(CONTENT_TYPE, "application/xml").body(message);
        ask(call, self.follower(sender)?).await.map_err(|it| it.1)
    }

    /// A folder that has only a cooperative's tokens makes no certified reads for it, and needs none.
    fn follower(&self, cooperative: CooperativeId) -> Result<Option<Follower>> {
        let folder = NetworkFolder::open(&self.dir)?;
        let keys = folder.credentials_of([cooperative]).ok();
        let Some(keys) = keys else { return Ok(None) };
        let sightings = Closing(Sightings::of(&folder));
        let config = Config { deadline: self.timeout, ..sightings.0.config()? };
        let client = network::Client::connect(folder.live_network().clone(), keys, config)?;
        let deadline = Instant::now() + self.timeout;
        Ok(Some(Follower { client, cooperative, deadline, _sightings: sightings }))
    }

    fn call(&self, owner: CooperativeId, method: Method, route: &str) -> Result<RequestBuilder> {
        let folder = NetworkFolder::open(&self.dir)?.gateway_path(owner);
        let first_line = |name| {
            let (path, hint) = (folder.join(name), "which `tallyport gateway` writes");
            let text = fs::read_to_string(&path);
            let text = text.with_context(|| format!("cannot read {}, {hint}", path.display()))?;
            anyhow::Ok(text.split_whitespace().next().unwrap_or_default().to_owned())
        };
        let url = self.url.clone().map_or_else(|| first_line("url"), Ok)?;
        let token = first_line(if method.is_safe() { "read.token" } else { "spend.token" })?;
        // A proxy would see the token.
        let mut client = Client::builder().no_proxy().redirect(Policy::none());
        if url.starts_with("http:") {
            // The machine need have no certificates.
            client = client.tls_certs_only([]);
        }
        Ok(client.build()?.request(method, url + route).bearer_auth(token).timeout(self.timeout))
    }
}

/// A client that keeps the folder's heights up with the gateway's answers.
struct Follower {
    client: network::Client,
    cooperative: CooperativeId,
    deadline: Instant,
    _sightings: Closing,
}

impl Follower {
    /// Sees every shard's proof of each request that a pacs.002 names, and a block of home as high as the gateway's.
    async fn follow(&self, seen: u64, message: &str) -> Result<(), network::Error> {
        let Self { ref client, cooperative: submitter, .. } = *self;
        let ids = message.split("<TxInfAndSts>").skip(1).filter_map(|status| {
            let (_, rest) = status.split_once("<TxSts>ACSC<")?.1.split_once("<AcctSvcrRef>")?;
            rest.split_once('<')?.0.parse().ok()
        });
        // A successor has no proof of what its predecessor paid.
        let ids = ids.filter(|&id| !client.network().predates(id));
        try_join_all(ids.map(|id| client.lookup(RequestKey { submitter, id }))).await?;
        if client.height_of(submitter) < seen {
            client.statement(submitter, u64::MAX).await?;
        }
        if client.height_of(submitter) < seen {
            client.pulse_of(submitter).await?;
        }
        Ok(())
    }
}

/// The gateway's message, or else why there is none.
async fn ask(
    call: RequestBuilder,
    follower: Option<Follower>,
) -> Result<Answer, (Verdict, anyhow::Error)> {
    let silent =
        |error| (Verdict::Unknown, anyhow::Error::new(error).context("the gateway did not answer"));
    let seen = follower.as_ref().map_or(0, |it| it.client.height_of(it.cooperative));
    let response = call.header(SEEN, seen).send().await.map_err(silent)?;
    let seen = response.headers().get(SEEN).and_then(|it| it.to_str().ok()?.parse().ok());
    let (status, text) = (response.status(), response.text().await.map_err(silent)?);
    // Users' text is escaped, so only a status can look like this.
    let verdict = match status {
        StatusCode::OK if text.contains("<TxSts>RJCT<") => Verdict::Negative,
        StatusCode::OK => Verdict::Success,
        StatusCode::ACCEPTED => Verdict::Unknown,
        _ => {
            let is_ours = status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS;
            let problem = serde_json::from_str::<Value>(&text).unwrap_or_default();
            let why = anyhow!("{status}: {}", problem["detail"].as_str().unwrap_or_default());
            return Err((if is_ours { Verdict::BadInput } else { Verdict::Unknown }, why));
        }
    };
    if let Some(it) = follower
        && !matches!(timeout_at(it.deadline, it.follow(seen.unwrap_or(0), &text)).await, Ok(Ok(())))
    {
        warn(
            "the network did not answer, so a later call may accept a balance older than this answer",
        );
    }
    Ok(Answer::new(verdict, &text, json!({ "message": text })))
}
