//! Motions in plain words.

use anyhow::Result;
use serde_json::{Value, json};
use tallyport::council::{Proposal, Proposed};
use tallyport_protocol::{
    Amendment, Bounds, Cap, Change, Council, Fence, Limits, Motion, Network, Pacing, Resume,
    ShardId, Signed,
};

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, date, decimals},
};

/// A line for each change of the amendment that follows `network`.
fn of_changes(changes: &[Change], network: &Network) -> String {
    let mut numbers = network.manifest().cooperatives.len()..;
    let mut shards = (network.shards().len() as u16..).map(ShardId);
    let most = |Limits { accounts, records, issued }: &Limits| {
        let issued = network.exponent().show(*issued);
        format!(
            "at most {accounts} accounts, {records} returns and reservations, and {issued} issued"
        )
    };
    let both = |key, recovery| format!("\n      signing key  {key}\n      recovery key {recovery}");
    let line = |change: &Change| match change {
        Change::Council(Council { keys, threshold }) => {
            let members =
                keys.iter().enumerate().map(|(at, key)| format!("\n      member {at} {key}"));
            let size = count(keys.len(), "member");
            format!(
                "The council becomes {size}, of whom {threshold} must sign.{}",
                String::from_iter(members)
            )
        }
        Change::Auditor { key } => {
            format!("The auditor's key, which reads every account, becomes {key}.")
        }
        Change::Agent { key } => format!("The settlement agent's key becomes {key}."),
        Change::Currency { code } => {
            let decimals = decimals(Some(code), network.exponent());
            format!("The currency is {}, for good. {decimals}", code.escape_default())
        }
        Change::Rules(bounds) => {
            format!("The rules change.{}", figures(Bounds::of(network.rules()), *bounds))
        }
        Change::Timing(pacing) => {
            format!("The timing changes.{}", figures(Pacing::of(network.timing()), *pacing))
        }
        Change::Address { seat, address, site } => {
            format!(
                "Replica {seat} moves to {address}, in site {}.",
                site.escape_default(),
                address = address.escape_default()
            )
        }
        Change::Nominate { seat, key, address, site } => format!(
            "A replica at {}, in site {}, is nominated for seat {seat}. It reads all of shard {}, and has no vote.\n      key {key}",
            address.escape_default(),
            site.escape_default(),
            seat.shard
        ),
        Change::Seat { seat, key } => {
            format!("Seat {seat} goes to its learner, and its old key is retired.\n      key {key}")
        }
        Change::Halt { shard } => format!(
            "Shard {shard} is halted: no shard takes what it sends, until it is resumed. Sign only if its operators say that it is lost."
        ),
        Change::Resume(resume) => {
            let Resume { shard, height, block, keys, .. } = &**resume;
            let seats = shard
                .replicas()
                .zip(keys)
                .map(|(seat, key)| format!("\n      {seat}:{height}:{key}"));
            format!(
                "Shard {shard} goes on from block {height}, and whatever it certified later is undone. Sign only if the auditor has rebuilt it to that block, and its operators name these keys.\n      block {block}{}",
                String::from_iter(seats)
            )
        }
        Change::Format { format } => format!(
            "Every shard switches to format {format}, for good. A replica that cannot run it stops."
        ),
        Change::Admit { shard, key, recovery, limits } => {
            let number = numbers.next().expect("it has no end");
            let halted = if network.is_halted(*shard) { " which is halted," } else { "" };
            format!(
                "Cooperative {number} joins, on shard {shard},{halted} with {}.{}",
                most(limits),
                both(*key, *recovery)
            )
        }
        Change::AddShard(added) => {
            let shard = shards.next().expect("it has no end");
            let seats = shard.replicas().zip(&added.replicas).map(|(seat, it)| {
                let (address, site) = (it.address.escape_default(), it.site.escape_default());
                format!("\n      {seat} at {address}, in site {site}, key {}", it.key)
            });
            format!(
                "Shard {shard} is added{}. It has no cooperative yet. Every program and verifier must be of a release that knows this change.{}",
                match added.planned_ms {
                    0 => String::new(),
                    planned_ms => format!(", as planned at {}", date(planned_ms)),
                },
                String::from_iter(seats)
            )
        }
        Change::Suspend { cooperative } => {
            format!(
                "Cooperative {cooperative} is suspended: its accounts can neither pay, be paid nor change."
            )
        }
        Change::Reinstate { cooperative } => {
            format!("Cooperative {cooperative} is no longer suspended.")
        }
        Change::Keys { cooperative, key, recovery } => format!(
            "Cooperative {cooperative} gets new keys, which can spend all its money. Its old ones stop working.{}",
            both(*key, *recovery)
        ),
        Change::Limits { cooperative, limits } => {
            format!("Cooperative {cooperative} may have {}.", most(limits))
        }
        Change::KeyLimit { cooperative, table, keys } => {
            format!(
                "Cooperative {cooperative} may have at most {keys} once-keys of {table}. Python clients, verifiers and supervisors from before format 3 cannot read this change, so all must be upgraded first."
            )
        }
        Change::Cap { cooperative, cap, amount } => match Cap::stated(*amount) {
            Some(amount) => format!(
                "The {cap} of cooperative {cooperative} becomes {}.",
                network.exponent().show(amount)
            ),
            None => format!("The council lifts the {cap} of cooperative {cooperative}."),
        },
        Change::Names { cooperative, key: Some(key) } => format!(
            "Cooperative {cooperative} sends and gets the names of payers and payees. Whoever has the secret of this key can read those that it gets:\n    {key}"
        ),
        Change::Names { cooperative, key: None } => {
            format!("Cooperative {cooperative} sends and gets no more names of payers and payees.")
        }
        Change::Copy { cooperative, to } => {
            format!(
                "Cooperative {cooperative} is copied to shard {to}, unless it lives there. Any earlier copy of it is dropped."
            )
        }
        Change::Move { cooperative } => {
            format!(
                "Cooperative {cooperative} moves to the shard that has its copy. Its transfers wait for about a second."
            )
        }
    };
    changes.iter().map(line).map(|line| format!("  - {line}\n")).collect()
}

