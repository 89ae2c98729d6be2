//! `tallyport webhook`: the files that tell a cooperative's gateway where to post its entries and notices.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tallyport::{durable, folder::NetworkFolder};
use tallyport_gateway::webhook::{Endpoint, Secrets, Start};
use tallyport_protocol::CooperativeId;

use crate::{
    answer::{Answer, Verdict},
    session::DEFAULT_DIR,
};

const MAX_CA_BYTES: usize = 1 << 20;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the gateway post every entry and notice to a URL, and print the secret that signs them
    Set(SetArgs),
    /// Sign with a new secret as well, and print it
    Rotate {
        #[command(flatten)]
        gateway: Gateway,
        /// Stop signing with the old secret, now that the receiver has the new one
        #[arg(long)]
        finish: bool,
    },
    /// Stop posting. The secret and the cursors are kept
    Remove(Gateway),
}

#[derive(clap::Args)]
pub struct Gateway {
    /// The cooperative whose gateway it is
    #[arg(long = "as", value_name = "COOP")]
    cooperative: u32,
    /// The gateway's --dir
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct SetArgs {
    /// Where the receiver listens
    url: String,
    #[command(flatten)]
    gateway: Gateway,
    /// Post up to N events in a message, at most 1000 [default: each by itself]
    #[arg(long, value_name = "N")]
    batch: Option<usize>,
    /// Go on after this entry, whatever was delivered [default: where it is, or with the first]
    #[arg(long, value_name = "CURSOR", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    after_entry: Option<u64>,
    /// The same for notices
    #[arg(long, value_name = "CURSOR", value_parser = clap::value_parser!(u64).range(..1 << 53))]
    after_notice: Option<u64>,
    /// Trust only the certificates in this file, and not the machine's
    #[arg(long, value_name = "PEM")]
    ca: Option<PathBuf>,
    /// Allow HTTP beyond the loopback, because something else encrypts it
    #[arg(long, conflicts_with = "ca")]
    plain_http: bool,
}

pub fn run(command: Command) -> Result<Answer> {
    match command {
        Command::Set(args) => set(args),
        Command::Rotate { gateway, finish } => rotate(&gateway.open()?, finish),
        Command::Remove(gateway) => remove(&gateway.open()?),
    }
}

impl Gateway {
    /// The gateway's folder.
    fn open(&self) -> Result<PathBuf> {
        let (folder, id) = (NetworkFolder::open(&self.dir)?, CooperativeId(self.cooperative));
        folder.credentials_of([id])?;
        Ok(folder.gateway_path(id))
    }
}

fn set(args: SetArgs) -> Result<Answer> {
    let SetArgs { url, gateway, batch, after_entry, after_notice, ca, plain_http } = args;
    let folder = gateway.open()?;
    let earlier = match after_entry.and(after_notice) {
        Some(_) => Endpoint::default(),
        None => earlier_endpoint(&folder).context(
            "where the webhook stood is not known, so give both --after-entry and --after-notice",
        )?,
    };
    let entries = after_entry.map_or(earlier.entries, Start::after);
    let notices = after_notice.map_or(earlier.notices, Start::after);
    let ca = ca.as_deref().map(read_certificates).transpose()?;
    let endpoint = Endpoint { url, plain_http, ca, batch, entries, notices };
    endpoint.check().map_err(|why| anyhow!(why))?;

    let has_secret = folder.join(Secrets::FILE).exists();
    let secrets = if has_secret { Secrets::read(&folder)? } else { Secrets::generate() };
    let secret = save_secrets(&folder, &secrets)?;
    write(&folder.join(Endpoint::FILE), &toml::to_string(&endpoint)?)?;
    // If it stays, the present file overrules it.
    _ = fs::remove_file(folder.join(Endpoint::REMOVED_FILE));
    let (id, url) = (gateway.cooperative, endpoint.url);
    let text = format!(
        "The gateway of cooperative {id} posts to {url}, and needs no restart.\nSecret: {secret}"
    );
    Ok(Answer::new(
        Verdict::Success,
        text,
        json!({ "cooperative": id, "url": url, "secret": secret }),
    ))
}

/// It has the starts from which the gateway's cursors count.
fn earlier_endpoint(folder: &Path) -> Result<Endpoint> {
    let earlier = Endpoint::read_last(folder)?;
    let has_cursor = |stream| folder.join(format!("data/webhook-{stream}")).exists();
    ensure!(
        earlier.is_some() || !(has_cursor("entries") || has_cursor("notices")),
        "it has delivered before, and its {} is gone",
        Endpoint::FILE
    );
    Ok(earlier.unwrap_or_default())
}

fn rotate(folder: &Path, finish: bool) -> Result<Answer> {
    ensure!(
        folder.join(Secrets::FILE).exists(),
        "there is no secret yet: `tallyport webhook set` makes one"
    );
    let mut secrets = Secrets::read(folder)?;
    let text = if finish {
        secrets.finish_rotation();
        "Only this secret signs now."
    } else {
        secrets.begin_rotation();
        "Both secrets sign now. Give the receiver this new one, and then add --finish."
    };
    let secret = save_secrets(folder, &secrets)?;
    Ok(Answer::new(
        Verdict::Success,
        format!("{text}\nSecret: {secret}"),
        json!({ "secret": secret }),
    ))
}

fn remove(folder: &Path) -> Result<Answer> {
    let path = folder.join(Endpoint::FILE);
    let set_aside = durable::rename(&path, &folder.join(Endpoint::REMOVED_FILE));
    let (text, removed) = match set_aside {
        Ok(()) => ("The webhook is removed.", true),
        Err(error) if error.kind() == ErrorKind::NotFound => ("There was no webhook.", false),
        Err(error) => return Err(error).context(format!("cannot remove {}", path.display())),
    };
    Ok(Answer::new(Verdict::Success, text, json!({ "removed": removed })))
}

/// A file may also have a private key, which must not be copied.
fn read_certificates(path: &Path) -> Result<String> {
    let text = File::open(path).and_then(|it| io::read_to_string(it.take(MAX_CA_BYTES as u64 + 1)));
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(text.len() <= MAX_CA_BYTES, "{} has over {MAX_CA_BYTES} bytes", path.display());
    let (begin, end) = ("-----BEGIN CERTIFICATE-----", "-----END CERTIFICATE-----");
    let bodies = text.split(begin).skip(1).map(|rest| {
        let body = rest.split_once(end).map(|(body, _)| body).filter(|it| !it.contains('-'));
        body.map(|body| format!("{begin}{body}{end}\n"))
    });
    let cut_short = || format!("{} has a certificate that is cut short", path.display());
    bodies.collect::<Option<_>>().with_context(cut_short)
}

/// Returns the newest.
fn save_secrets(folder: &Path, secrets: &Secrets) -> Result<String> {
    let mut lines = secrets.lines();
    write(&folder.join(Secrets::FILE), &(lines.join("\n") + "\n"))?;
    Ok(lines.swap_remove(0))
}

fn write(path: &Path, text: &str) -> Result<()> {
    durable::create_folder(durable::folder_of(path))
        .and_then(|()| durable::replace(path, text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}
