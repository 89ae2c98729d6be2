//! `tallyport amend`: changing a running network.
//!
//! | File | Is about |
//! |---|---|
//! | This one | The way of a proposal: it is made, shown, signed and submitted |
//! | `balancing` | The moves that even the shards' loads out |
//! | `changes` | The flags of each change |
//! | `formats` | Whether the replicas can run a new format |
//! | `growth` | Adding shards |
//! | `moves` | Moving cooperatives to another shard |
//! | `plan` | Proposing shards and moves for the load that there is |
//! | `rekey` | A cooperative's change of its own key, which needs its recovery key and not the council |
//! | `resumes` | Halting a lost shard, and resuming it |
//! | `seats` | Replacing a replica |
//! | `shards` | Asking the shards how far they are, and waiting for them |
//! | `supply` | Issuing and redeeming, which need the settlement agent and not the council |
//! | `words` | Motions in plain words |

mod balancing;
mod changes;
mod dates;
mod formats;
mod growth;
mod key_room;
mod moves;
mod plan;
mod rekey;
mod resumes;
mod seats;
mod shards;
pub mod supply;
mod words;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::json;
use tallyport::{
    council::{Proposal, Proposed, Signer, incoming},
    durable,
    folder::write_key,
};
use tallyport_protocol::{
    Amendment, Change, Fence, QUORUM, REPLICAS, ReplicaId, SecretKey, Signed, Transfer,
};

use self::{changes::Wish, formats::Readiness, shards::Round};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::{program, quoted},
    session::{self, Session},
};

#[derive(clap::Args)]
#[command(mut_args(|it| it.global(true)))]
pub struct Args {
    #[command(flatten)]
    session: session::Args,
    /// Only write the change to a proposal, for the council to sign. If FILE is a proposal that nobody
    /// has signed, the change is added to it
    #[arg(long, value_name = "FILE")]
    propose: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Change(Wish),
    /// Watch the load, and print the commands that would balance it. It changes nothing
    Plan(plan::Args),
    /// Replace a replica of a running `dev` network with a new one, which has a new key and port
    ReplaceReplica {
        /// Its seat. Several may be given, if each is of another shard
        #[arg(value_name = "SHARD-INDEX", required = true)]
        seats: Vec<ReplicaId>,
    },
    /// Make the key and the folder of a replica that the council is to nominate, or to add with its shard. It needs no network
    NewReplica {
        /// The seat that it is for
        #[arg(value_name = "SHARD-INDEX")]
        seat: ReplicaId,
    },
    /// Put new money in an account. Its cooperative and the settlement agent both sign
    Issue(supply::Args),
    /// Take money out of an account, and out of the network. The same two sign
    Redeem(supply::Args),
    /// Replace a cooperative's signing key at once, by its recovery key and without the council
    Rekey(rekey::Args),
    /// Give up the proposals for the next amendment, so that those who signed one can sign another
    GiveUp {
        /// Do not wait for these shards, which are lost. A member that has signed a proposal of this round cannot sign that
        #[arg(long, value_name = "SHARD", value_delimiter = ',')]
        without: Vec<u16>,
    },
    /// Say in plain words what a proposal does, or else list the amendments so far
    Show {
        /// The proposal
        file: Option<PathBuf>,
    },
    /// Add signatures to a proposal. It needs no network
    Sign {
        /// The proposal
        file: PathBuf,
        /// The key to sign with [default: each signer's key in DIR]
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
    },
    /// Hand a signed proposal to the network, and wait until it is in force
    Submit {
        /// Copies of the proposal, whose signatures are put together
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        readiness: Readiness,
    },
    /// Make a key, and write its public half to FILE.pub
    Keygen {
        /// The new file for the secret
        file: PathBuf,
    },
}

impl Args {
    /// Whether it ends as a transfer does.
    pub fn is_request(&self) -> bool {
        matches!(&self.command, Command::Issue(it) | Command::Redeem(it) if !it.sign_only)
    }
}

pub async fn run(Args { session, propose, command }: Args) -> Result<Answer> {
    ensure!(
        !matches!((&command, &propose), (Command::ReplaceReplica { .. }, Some(_))),
        "a replacement takes two proposals: `nominate`, and then `seat`"
    );
    let is_motion = matches!(command, Command::Change(_) | Command::GiveUp { .. });
    ensure!(is_motion || propose.is_none(), "--propose goes only with a change, or with give-up");
    let (open, offline) = (|| Session::open(&session), || Session::offline(&session));
    match (command, propose) {
        (Command::Change(wish), Some(file)) => propose_change(&open()?, &wish, &file).await,
        (Command::Change(Wish::Move(args)), None) => moves::run(&open()?, &args).await,
        (Command::Change(wish), None) => enact_wish(&open()?, &wish).await,
        (Command::Issue(args), _) => supply::run(session, args, Transfer::issue).await,
        (Command::Redeem(args), _) => supply::run(session, args, Transfer::redemption).await,
        (Command::Plan(args), _) => plan::run(&open()?, &args).await,
        (Command::Rekey(args), _) => rekey::run(&open()?, args).await,
        (Command::ReplaceReplica { seats }, _) => seats::replace(&open()?, seats).await,
        (Command::NewReplica { seat }, _) => seats::new_replica(&offline()?, seat),
        (Command::GiveUp { without }, file) => give_up(&open()?, &without, file.as_deref()).await,
        (Command::Show { file: Some(file) }, _) => show(&offline()?, &file),
        (Command::Show { file: None }, _) => list(&open()?),
        (Command::Sign { file, key }, _) => sign(&offline()?, &file, key.as_deref()),
        (Command::Submit { files, readiness }, _) => submit(&open()?, &files, &readiness).await,
        (Command::Keygen { file }, _) => keygen(&file),
    }
}