/// A line for each figure of a table, with the one that it replaces.
fn figures<T: serde::Serialize>(before: T, after: T) -> String {
    let [before, after] = [before, after].map(|it| json!(it));
    let line = |(name, figure): (&String, &Value)| match &before[name] {
        was if was == figure => format!("\n      {name} stays {figure}"),
        was => format!("\n      {name} goes from {was} to {figure}"),
    };
    after.as_object().into_iter().flatten().map(line).collect()
}

fn to_json(amendment: &Amendment) -> Value {
    let Amendment { number, round, changes, .. } = amendment;
    json!({ "number": number, "round": round, "digest": amendment.digest(), "changes": changes })
}

/// What a sound proposal does, and who has signed it.
pub fn of_proposal(word: &str, proposal: &Proposal, network: &Network) -> Result<Answer> {
    let (word, lack) = (keyword(Verdict::Success, word), proposal.check(network)?);
    let answer = match &proposal.proposed {
        Proposed::Amendment(Signed { motion: it @ Amendment { number, round, .. }, .. }) => {
            let text =
                format!("{word}  amendment {number}, round {round}, of network {}.", network.id());
            Answer::new(Verdict::Success, text, to_json(it))
                .paragraph(of_changes(&it.changes, network))
        }
        Proposed::Fence(Signed {
            motion: Fence { network_id, number, round, without }, ..
        }) => {
            let text = format!(
                "{word}  to give up round {round} of amendment {number} of network {network_id}."
            );
            let json = json!({ "number": number, "gives_up_round": round, "without": without, "digest": proposal.digest() });
            let line = |shard| {
                format!(
                    "  - Shard {shard} is left out, so whoever signs this signs no amendment in that round.\n"
                )
            };
            Answer::new(Verdict::Success, text, json)
                .paragraph(String::from_iter(without.iter().map(line)))
        }
    };
    let places = Vec::from_iter(proposal.signatures().iter().map(|it| it.signer));
    let name = |&place: &u16| match network.bylaws().council {
        Some(_) => format!("member {place}"),
        None => format!("replica {}", network.manifest().replicas[usize::from(place)].id),
    };
    let signers = places.iter().map(name).reduce(|all, next| format!("{all}, {next}"));
    let state = lack.map_or("it can be submitted".to_owned(), |lack| lack.to_string());
    Ok(answer.field("signers", places).field("complete", lack.is_none()).paragraph(format!(
        "Its digest is {}.\nIt is signed by {}, so {state}.",
        proposal.digest(),
        signers.as_deref().unwrap_or("nobody"),
    )))
}

