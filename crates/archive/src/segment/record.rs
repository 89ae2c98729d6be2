//! One decision, as one cooperative's part has it.
//!
//! ```text
//! record   = position outcome shards id (0 request | 1 mention) count movement*
//! request  = version expiry action once? count signature*      in its submitter's part
//! mention  = submitter digest reference flags payer? payee? (end_to_end purpose)?      in any other
//! ```
//!
//! In a block of format 1 a mention ends at its reference.
//! A request's digest is worked out again from its body, so only a mention spells it out.

use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Decision, Digest, EntryLink, ExtractLine, Few, Leg,
    MAX_REFERENCE_BYTES, Memo, Movement, NamedPurpose, Network, Particulars, Parties, Request,
    RequestKey, Side, SignedRequest, Transfer, end_to_end,
};

use super::{
    Flaw,
    compact::{Reader, Writer},
};

/// How many records are read together, which is quicker for hashing their requests.
const AT_ONCE: usize = 64;

/// A decision, with all that one cooperative has to do with it.
pub struct Record {
    /// The decision's place in its block.
    pub position: u32,
    pub decision: Decision,
    /// Its request, if the cooperative submitted it.
    pub signed: Option<SignedRequest>,
    /// What it was for, if it made entries.
    pub memo: Memo,
    /// The cooperative's entries.
    pub movements: Few<Movement>,
}

