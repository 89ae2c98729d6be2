//! A gateway's answer is only its word. Its receipt must prove that very answer, of that very transfer.

use std::{collections::BTreeMap, num::NonZero, process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::StatusCode;
use serde::Deserialize;
use tallyport_protocol::{Network, Receipt};
use tokio::{io::AsyncWriteExt, process::Command, task::spawn_blocking};
use uuid::Uuid;

use super::{
    answers::{Answer, Ending},
    door::{Call, Directory, Door, describe},
};
use crate::{
    check::{Kind, Verdict},
    history::{Outcome, Reason, Record},
    run::build::{MANIFEST, Subject},
    trace::{Leg, Op, Transfer},
    translate,
};

/// How long a gateway has to come up with a receipt, or an outcome that it once gave.
const PATIENCE: Duration = Duration::from_secs(30);

/// How many receipts are fetched and verified at once.
const AT_ONCE: usize = 8;

/// How many receipts are verified.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Sampling {
    /// Afterwards, fetch and verify about this many of the gateways' receipts
    #[arg(long = "receipts", value_name = "N", default_value = "2000", requires = "gateways")]
    count: NonZero<usize>,
}

impl Sampling {
    /// Among so many operations, the sample has one in every how many.
    pub(in crate::run) fn stride(self, operations: usize) -> Op {
        operations.div_ceil(self.count.get()).max(1) as Op
    }
}

/// What a gateway said of a transfer.
#[derive(Clone)]
pub struct Claim {
    pub op: Op,
    pub id: Uuid,
    pub transfer: Transfer,
    pub ending: Ending,
}

impl Claim {
    /// Checks that a gateway which is asked for the transfer by its id says the same.
    pub async fn look_up(&self, door: &Door) -> Result<()> {
        let call = Call::get(format!("/v1/transfers/{}?wait={}", self.id, PATIENCE.as_secs()));
        let reply = door.insist(&call, 2 * PATIENCE).await?;
        let answer = Answer::of(&reply, &self.transfer);
        let is_same = matches!(answer, Some(Answer::Decided(id, ending))
            if (id, &ending) == (self.id, &self.ending));
        ensure!(is_same, "{} was {:?}, and is now {}", self.id, self.ending, describe(&reply));
        Ok(())
    }
}

/// What a receipt proves, as `tallyport verify --json` prints it.
#[derive(Debug, Deserialize)]
struct Proved {
    id: Uuid,
    debits: Box<[Leg]>,
    credits: Box<[Leg]>,
    outcome: Outcome,
    reason: Option<Reason>,
    leg: Option<u16>,
    heights: BTreeMap<u16, u64>,
}

/// Verifies the receipts of one network.
pub struct Verifier<'a>(pub &'a Subject);

impl Verifier<'_> {
    /// Verifies each claim at its cooperative's gateway, and returns how many were proved.
    pub async fn check_all(
        &self,
        directory: &Directory,
        claims: &[Claim],
        verdict: &mut Verdict,
    ) -> Result<usize> {
        let doors =
            directory.iter().map(|(&c, addresses)| Ok((Some(c), Door::new(&addresses[0])?)));
        let doors: BTreeMap<_, _> = doors.collect::<Result<_>>()?;
        let check =
            async |claim: &Claim| self.check(&doors[&claim.transfer.submitter()], claim).await;
        let mut results = stream::iter(claims).map(check).buffer_unordered(AT_ONCE);
        let mut proved = 0;
        while let Some(result) = results.next().await {
            match result {
                Ok(()) => proved += 1,
                Err(error) => verdict.add(Kind::WrongAnswer, format_args!("{error:#}")),
            }
        }
        Ok(proved)
    }

    /// Checks that a gateway has a receipt which proves a claim.
    pub async fn check(&self, door: &Door, claim: &Claim) -> Result<()> {
        let Claim { id, transfer, ending, .. } = claim;
        let reply = door.insist(&Call::get(format!("/v1/receipts/{id}")), PATIENCE).await?;
        ensure!(reply.status() == StatusCode::OK, "{id} has no receipt: {}", describe(&reply));
        let proved = self.verify(reply.into_body()).await;
        let proved = proved.with_context(|| format!("the receipt of {id} proves nothing"))?;
        let is_same = (proved.id, &proved.debits, &proved.credits)
            == (*id, &transfer.debits, &transfer.credits)
            && (proved.outcome, proved.reason) == (ending.outcome, ending.reason)
            && proved.heights == ending.heights
            && ending.leg.is_none_or(|leg| proved.leg == Some(leg));
        ensure!(is_same, "{id} was {ending:?}, and its receipt has {proved:?}");
        Ok(())
    }

    async fn verify(&self, file: Bytes) -> Result<Proved> {
        let Subject { build, path, own } = self.0;
        if let Some(network) = own.as_ref().map(|folder| folder.network().clone()) {
            return spawn_blocking(move || verify_here(&network, &file)).await?;
        }
        let mut command = Command::new(build.tallyport());
        command.args(["verify", "--json", "/dev/stdin", "--network"]).arg(path.join(MANIFEST));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it is piped").write_all(&file).await?;
        let printed = child.wait_with_output().await?.stdout;
        serde_json::from_slice(&printed)
            .with_context(|| String::from_utf8_lossy(&printed).into_owned())
    }
}

fn verify_here(network: &Network, file: &[u8]) -> Result<Proved> {
    let receipt = Receipt::from_file(file)?;
    let outcome = receipt.verify(network, &mut rand::rng())?;
    let headers = receipt.proofs.iter().map(|proof| proof.finality.header());
    let heights = headers.map(|header| (header.shard, header.height)).collect();
    let Record { outcome, reason, leg, heights, .. } =
        translate::with_outcome(Record::new(0, 0, 0, Outcome::Unknown), outcome, heights);
    let transfer = receipt.request.transfer().context("it is not of a transfer")?;
    let Transfer { debits, credits } = translate::transfer(transfer);
    let (id, heights) =
        (receipt.request.key.id.to_string().parse()?, heights.into_iter().collect());
    Ok(Proved { id, debits, credits, outcome, reason, leg, heights })
}