/// Brings the folder up to date with what its network has learnt.
fn settle(session: &Session) -> Result<()> {
    session.folder.save_amendments().unwrap_or_else(warn);
    incoming::install(&session.folder)
}

async fn round_for(session: &Session, wish: &Wish) -> Result<Round> {
    let round = Round::ask(session).await?;
    let least = if let Wish::Resume(it) = wish { it.round.unwrap_or(0) } else { 0 };
    Ok(Round { number: round.number.max(least), ..round })
}

async fn propose_change(session: &Session, wish: &Wish, file: &Path) -> Result<Answer> {
    let round = round_for(session, wish).await?;
    let mut changes = Vec::new();
    if file.exists() {
        let earlier = read_checked(session, file)?;
        match earlier.proposed {
            Proposed::Amendment(it) if it.signatures.is_empty() => changes = it.motion.changes,
            _ => bail!(
                "{} is signed or gives a round up, so nothing can be added to it",
                file.display()
            ),
        }
    }
    wish.add_to(&mut changes, session, false).await?;
    proposed(session, &draft(session, round, changes)?, file)
}

fn draft(session: &Session, round: Round, changes: Vec<Change>) -> Result<Proposal> {
    let network = session.network();
    let signed = Signed::by_nobody(Amendment::after(network, round.number, changes));
    let proposal = Proposal::new(Proposed::Amendment(signed), network, Some(&round.fences));
    if let (Some(shard), None) = (round.unfinished.first(), proposal.keys_for_every_shard(network))
    {
        bail!(
            "round {} is known to be given up on only some shards: this folder has no proof of that from shard {shard}. \
             If the give-up was finished, propose from the folder that submitted it. Otherwise finish it, with \
             `tallyport amend give-up`, and --without any shard that is lost",
            round.number
        );
    }
    proposal.check(network).context("the amendment is refused")?;
    Ok(proposal)
}

fn proposed(session: &Session, proposal: &Proposal, file: &Path) -> Result<Answer> {
    proposal.write(file)?;
    let (program, file) = (program(), quoted(file));
    Ok(words::of_proposal("Proposed", proposal, session.network())?.paragraph(format!(
        "Each signer runs this, with the --dir of its own folder:\n  {program} amend sign {file}\n\
         Then a cooperative or the auditor runs this, with its own:\n  {program} amend submit {file}"
    )))
}

async fn give_up(session: &Session, without: &[u16], file: Option<&Path>) -> Result<Answer> {
    let without = resumes::lost(session, without).await?;
    let round = Round::ask(session).await?;
    let fence =
        Fence { without, ..Amendment::after(session.network(), round.number, Vec::new()).fence() };
    let proposal = Proposal::new(
        Proposed::Fence(Signed::by_nobody(fence)),
        session.network(),
        Some(&round.fences),
    );
    proposal.check(session.network()).context("the give-up is refused")?;
    let Some(file) = file else { return enact(session, proposal).await };
    ensure!(!file.exists(), "{} exists already", file.display());
    proposed(session, &proposal, file)
}

/// Does it all, in a folder that holds enough of the signers' keys. A network without a council gets one first.
async fn enact_wish(session: &Session, wish: &Wish) -> Result<Answer> {
    let round = round_for(session, wish).await?;
    signers_enough(session)?;
    let is_all_lost = matches!(wish, Wish::Resume(it) if it.names_every_shard(&session.folder));
    if !is_all_lost {
        if !round.is_heard {
            return Ok(shards::silence(session));
        }
        shards::listed_key(session)?;
    }
    let mut changes = Vec::new();
    if !matches!(wish, Wish::Council { .. }) {
        changes = changes::founding(&session.folder)?;
    }
    wish.add_to(&mut changes, session, true).await?;
    let shards = session.network().shards().len();
    let answer = enact(session, draft(session, round, changes)?).await?;
    match wish {
        Wish::AddShard(it) if it.is_local() && answer.verdict() == Verdict::Success => {
            growth::await_service(session, shards, answer).await
        }
        _ => Ok(answer),
    }
}

/// Those in the folder, if nobody else need sign. A signature that leads nowhere would use up its round.
fn signers_enough(session: &Session) -> Result<Vec<Signer>> {
    let (network, signers) = (session.network(), Signer::at_hand(&session.folder));
    let of_shard =
        |shard| signers.iter().filter(|it| usize::from(it.place) / REPLICAS == shard).count();
    let are_enough = match &network.bylaws().council {
        Some(council) => signers.len() >= council.threshold.into(),
        None => network.shards().all(|shard| of_shard(shard.index()) >= QUORUM),
    };
    ensure!(
        are_enough,
        "{} holds too few of the keys that sign amendments. Add --propose FILE, and have the signers sign that",
        session.folder.path().display()
    );
    Ok(signers)
}

