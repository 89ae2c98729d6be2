//! `tallyport archive rebuild`: the last state of a shard that has lost all of its disks.
//!
//! A shard that went on from an older block than one that it had certified would reverse commits. So
//! this looks for a trace of a later block wherever one can be, and refuses if it finds any:
//!
//! | Where | The trace |
//! |---|---|
//! | The stores | A backup beyond a gap, a later segment, or a spoiled object that may have been either |
//! | The shard's replicas and learners | One that still runs, and has a later block |
//! | Gateways | One has shown a later block's certificate to a replica that runs |
//! | Receipts | One that a later block certifies |
//! | Every other shard | It took a batch or an acknowledgement from a later block |
//!
//! It also refuses if the stores, the replicas and the receipts show two chains, since it cannot tell which is the shard's own.
//!
//! A block that left none of these traces cannot be known of. The answer says so, and
//! [`resume`](super::resume) makes each operator accept it.
//!
//! Another shard could still take a slice of such a block after it has been asked. So the backup is written
//! only if each other shard's state is of an epoch in which the lost one is halted, and so is its last word.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use itertools::Itertools;
use serde_json::{Value, json};
use tallyport::durable;
use tallyport_archive::{
    Archive, ArchiveError, StoreFailure,
    history::{has_unended, last_unended},
};
use tallyport_client::PULSE_PATIENCE;
use tallyport_ledger::Ledger;
use tallyport_protocol::{Header, Network, Receipt, ShardId, format, term::Rank};
use tallyport_replica::backup::{Findings, Rebuilt, has_had_cooperatives, may_never_have_started};

use super::{
    ancestry::Ancestry,
    date,
    source::{Running, existing_shards, named, open_store},
    walk::{self, Pruned},
    witnesses,
};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::{count, program, quoted, table},
    output::Kind,
    session::{self, Session},
};

#[derive(clap::Args)]
pub struct Args {
    /// The shard that is lost. Name every one that is
    #[arg(long, value_name = "SHARD", required = true)]
    shard: Vec<u16>,
    /// A store of one of its operators. Name every one that is left [default: the archive of DIR's
    /// replicas]
    #[arg(long, value_name = "LOCATION")]
    archive: Vec<String>,
    /// The latest receipts that its cooperatives hold
    #[arg(long, value_name = "FILE", num_args = 1..)]
    receipt: Vec<PathBuf>,
    /// Go on although a replica has been shown a later block, which it lacks. That block's commits will be reversed
    #[arg(long)]
    accept_loss: bool,
    /// State that this added shard never made a block, although a cooperative was admitted to it. If it did, all that it decided is reversed
    #[arg(long, value_name = "SHARD")]
    never_started: Vec<u16>,
    /// The folder for SHARD.backup, which its operators resume from
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    #[command(flatten)]
    session: session::Args,
}

/// The way on from two chains.
const ONE_CHAIN: &str = "Find out from the cooperatives which chain they were paid on. Then stop the other's replicas, and leave out its stores and receipts.";

struct Lost {
    rebuilt: Rebuilt,
    /// How many of its segments no store has, and the backup does not make again.
    missing_segments: u64,
}

