//! `tallyport amend rekey`: a cooperative replaces its own signing key.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use serde_json::json;
use tallyport::{council::NextKey, folder::news};
use tallyport_client::{Client, Credentials};
use tallyport_net::unix_ms;
use tallyport_protocol::{
    CooperativeId, FAULTS, PublicKey, Rekey, SecretKey, ShardId, decode, encode,
};
use tokio::time::{sleep, timeout};

use crate::{
    answer::{Answer, Verdict, keyword},
    refusal,
    session::Session,
};

/// The pause before the shard is asked again.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    /// The cooperative
    cooperative: u32,
    /// The file with its recovery key [default: DIR/recovery/COOPERATIVE.key]
    #[arg(long, value_name = "FILE")]
    recovery_key: Option<PathBuf>,
    /// Only print the recovery key's consent to this new public key. It needs no network
    #[arg(long, value_name = "KEY")]
    sign_only: Option<PublicKey>,
    /// What --sign-only has printed, for the key in DIR/cooperatives/COOPERATIVE.next.key
    #[arg(long, conflicts_with_all = ["sign_only", "recovery_key"], value_parser = consent)]
    consent: Option<Box<Rekey>>,
}

fn consent(text: &str) -> Result<Box<Rekey>, &'static str> {
    let rekey = hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok());
    rekey.ok_or("it is not what --sign-only prints")
}

pub async fn run(session: &Session, args: Args) -> Result<Answer> {
    let (id, folder) = (CooperativeId(args.cooperative), &session.folder);
    let sign = |key| {
        let recovery = folder.recovery_key(id, args.recovery_key.as_deref())?;
        Rekey::sign(session.network(), id, key, unix_ms(), &recovery).context(REFUSED)
    };
    if let Some(key) = args.sign_only {
        let consent = hex::encode(encode(&sign(key)?));
        return Ok(Answer::new(Verdict::Success, consent.clone(), json!({ "consent": consent })));
    }
    session.is_current()?;
    let home = folder.home_of(id).with_context(|| format!("there is no cooperative {id}"))?;
    let _alone = NextKey::lock(folder, id)?;
    let (next, consent) = if let Some(given) = args.consent {
        (NextKey::read(folder, id)?, Some(*given))
    } else if let Some(begun) = NextKey::begun(folder, id)? {
        (begun, None)
    } else {
        // It is signed first, so that a refusal destroys no key.
        let secret = SecretKey::generate(&mut rand::rng());
        let consent = sign(secret.public())?;
        (NextKey::keep(folder, id, &secret)?, Some(consent))
    };
    let key = next.secret.public();
    // A client shows its cooperative's rekey to each replica that it dials.
    let connect = || {
        let cooperatives = [(id, next.secret.clone())].into();
        session.connect(Credentials { cooperatives, auditor: None })
    };
    // A command that is run again goes on with what it has signed, unless another rekey has beaten that.
    let begun = session.network().rekey_of(id).filter(|it| it.key == key).cloned();
    let rekey = match (begun, &consent) {
        (Some(begun), Some(given)) if given.number <= begun.number => begun,
        (Some(begun), None) if !is_beaten(&connect()?, session, home, &begun).await => begun,
        (Some(_), None) => sign(key)
            .context("another change of key came first, so the recovery key must consent again")?,
        (None, None) => sign(key)?,
        (_, Some(rekey)) => {
            ensure!(
                (rekey.cooperative, rekey.key) == (id, key),
                "the consent is for cooperative {} and the key {}, which is not that in {}",
                rekey.cooperative,
                rekey.key,
                next.path.display()
            );
            rekey.check(session.network()).context(REFUSED)?;
            Rekey::clone(rekey)
        }
    };
    session.network().learn_rekeys(std::slice::from_ref(&rekey)).context(REFUSED)?;
    folder.save_amendments()?;
    refusal::has_submitted(format!("a new key of cooperative {id}"));

    let client = connect()?;
    if timeout(session.timeout, in_force(&client, home, &rekey)).await.is_err() {
        let doubt = format!(
            "shard {home} has not shown the new key, which may still take effect. It never will if this manifest lacks a later change of the cooperative's keys"
        );
        let again = format!("To try again:\n  {} {id}", session.command("amend rekey"));
        return Ok(Answer::error(Verdict::Unknown, doubt).paragraph(again));
    }
    let place = next.install()?;
    let (word, place) = (keyword(Verdict::Success, "Replaced"), place.display());
    let text = format!(
        "{word}  the signing key of cooperative {id}. Nothing that the old one has signed can start.\n\n\
         The old tokens still pay, at every gateway and console that has the new key. If a folder was stolen,\n\
         stop each of them now, delete its *.token files in gateways/{id} or console, and start it again.\n\
         Only then copy {place} to the cooperative's other gateways, and have any cap lifted."
    );
    let fields = json!({ "cooperative": id.0, "key": key, "key_number": rekey.number });
    Ok(Answer::new(Verdict::Success, text, fields))
}

const REFUSED: &str = "the change of key is refused";

/// Whether a quorum of the shard runs, and no correct replica need be among those that take this rekey and have no rival of it.
async fn is_beaten(client: &Client, session: &Session, home: ShardId, rekey: &Rekey) -> bool {
    if !news::ask_shard(session.network(), home).await.is_current {
        return false;
    }
    let place = |it: &Rekey| (it.cooperative, it.listed, it.number);
    let is_rival = |it: &Rekey| it != rekey && place(it) == place(rekey);
    let statuses = join_all(home.replicas().map(|it| client.status(it))).await;
    statuses.iter().flatten().filter(|it| !it.rekeys.iter().any(is_rival)).count() <= FAULTS
}

/// Waits until a correct replica must be among those whose final state has this key.
async fn in_force(client: &Client, home: ShardId, rekey: &Rekey) {
    loop {
        let answers = FuturesUnordered::from_iter(home.replicas().map(|it| client.status(it)));
        let agreeing =
            answers.filter(|it| ready(it.as_ref().is_ok_and(|it| it.rekeys.contains(rekey))));
        if agreeing.take(FAULTS + 1).count().await > FAULTS {
            return;
        }
        sleep(PAUSE).await;
    }
}
