//! One decision, as one cooperative's part has it.
//!
//! ```text
//! record   = position outcome shards id (0 request | 1 mention) count movement*
//! request  = version expiry action count signature*      in its submitter's part
//! mention  = submitter digest reference                  in any other
//! ```
//!
//! A request's digest is worked out again from its body, so only a mention spells it out.

use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Decision, Digest, EntryLink, Few, Leg, Line,
    Movement, Network, Request, RequestKey, Side, SignedRequest, Transfer,
};

use super::{
    Flaw,
    compact::{Reader, Writer},
};

/// How many records are read together, which is quicker for hashing their requests.
const AT_ONCE: usize = 128;

/// A decision, with all that one cooperative has to do with it.
pub struct Record {
    /// The decision's place in its block.
    pub position: u32,
    pub decision: Decision,
    /// Its request, if the cooperative submitted it.
    pub signed: Option<SignedRequest>,
    /// What it was for, if it made entries.
    pub reference: String,
    /// The cooperative's entries.
    pub movements: Few<Movement>,
}

/// What a record says besides its decision and movements.
pub enum Body<'a> {
    Request(&'a SignedRequest),
    Mention { reference: &'a str },
}

impl Record {
    /// Reads the next few of the records that one block gave a cooperative.
    pub fn read_some(
        network: &Network,
        cooperative: CooperativeId,
        reader: &mut Reader<'_>,
    ) -> Result<Vec<Self>, Flaw> {
        let mut records = Vec::new();
        while !reader.is_done() && records.len() < AT_ONCE {
            records.push(Self::read(cooperative, reader)?);
        }
        let bodies = records.iter().filter_map(|record| Some(&record.signed.as_ref()?.request));
        let digests = Request::digests(network, bodies);
        let own = records.iter_mut().filter(|record| record.signed.is_some());
        own.zip(digests).for_each(|(record, digest)| record.decision.request = digest);
        Ok(records)
    }

    pub fn lines(&self) -> impl Iterator<Item = Line> {
        let Decision { key, request, .. } = self.decision;
        let line =
            move |&movement| Line { key, request, reference: self.reference.clone(), movement };
        self.movements.iter().map(line)
    }

    pub fn write(
        out: &mut Writer,
        position: u32,
        decision: &Decision,
        body: Body<'_>,
        movements: &[(u32, Movement)],
    ) {
        out.number(position);
        out.value(&decision.outcome);
        out.number(decision.shards);
        out.value(&decision.key.id);
        out.value(&matches!(body, Body::Mention { .. }));
        match body {
            Body::Request(signed) => write_request(out, signed),
            Body::Mention { reference } => {
                out.number(decision.key.submitter.0);
                out.value(&decision.request);
                out.bytes(reference.as_bytes());
            }
        }
        out.count(movements.len());
        movements.iter().for_each(|(_, movement)| write_movement(out, movement));
    }

    fn read(cooperative: CooperativeId, from: &mut Reader<'_>) -> Result<Self, Flaw> {
        let (position, outcome, shards) = (from.number()?, from.value()?, from.number()?);
        let mut key = RequestKey { submitter: cooperative, id: from.value()? };
        let (signed, request, reference) = if from.value()? {
            key.submitter = CooperativeId(from.number()?);
            (None, from.value()?, from.reference()?)
        } else {
            let signed = read_request(key, from)?;
            let reference = signed.request.transfer().map(|transfer| transfer.reference.clone());
            (Some(signed), Digest::ZERO, reference.unwrap_or_default())
        };
        let movements: Few<_> = from.list(read_movement)?;
        let reference = if movements.is_empty() { String::new() } else { reference };
        let decision = Decision { key, request, outcome, shards };
        Ok(Self { position, decision, signed, reference, movements })
    }
}

fn write_request(out: &mut Writer, SignedRequest { request, signatures, .. }: &SignedRequest) {
    out.number(request.version());
    out.number(request.expires_ms.wrapping_sub(request.key.id.time_ms()));
    out.value(&request.transfer().is_some());
    match &request.action {
        Action::Transfer(Transfer {
            debits,
            credits,
            reference,
            full_vote,
            end_to_end,
            purpose,
        }) => {
            for legs in [debits, credits] {
                out.count(legs.len());
                for Leg { account, amount } in legs {
                    write_account(out, *account);
                    out.number(amount.0);
                }
            }
            out.bytes(reference.as_bytes());
            out.value(full_vote);
            if request.version() == 2 {
                out.value(&(end_to_end, purpose));
            }
        }
        Action::Account(account, change) => {
            write_account(out, *account);
            out.value(change);
        }
    }
    out.count(signatures.len());
    signatures.iter().for_each(|signature| out.value(signature));
}

fn read_request(key: RequestKey, from: &mut Reader<'_>) -> Result<SignedRequest, Flaw> {
    let (version, expires_ms) =
        (from.number::<u8>()?, key.id.time_ms().wrapping_add(from.number()?));
    let leg = |from: &mut Reader<'_>| {
        Ok(Leg { account: read_account(from)?, amount: Amount(from.number()?) })
    };
    let action = if from.value()? {
        let (debits, credits, reference) = (from.list(leg)?, from.list(leg)?, from.reference()?);
        let full_vote = from.value()?;
        let (end_to_end, purpose) = if version == 2 { from.value()? } else { Default::default() };
        Action::Transfer(Transfer { debits, credits, reference, full_vote, end_to_end, purpose })
    } else {
        Action::Account(read_account(from)?, from.value()?)
    };
    let request = Request { key, expires_ms, action };
    if request.version() != version {
        return Err(Flaw::Malformed);
    }
    Ok(SignedRequest { request, signatures: from.list(Reader::value)?, tags: None })
}

fn write_account(out: &mut Writer, account: AccountId) {
    out.number(account.cooperative.0);
    out.number(account.member);
}

fn read_account(from: &mut Reader<'_>) -> Result<AccountId, Flaw> {
    Ok(AccountId::new(from.number()?, from.number()?))
}

fn write_movement(out: &mut Writer, movement: &Movement) {
    let &Movement { leg, side, member, amount, balance, previous } = movement;
    out.number(u32::from(leg) << 1 | u32::from(side == Side::Credit));
    out.number(member);
    out.number(amount.0);
    out.number(balance.0);
    out.number(previous.number());
}

fn read_movement(from: &mut Reader<'_>) -> Result<Movement, Flaw> {
    let leg_and_side: u16 = from.number()?;
    Ok(Movement {
        leg: leg_and_side >> 1,
        side: if leg_and_side & 1 == 1 { Side::Credit } else { Side::Debit },
        member: from.number()?,
        amount: Amount(from.number()?),
        balance: Amount(from.number()?),
        previous: EntryLink::to(from.number()?).ok_or(Flaw::Malformed)?,
    })
}