pub async fn run(args: Args) -> Result<Answer> {
    let session = Session::open(&args.session)?;
    session.folder.follow()?;
    let shards = existing_shards(&session, &args.shard)?;
    let is_unstarted = |it: ShardId| args.never_started.contains(&it.0);
    // Any other has nothing to lose.
    let is_inhabited = |it| has_had_cooperatives(session.network(), it) && !is_unstarted(it);
    let locations = args.archive.iter().map(|location| Some(location.as_str()));
    let locations = locations.chain(args.archive.is_empty().then_some(None));
    let stores = locations.map(|it| open_store(&session, it)).collect::<Result<Vec<_>>>()?;
    // Those that no store has anything of.
    let mut vanished = shards.clone();
    for (place, store) in stores.iter().enumerate() {
        let mut absent = Vec::new();
        for &shard in &shards {
            let archive = Archive::new(store.clone(), session.folder.live_network().clone(), shard);
            archive.follow(&mut rand::rng()).await?;
            absent.extend(is_empty(&archive).await?.then_some(shard));
        }
        vanished.retain(|it| absent.contains(it));
        if let Some(location) = args.archive.get(place)
            && absent.iter().any(|&it| is_inhabited(it))
        {
            check_location(location, &absent, &shards)?;
        }
    }
    session.folder.save_amendments().unwrap_or_else(warn);
    let credentials = session.auditor_credentials()?;
    let network = session.network();
    for shard in args.never_started.iter().copied().map(ShardId) {
        ensure!(
            vanished.contains(&shard) && may_never_have_started(network, shard),
            "--never-started {shard} needs a --shard that was added, that no store has any of, and that no cooperative has moved to or from"
        );
    }
    // A halted shard that is lost for good holds no other back. Any later resume of it is held against this one.
    vanished.retain(|&it| network.is_halted(it) && !is_unstarted(it));
    if vanished == shards {
        vanished.clear();
    }
    let receipts = args.receipt.iter().map(|path| read_receipt(network, path));
    let receipts = receipts.collect::<Result<Vec<_>>>()?;

    let (mut lost, mut traces, mut accepted) = (Vec::new(), Vec::new(), Vec::new());
    for &shard in shards.iter().filter(|it| !vanished.contains(it)) {
        let archive = |store: &_| Archive::new(Clone::clone(store), network.clone(), shard);
        let archives = Vec::from_iter(stores.iter().map(archive));
        let mut findings = Findings::of(&archives, &mut rand::rng()).await?;
        findings.spoiled.iter().for_each(|name| warn(format!("{name} is spoiled")));
        let genesis = || Rebuilt::of_added_shard(network.latest(), shard);
        let Some(rebuilt) =
            findings.rebuilt.take().or_else(|| genesis().filter(|_| !is_inhabited(shard)))
        else {
            let mut reasons = vec![format!("No store has a sound snapshot of shard {shard}.")];
            reasons.extend(may_never_have_started(network, shard).then(|| {
                format!(
                    "If all of its operators and cooperatives confirm that it never made a block, give --never-started {shard}."
                )
            }));
            return Ok(refusal(&reasons));
        };
        let reached @ Rank { height, .. } = Rank::of(rebuilt.ledger.header());
        let if_later = |block: Option<Rank>| block.filter(|&it| it > reached).map(|it| it.height);
        let mut spoiled = Vec::from_iter(findings.spoiled_beyond(height).cloned());
        let proofs = receipts.iter().flat_map(|receipt| &receipt.proofs);
        let proofs = proofs.map(|it| &it.finality).filter(|it| it.header().shard == shard);
        let headers = proofs.clone().map(|it| &it.certified.header);
        let old =
            network.manifest().resumes.iter().filter(|it| it.shard == shard).map(|it| it.height);
        let resumed = network.resumes(shard).map(|(_, it)| it.height).chain(old).max();
        let (holders, learners) = witnesses::ask(network.latest(), &credentials, shard).await;
        let running = holders.tips.values().chain(learners.tips.values());
        let mut tips = Vec::from_iter(running.clone().chain(findings.tips()).cloned());
        tips.extend(headers.clone().cloned());
        let paid = Vec::from_iter(proofs.map(|it| it.header().clone()));
        let ancestry =
            Ancestry::of(&archives, &rebuilt.ledger, &mut findings.lineage, &tips, &paid).await?;
        if ancestry.fork.is_none() {
            let unlinked = findings.unlinked(rebuilt.ledger.header(), network);
            traces.extend(doubt(&archives, &rebuilt, &ancestry, unlinked).await?);
            let mut unbacked =
                running.filter(|it| findings.is_unbacked(it, rebuilt.ledger.header()));
            traces.extend(unbacked.next().map(|Header { height, .. }| {
                format!(
                    "A replica or learner of shard {shard} still runs at block {height}, which is in none of these stores, \
                     so it may be on another chain. Give its store too. If that is lost, stop it."
                )
            }));
        }
        traces.extend(ancestry.fork.map(|height| {
            format!(
                "Shard {shard} has forked: the stores, replicas and receipts have two final blocks {height}. {ONE_CHAIN}"
            )
        }));
        if let Some(later) = if_later(holders.shown.max(learners.shown)) {
            let trace = format!(
                "Shard {shard} is rebuilt to block {height}, but a gateway or another witness has shown its replicas block {later}."
            );
            if args.accept_loss {
                accepted.push(trace);
            } else {
                traces.push(format!("{trace} If no store or disk has it, give --accept-loss."));
            }
        }
        let witnesses = [
            ("a backup", findings.latest.as_ref().map(Rank::of)),
            ("a segment", last_in_segments(&archives, &rebuilt.ledger, &mut spoiled).await?),
            ("a replica that still runs", holders.held),
            ("a learner", learners.held),
            ("a receipt", headers.map(Rank::of).max()),
            ("an earlier resume", resumed.map(|height| Rank { height, ..reached })),
        ];
        traces.extend(undone(&rebuilt.ledger, network));
        let executed = rebuilt.ledger.settled().next_network();
        traces.extend((!network.continues(executed)).then(|| {
            format!(
                "Shard {shard} has executed an amendment {} that is not in force. Submit that one. If it \
                 has been given up, move the blocks that have it out of the store, to accept that loss.",
                executed.epoch()
            )
        }));
        traces.extend(spoiled.iter().map(|name| {
            format!(
                "Shard {shard} is rebuilt to block {height}, but {name} is spoiled, and may have had \
                 a later one. Put a sound copy in its place, or move it out of the store, and keep it, \
                 to accept that loss."
            )
        }));
        traces.extend(witnesses.into_iter().filter_map(|(witness, later)| {
            let later = if_later(later)?;
            Some(format!(
                "Shard {shard} is rebuilt to block {height}, but {witness} has block {later}."
            ))
        }));
        let missing_segments = missing_segments(&archives, &rebuilt).await?;
        lost.push(Lost { rebuilt, missing_segments });
    }

    let ledgers = Vec::from_iter(lost.iter().map(|lost| &lost.rebuilt.ledger));
    let others = network.shards().filter(|it| !shards.contains(it));
    let others = Running::ask(&session, others, session.timeout.max(PULSE_PATIENCE)).await?;
    let (mut silent, mut unaware) = (None, None);
    for shard in network.shards().filter(|it| !vanished.contains(it)) {
        let running;
        let other = match ledgers.iter().find(|ledger| ledger.header().shard == shard) {
            Some(ledger) => Some(*ledger),
            None => {
                running = others.state(shard).await;
                let is_open = |it: &Ledger| {
                    let own = it.network();
                    shards.iter().any(|&lost| {
                        !own.is_halted(lost) || own.term_epoch(lost) < network.term_epoch(lost)
                    })
                };
                unaware = unaware.or(running.as_ref().is_some_and(is_open).then_some(shard));
                running.as_ref()
            }
        };
        match other {
            Some(other) => traces.extend(
                ledgers
                    .iter()
                    .filter_map(|it| contradiction(it, other).or_else(|| disowned(it, other))),
            ),
            None => silent = Some(shard),
        }
    }
    if !traces.is_empty() {
        return Ok(refusal(&Vec::from_iter(traces.into_iter().unique())));
    }
    if let Some(shard) = unaware {
        let why = format!(
            "shard {shard} may still take what the lost blocks sent: the council must first halt each \
             lost shard, with `amend halt`"
        );
        return Ok(Answer::error(Verdict::Unknown, why));
    }
    if let Some(shard) = silent {
        let why = format!("shard {shard} makes no blocks, so nothing says what it was sent");
        let advice = "If it is lost too, name it with --shard, and give any stores that it has.";
        return Ok(Answer::error(Verdict::Unknown, why).paragraph(advice));
    }
    let answer =
        publish(network, &lost, &accepted, &args.out)?.field("not_rebuilt", json!(vanished));
    if vanished.is_empty() {
        return Ok(answer);
    }
    Ok(answer.paragraph(format!(
        "These stores have nothing of {}, which stays halted. If another store has any of it, rebuild again with that one first.",
        named(&vanished)
    )))
}