async fn enact(session: &Session, mut proposal: Proposal) -> Result<Answer> {
    sign_with(session, &signers_enough(session)?, &mut proposal)?;
    let file = session.folder.council_path().join("proposal.toml");
    durable::create_folder(&session.folder.council_path())?;
    proposal.write(&file)?;
    shards::submit(session, &proposal, &[file]).await
}

fn sign_with(session: &Session, signers: &[Signer], proposal: &mut Proposal) -> Result<()> {
    // If only some signed, the council could be left split between two proposals.
    signers.iter().try_for_each(|it| it.check(proposal, session.network()))?;
    for signer in signers {
        if let Some(rival) = signer.sign(proposal, session.network())? {
            warn(format!(
                "this resume overrules the amendment with the digest {rival}, which signer {} has signed under the same number",
                signer.place
            ));
        }
    }
    Ok(())
}

fn read_checked(session: &Session, file: &Path) -> Result<Proposal> {
    let proposal = Proposal::read(file, &session.folder)?;
    proposal.check(session.network()).with_context(|| file.display().to_string())?;
    Ok(proposal)
}

fn show(session: &Session, file: &Path) -> Result<Answer> {
    words::of_proposal("Proposal", &read_checked(session, file)?, session.network())
}

fn list(session: &Session) -> Result<Answer> {
    if !session.is_current()? {
        warn("too few replicas answered, so there may be later amendments");
    }
    settle(session)?;
    let signers = Signer::at_hand(&session.folder);
    let signed = Vec::from_iter(signers.iter().flat_map(|it| it.signed(session.network())));
    let line =
        |it: &PathBuf| format!("A key here has signed {} for the next amendment.\n", it.display());
    Ok(words::of_network(session.network())
        .paragraph(String::from_iter(signed.iter().map(line)))
        .field("signed", json!(signed)))
}

fn sign(session: &Session, file: &Path, key: Option<&Path>) -> Result<Answer> {
    let mut proposal = read_checked(session, file)?;
    let signers = match key {
        Some(key) => vec![Signer::open(key, session.network())?],
        None => Signer::at_hand(&session.folder),
    };
    let dir = session.folder.path().display();
    ensure!(
        !signers.is_empty(),
        "{dir} holds none of the keys that sign amendments: name one with --key"
    );
    sign_with(session, &signers, &mut proposal)?;
    proposal.write(file)?;
    session.folder.save_amendments().unwrap_or_else(warn);
    words::of_proposal("Signed", &proposal, session.network())
}

async fn submit(session: &Session, files: &[PathBuf], readiness: &Readiness) -> Result<Answer> {
    let read = |file: &PathBuf| Proposal::read(file, &session.folder);
    let mut proposal = read(&files[0])?;
    for file in &files[1..] {
        let copy = read(file)?;
        let [first, other] = [&files[0], file].map(|it| it.display());
        ensure!(copy.digest() == proposal.digest(), "{first} and {other} are different proposals");
        copy.signatures().iter().for_each(|&endorsement| proposal.add(endorsement));
    }
    let round = Round::ask(session).await?;
    let refusal = |why| anyhow!("{}: {why}", files[0].display());
    if let Proposed::Amendment(Signed { motion, .. }) = &proposal.proposed {
        if session
            .network()
            .at(motion.number)
            .is_ok_and(|it| it.amendment_digest() == proposal.digest())
        {
            return shards::submit(session, &proposal, files).await;
        } else if motion.number == session.network().epoch() + 1
            && motion.round < round.number
            && proposal.keys_for_every_shard(session.network()).is_none()
        {
            return Err(refusal(format!("its round, {}, has been given up", motion.round)));
        }
    }
    match proposal.check(session.network()) {
        Ok(None) => {
            if let Proposed::Amendment(signed) = &proposal.proposed {
                // A machine may have gone back since the proposal was made.
                readiness.check(session, &signed.motion.changes).await?;
                dates::check_beginnings(session, &signed.motion.changes).await?;
            }
            shards::submit(session, &proposal, files).await
        }
        Ok(Some(lack)) => Err(refusal(lack.to_string())),
        Err(flaw) => Err(refusal(format!("{flaw:#}"))),
    }
}

fn keygen(file: &Path) -> Result<Answer> {
    let key = SecretKey::generate(&mut rand::rng());
    let (public, published) = (key.public(), file.with_added_extension("pub"));
    (write_key(file, &key)
        .and_then(|()| durable::replace(&published, format!("{public}\n").as_bytes())))
    .with_context(|| format!("cannot create {}", file.display()))?;
    let (word, file, published) =
        (keyword(Verdict::Success, "Made"), file.display(), published.display());
    let text =
        format!("{word}  a secret key in {file}. Its public half, in {published}, is\n  {public}");
    Ok(Answer::new(Verdict::Success, text, json!({ "key": public })))
}