/// What a record says besides its decision and movements.
pub enum Body<'a> {
    Request(&'a SignedRequest),
    Mention(&'a Memo),
}

impl Record {
    /// Reads the next few of the records that one block gave a cooperative.
    pub fn read_some(
        network: &Network,
        format: u32,
        cooperative: CooperativeId,
        reader: &mut Reader<'_>,
    ) -> Result<Vec<Self>, Flaw> {
        let mut records = Vec::with_capacity(AT_ONCE);
        while !reader.is_done() && records.len() < AT_ONCE {
            records.push(Self::read(format, cooperative, reader)?);
        }
        let bodies = records.iter().filter_map(|record| Some(&record.signed.as_ref()?.request));
        let digests = Request::digests(network, bodies);
        let own = records.iter_mut().filter(|record| record.signed.is_some());
        own.zip(digests).for_each(|(record, digest)| record.decision.request = digest);
        Ok(records)
    }

    pub fn lines(&self, format: u32) -> impl Iterator<Item = ExtractLine> {
        let line =
            move |&movement| ExtractLine::new(format, &self.decision, self.memo.clone(), movement);
        self.movements.iter().map(line)
    }

    pub fn write(
        out: &mut Writer,
        format: u32,
        position: u32,
        decision: &Decision,
        body: Body<'_>,
        movements: &[(u32, Movement)],
    ) {
        out.number(position);
        out.value(&decision.outcome);
        out.number(decision.shards);
        out.value(&decision.key.id);
        out.value(&matches!(body, Body::Mention(_)));
        match body {
            Body::Request(signed) => write_request(out, signed),
            Body::Mention(memo) => {
                out.number(decision.key.submitter.0);
                out.value(&decision.request);
                out.bytes(memo.reference.as_bytes());
                if format > 1 {
                    write_sequel(out, memo, movements);
                }
            }
        }
        out.count(movements.len());
        movements.iter().for_each(|(_, movement)| write_movement(out, movement));
    }

    fn read(format: u32, cooperative: CooperativeId, from: &mut Reader<'_>) -> Result<Self, Flaw> {
        let (position, outcome, shards) = (from.number()?, from.value()?, from.number()?);
        let mut key = RequestKey { submitter: cooperative, id: from.value()? };
        let (signed, request, (memo, parties)) = if from.value()? {
            key.submitter = CooperativeId(from.number()?);
            let (request, reference) = (from.value()?, from.text(MAX_REFERENCE_BYTES)?);
            match format {
                1 => (None, request, (Memo::of_reference(reference), Parties::default())),
                _ => (None, request, read_sequel(reference, from)?),
            }
        } else {
            let signed = read_request(key, from)?;
            let transfer = signed.request.transfer();
            let memo = transfer.map(Memo::of).unwrap_or_default();
            let parties = transfer.filter(|_| format > 1).map(Parties::of).unwrap_or_default();
            (Some(signed), Digest::ZERO, (memo, parties))
        };
        let movements: Few<_> = from.list(|from| read_movement(&parties, from))?;
        let memo = if movements.is_empty() { Memo::default() } else { memo };
        let decision = Decision { key, request, outcome, shards };
        Ok(Self { position, decision, signed, memo, movements })
    }
}

/// Writes what follows a mention's reference. It names only the parties that these entries show.
fn write_sequel(out: &mut Writer, memo: &Memo, movements: &[(u32, Movement)]) {
    let other = |side| movements.iter().find(|(_, it)| it.side == side)?.1.other;
    let (payer, payee, has_more) =
        (other(Side::Credit), other(Side::Debit), !memo.has_only_reference());
    out.number(
        u8::from(payer.is_some()) | u8::from(payee.is_some()) << 1 | u8::from(has_more) << 2,
    );
    payer.into_iter().chain(payee).for_each(|account| write_account(out, account));
    if has_more {
        write_purpose(out, &memo.end_to_end, NamedPurpose(memo.purpose, memo.names.clone()));
    }
}

fn read_sequel(reference: String, from: &mut Reader<'_>) -> Result<(Memo, Parties), Flaw> {
    let flags: u8 = from.number()?;
    let mut party = |bit: u8| (flags & bit != 0).then(|| read_account(from)).transpose();
    let parties = Parties { payer: party(1)?, payee: party(2)? };
    let (end_to_end, NamedPurpose(purpose, names)) =
        if flags & 4 == 0 { Default::default() } else { read_purpose(from)? };
    let memo = Memo::new(Particulars { reference, end_to_end, purpose, names });
    Ok((memo.map_err(|_| Flaw::Malformed)?, parties))
}

/// Writes what only a request of version 2 or later has.
fn write_purpose(out: &mut Writer, end_to_end: &str, purpose: NamedPurpose) {
    out.bytes(end_to_end.as_bytes());
    out.value(&purpose);
}

fn read_purpose(from: &mut Reader<'_>) -> Result<(String, NamedPurpose), Flaw> {
    Ok((from.text(end_to_end::MAX_CHARS * char::MAX.len_utf8())?, from.value()?))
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
            names,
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
            if request.version() > 1 {
                write_purpose(out, end_to_end, NamedPurpose(*purpose, names.clone()));
            }
        }
        Action::Account(account, change) => {
            write_account(out, *account);
            out.value(change);
        }
    }
    request.once.iter().for_each(|once| out.value(once));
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
        let (debits, credits, reference) =
            (from.list(leg)?, from.list(leg)?, from.text(MAX_REFERENCE_BYTES)?);
        let full_vote = from.value()?;
        let (end_to_end, NamedPurpose(purpose, names)) =
            if version > 1 { read_purpose(from)? } else { Default::default() };
        Action::Transfer(Transfer {
            debits,
            credits,
            reference,
            full_vote,
            end_to_end,
            purpose,
            names,
        })
    } else {
        Action::Account(read_account(from)?, from.value()?)
    };
    let once = (version == 3).then(|| from.value()).transpose()?;
    let request = Request { key, expires_ms, action, once };
    if request.version() != version {
        return Err(Flaw::Malformed);
    }
    Ok(SignedRequest::new(request, from.list(Reader::value)?))
}

fn write_account(out: &mut Writer, account: AccountId) {
    out.number(account.cooperative.0);
    out.number(account.member);
}

fn read_account(from: &mut Reader<'_>) -> Result<AccountId, Flaw> {
    Ok(AccountId::new(from.number()?, from.number()?))
}

fn write_movement(out: &mut Writer, movement: &Movement) {
    let &Movement { leg, side, member, amount, balance, previous, .. } = movement;
    out.number(u32::from(leg) << 1 | u32::from(side == Side::Credit));
    out.number(member);
    out.number(amount.0);
    out.number(balance.0);
    out.number(previous.number());
}

fn read_movement(parties: &Parties, from: &mut Reader<'_>) -> Result<Movement, Flaw> {
    let leg_and_side: u16 = from.number()?;
    let side = if leg_and_side & 1 == 1 { Side::Credit } else { Side::Debit };
    Ok(Movement {
        leg: leg_and_side >> 1,
        side,
        other: parties.other(side),
        member: from.number()?,
        amount: Amount(from.number()?),
        balance: Amount(from.number()?),
        previous: EntryLink::to(from.number()?).ok_or(Flaw::Malformed)?,
    })
}