/// The amendment that began this network's epoch, with the network before it.
fn beginning(network: &Network) -> Option<(&Amendment, &Network)> {
    Some((&network.amendment()?.motion, network.epochs().nth(1)?))
}

fn of_epoch(network: &Network) -> String {
    match (network.amendment_flaw(), beginning(network)) {
        (Some(flaw), _) => format!("  - It changed nothing, because {flaw}.\n"),
        (None, began) => {
            began.map(|(it, before)| of_changes(&it.changes, before)).unwrap_or_default()
        }
    }
}

/// What began this network's epoch. The latest is `epoch`.
pub fn of_enacted(verdict: Verdict, word: &str, network: &Network, epoch: u32) -> Answer {
    let (amendment, before) = beginning(network).expect("it has been amended");
    let mut text = format!("{}  The network is in epoch {epoch}.", keyword(verdict, word));
    if amendment.number < epoch {
        text += &format!(
            " What follows was amendment {}, and a later one may have changed it.",
            amendment.number
        );
    }
    let answer = Answer::new(verdict, text, to_json(amendment)).field("epoch", epoch);
    let mut admitted = before.manifest().cooperatives.len()..network.manifest().cooperatives.len();
    let answer =
        admitted.next().into_iter().fold(answer, |it, first| it.field("cooperative", first));
    let added = network.shards().nth(before.shards().len());
    let answer = added.into_iter().fold(answer, |it, first| it.field("shard", first.0));
    answer.paragraph(of_epoch(network))
}

/// The council, and every amendment so far.
pub fn of_network(network: &Network) -> Answer {
    let (bylaws, mut epochs) = (network.bylaws(), Vec::from_iter(network.epochs()));
    epochs.pop();
    epochs.reverse();
    let council = match &bylaws.council {
        Some(it) => format!(
            "Its council has {}, of whom {} must sign.",
            count(it.keys.len(), "member"),
            it.threshold
        ),
        None => "It has no council, until five replicas of every shard name one.".to_owned(),
    };
    let amendments = epochs.iter().filter_map(|it| {
        let mut json = to_json(beginning(it)?.0);
        json["flaw"] = it.amendment_flaw().into();
        Some(json)
    });
    let suspended = bylaws.memberships.iter().enumerate().filter(|(_, it)| it.is_suspended);
    let json = json!({
        "network": network.id(), "epoch": network.epoch(), "council": bylaws.council,
        "agent": bylaws.agent, "currency": bylaws.currency, "exponent": network.exponent(),
        "amendments": Value::from_iter(amendments),
        "suspended": Value::from_iter(suspended.map(|(number, _)| number)),
    });
    let decimals = decimals(bylaws.currency.as_deref(), network.exponent());
    let text = format!("The network is in epoch {}. {council}\n{decimals}", network.epoch());
    epochs.iter().fold(Answer::new(Verdict::Success, text, json), |answer, it| {
        answer.paragraph(format!("Amendment {}:\n{}", it.epoch(), of_epoch(it)))
    })
}
