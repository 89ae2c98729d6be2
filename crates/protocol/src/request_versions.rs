//! A request has one encoding: that of the oldest version that can express it.
//!
//! Version 2 has member numbers of 64 bits, an end-to-end id, and a purpose or sealed names. A request that needs none of
//! them has the bytes that it had in format 1, and so the same digest, signatures and receipt.
//! Version 3 is version 2 followed by a [once-key](crate::Once).

use std::io;

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::{
    AccountId, Action, Amount, CooperativeId, Few, Leg, NamedPurpose, Purpose, Request, Transfer,
};

const TRANSFER: u8 = 0;
const ACCOUNT: u8 = 1;

impl Request {
    /// The oldest version that can express it.
    pub fn version(&self) -> u8 {
        match self.once {
            Some(_) => 3,
            None if self.action.is_wide() => 2,
            None => 1,
        }
    }
}

/// A part of a request that is *wide* in version 2 and narrow in version 1.
trait Part {
    /// Whether it needs version 2.
    fn is_wide(&self) -> bool;

    fn write(&self, is_wide: bool, out: &mut impl io::Write) -> io::Result<()>;
}

impl Part for AccountId {
    fn is_wide(&self) -> bool {
        self.member > u32::MAX.into()
    }

    fn write(&self, is_wide: bool, out: &mut impl io::Write) -> io::Result<()> {
        if is_wide {
            self.serialize(out)
        } else {
            (self.cooperative, self.member as u32).serialize(out)
        }
    }
}

impl Part for Transfer {
    fn is_wide(&self) -> bool {
        !self.end_to_end.is_empty()
            || self.purpose != Purpose::Payment
            || self.names.is_some()
            || self.legs().any(|leg| leg.account.is_wide())
    }

    fn write(&self, is_wide: bool, out: &mut impl io::Write) -> io::Result<()> {
        let Self { debits, credits, reference, full_vote, end_to_end, purpose, names } = self;
        for legs in [debits, credits] {
            (legs.len() as u32).serialize(out)?;
            for Leg { account, amount } in legs {
                account.write(is_wide, out)?;
                amount.serialize(out)?;
            }
        }
        (reference, full_vote).serialize(out)?;
        if is_wide {
            (end_to_end, NamedPurpose(*purpose, names.clone())).serialize(out)
        } else {
            Ok(())
        }
    }
}

impl Part for Action {
    fn is_wide(&self) -> bool {
        match self {
            Self::Transfer(transfer) => transfer.is_wide(),
            Self::Account(account, _) => account.is_wide(),
        }
    }

    fn write(&self, is_wide: bool, out: &mut impl io::Write) -> io::Result<()> {
        match self {
            Self::Transfer(transfer) => {
                TRANSFER.serialize(out)?;
                transfer.write(is_wide, out)
            }
            Self::Account(account, change) => {
                ACCOUNT.serialize(out)?;
                account.write(is_wide, out)?;
                change.serialize(out)
            }
        }
    }
}

impl BorshSerialize for Request {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let version = self.version();
        (version, self.key, self.expires_ms).serialize(out)?;
        self.action.write(version > 1, out)?;
        self.once.iter().try_for_each(|once| once.serialize(out))
    }
}

impl BorshDeserializeBounded for Request {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let version = u8::deserialize_bounded_alloc(reader, budget)?;
        if !matches!(version, 1..=3) {
            return Err(invalid(format!("request version {version} is not supported")));
        }
        let mut from = Reader { reader, budget, is_wide: version > 1 };
        let (key, expires_ms, action) = (from.value()?, from.value()?, from.action()?);
        let once = (version == 3).then(|| from.value()).transpose()?;
        let request = Self { key, expires_ms, action, once };
        if request.version() != version {
            return Err(invalid("a request that version 1 can express is in version 2".to_owned()));
        }
        Ok(request)
    }
}

struct Reader<'a, R> {
    reader: &'a mut R,
    budget: &'a mut Budget,
    is_wide: bool,
}

impl<R: io::Read> Reader<'_, R> {
    fn action(&mut self) -> io::Result<Action> {
        match self.value()? {
            TRANSFER => {
                let (debits, credits) = (self.legs()?, self.legs()?);
                let (reference, full_vote) = self.value()?;
                let (end_to_end, NamedPurpose(purpose, names)) =
                    if self.is_wide { self.value()? } else { Default::default() };
                let transfer =
                    Transfer { debits, credits, reference, full_vote, end_to_end, purpose, names };
                Ok(Action::Transfer(transfer))
            }
            ACCOUNT => Ok(Action::Account(self.account()?, self.value()?)),
            tag => Err(invalid(format!("there is no action {tag}"))),
        }
    }

    fn legs(&mut self) -> io::Result<Few<Leg>> {
        let mut legs = Few::default();
        for _ in 0..Few::<Leg>::read_count(self.reader, self.budget)? {
            legs.push(Leg { account: self.account()?, amount: self.value::<Amount>()? });
        }
        Ok(legs)
    }

    fn account(&mut self) -> io::Result<AccountId> {
        let cooperative = self.value::<CooperativeId>()?;
        let member = if self.is_wide { self.value()? } else { self.value::<u32>()?.into() };
        Ok(AccountId { cooperative, member })
    }

    fn value<T: BorshDeserializeBounded>(&mut self) -> io::Result<T> {
        T::deserialize_bounded_alloc(self.reader, self.budget)
    }
}

fn invalid(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// An account, a transfer or an action, as a digest has it that must stay what it was in format 1.
/// Opening balances and payrolls are known by such digests.
///
/// What version 1 cannot express follows eight bytes of `ff`.
#[derive(Debug)]
pub struct Lasting<'a, T>(pub &'a T);

impl<T: Part> BorshSerialize for Lasting<'_, T> {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let is_wide = self.0.is_wide();
        if is_wide {
            u64::MAX.serialize(out)?;
        }
        self.0.write(is_wide, out)
    }
}