/// The first of these stores' last blocks whose decisions could not be compared with the rebuilt chain's, in words.
async fn doubt(
    archives: &[Archive],
    rebuilt: &Rebuilt,
    ancestry: &Ancestry,
    mut unlinked: Vec<&Header>,
) -> Result<Option<String>, StoreFailure> {
    unlinked.retain(|it| !ancestry.has_compared(it));
    let is_in_begun = |it: &&Header| rebuilt.begun.decisions.contains(&(it.decided - 1));
    for archive in archives {
        if unlinked.iter().any(is_in_begun)
            && has_unended(archive, &rebuilt.begun, &mut rand::rng()).await?
        {
            unlinked.retain(|it| !is_in_begun(it));
        }
    }
    Ok(unlinked.first().map(|Header { shard, height, .. }| {
        format!(
            "One store of shard {shard} ends at block {height}, and nothing shows that the other stores continue it. \
             If it has only been down since then, leave it out. Otherwise a retired key may have made either chain. {ONE_CHAIN}"
        )
    }))
}

/// Whether a store has no block of the shard, sound or not.
async fn is_empty(archive: &Archive) -> Result<bool, StoreFailure> {
    for folder in ["backup", "segments"] {
        if archive.store().list(&archive.name(folder)).try_next().await?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// A mistyped location must not pass for a store without a later block. An operator may run only some of the lost shards.
fn check_location(location: &str, absent: &[ShardId], lost: &[ShardId]) -> Result<()> {
    let lack = format!("{location} has nothing of this network's {}", named(absent));
    ensure!(
        absent != lost,
        "{lack}. Give the location that is in its operator's replica.toml, or leave it out if the store is lost"
    );
    warn(lack);
    Ok(())
}

fn read_receipt(network: &Network, path: &PathBuf) -> Result<Receipt> {
    let read = || {
        let bytes = fs::read(path)?;
        format::check_first_line("receipt", &bytes)?;
        let receipt = Receipt::from_file(&bytes)?;
        receipt.verify(network, &mut rand::rng())?;
        anyhow::Ok(receipt)
    };
    read().with_context(|| path.display().to_string())
}

/// The last block that is certified in any sound segment that had not ended by `ledger`, or in a copy of an open one. Any later segments
/// that prove nothing are added to `spoiled`.
pub(super) async fn last_in_segments(
    archives: &[Archive],
    ledger: &Ledger,
    spoiled: &mut Vec<String>,
) -> Result<Option<Rank>> {
    let (open, mut last) = (ledger.catalog().open_segment(), None);
    for archive in archives {
        last = last.max(last_unended(archive, open, &mut rand::rng()).await?);
        let numbers = archive.list().await?.into_iter().rev().flat_map(Iterator::rev);
        for number in numbers.take_while(|&number| number >= open) {
            match walk::prove(archive, number, None).await {
                Ok((proved, _)) => {
                    let ranks =
                        proved.blocks.iter().map(|it| Rank::of(&it.finality.certified.header));
                    last = last.max(ranks.max());
                    break;
                }
                Err(ArchiveError::Store(failure)) => return Err(failure.into()),
                Err(flaw) => {
                    warn(format!("shard {}: {flaw}", archive.shard()));
                    spoiled.push(archive.segment_name(number));
                }
            }
        }
    }
    Ok(last)
}

/// How many segments that the backup does not make again are in no store, and were not rightly pruned.
async fn missing_segments(archives: &[Archive], rebuilt: &Rebuilt) -> Result<u64, StoreFailure> {
    let (mut present, mut pruned, mut end) = (Vec::new(), 0, rebuilt.first_segment);
    let begun = rebuilt.begun.last_segment();
    for archive in archives {
        if begun < end && has_unended(archive, &rebuilt.begun, &mut rand::rng()).await? {
            end = begun;
        }
        present.push(archive.list().await?);
        match Pruned::of(archive, &rebuilt.ledger).await {
            Ok(Pruned { below, is_early: false, .. }) => pruned = pruned.max(below),
            Err(ArchiveError::Store(failure)) => return Err(failure),
            _ => {}
        }
    }
    let present = present.into_iter().reduce(|all, more| &all | &more).unwrap_or_default();
    Ok(present.gaps(&(pruned.min(end)..end)).map(|gap| gap.end - gap.start).sum())
}

/// What a rebuilt shard has taken that another's resume has undone, or the move that it lacks, in words.
pub fn undone(rebuilt: &Ledger, network: &Network) -> Option<String> {
    if let Some(id) = rebuilt.predates_move(network) {
        let &Header { shard, height, .. } = rebuilt.header();
        return Some(format!(
            "Shard {shard} is rebuilt to block {height}, but a later block of it has executed the move of cooperative {id}."
        ));
    }
    Some(went_too_far(rebuilt, rebuilt.rests_on_undone(network)?))
}

/// The same, as the other shard's state shows it.
pub fn disowned(rebuilt: &Ledger, other: &Ledger) -> Option<String> {
    rebuilt.is_disowned_by(other).then(|| went_too_far(rebuilt, other.header().shard))
}

fn went_too_far(rebuilt: &Ledger, source: ShardId) -> String {
    let &Header { shard, height, .. } = rebuilt.header();
    format!(
        "By block {height}, shard {shard} had acted on blocks that the resume of shard {source} has undone, \
         so going on from there would make money or lose it. Rebuild it from the stores that were used for that resume."
    )
}

/// What another shard has taken that a rebuilt one does not account for, in words.
pub fn contradiction(rebuilt: &Ledger, other: &Ledger) -> Option<String> {
    let (&Header { shard, height, .. }, witness) = (rebuilt.header(), other.header().shard);
    other.has_seen_beyond(rebuilt).then(|| {
        format!("Shard {witness} took messages or acknowledgements that shard {shard} sent after block {height}.")
    })
}

fn refusal(reasons: &[String]) -> Answer {
    let word = keyword(Verdict::Negative, "Refused");
    let headline = format!("{word}  Going on from the archive would undo what was certified.");
    Answer::new(Verdict::Negative, headline, json!({ "rebuilt": false, "reasons": reasons }))
        .paragraph(reasons.iter().map(|reason| format!("  {reason}\n")).collect::<String>())
        .paragraph("Look for another operator's store, or for any replica's disk.")
}

fn publish(network: &Network, lost: &[Lost], accepted: &[String], out: &Path) -> Result<Answer> {
    let backup_of = |shard| out.join(format!("{shard}.backup"));
    if out.is_dir() {
        let mut shards = lost.iter().map(|it| it.rebuilt.ledger.header().shard);
        shards.try_for_each(|shard| Kind::Backup.check(&backup_of(shard)))?;
    }
    durable::create_folder(out).with_context(|| format!("cannot create {}", out.display()))?;
    let word = keyword(Verdict::Success, "Rebuilt");
    let headline = if accepted.is_empty() {
        format!("{word}  No trace of a later block was found, which is no proof of none.")
    } else {
        format!("{word}  Later blocks are lost. {}", accepted.join(" "))
    };
    let (mut answer, mut shards) = (Answer::new(Verdict::Success, headline, json!({})), Vec::new());
    for Lost { rebuilt: Rebuilt { ledger, backup, .. }, missing_segments } in lost {
        let &Header { shard, height, time_ms, .. } = ledger.header();
        let path = backup_of(shard);
        Kind::Backup.write(&path, &backup.to_file(ledger.header()))?;
        let next = format!(
            "on each of the shard's machines:\n  {} archive resume --dir DIR {} --accept-loss-after {height}",
            program(),
            quoted(&path)
        );
        let residents = network.residents(shard).iter();
        let entries =
            Vec::from_iter(residents.map(|&id| (id, ledger.entry_count(id).unwrap_or(0))));
        let heading = ["cooperative", "last entry"].map(str::to_owned);
        let rows = entries.iter().map(|(id, last)| [id.to_string(), last.to_string()]);
        let gone = format!(
            "No store has {} of its history.",
            count(*missing_segments as usize, "segment")
        );
        let dated = match height {
            0 => "which is its genesis".to_owned(),
            _ => format!("dated {}", date(time_ms)),
        };
        answer = answer
            .paragraph(format!(
                "Shard {shard} reached block {height}, {dated}.\n\
                 It may have certified later blocks that reached no store and no other shard. Going on\n\
                 would reverse their commits, and their ids could be decided again. Before that, ask each\n\
                 cooperative whether it has seen a later entry, or holds a later receipt:"
            ))
            .paragraph(table("rr", &Vec::from_iter([heading].into_iter().chain(rows))))
            .paragraph(if *missing_segments > 0 { &gone } else { "" })
            .paragraph(format!("If none has, then {next}"));
        let entries = entries.iter().map(|(id, last)| (id.to_string(), Value::from(*last)));
        shards.push(json!({
            "shard": shard, "height": height, "time_ms": time_ms,
            "file": path.to_string_lossy(),
            "last_entries": Value::from_iter(entries), "missing_segments": missing_segments,
        }));
    }
    Ok(answer.field("rebuilt", true).field("accepted_losses", accepted).field("shards", shards))
}
