//! What a transfer gives each of its entries, besides their own legs.

use std::{io, ops::Deref, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::{
    AccountId, Leg, MAX_REFERENCE_BYTES, NamedPurpose, Purpose, SealedNames, Side, Transfer,
    end_to_end,
};

/// What a transfer is for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Particulars {
    /// [`Transfer::reference`].
    pub reference: String,
    /// [`Transfer::end_to_end`].
    pub end_to_end: String,
    /// [`Transfer::purpose`].
    pub purpose: Purpose,
    /// [`Transfer::names`].
    pub names: Option<SealedNames>,
}

/// [`Particulars`] that many messages and entries share. It is never longer than a request may have them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memo(Option<Arc<Particulars>>);

impl Memo {
    /// Fails if a text is too long.
    pub fn new(particulars: Particulars) -> io::Result<Self> {
        let fits = particulars.reference.len() <= MAX_REFERENCE_BYTES
            && end_to_end::fits(&particulars.end_to_end);
        fits.then(|| Self::unchecked(particulars))
            .ok_or_else(|| io::Error::other("a transfer's text is too long"))
    }

    /// That of a well-formed transfer.
    pub fn of(Transfer { reference, end_to_end, purpose, names, .. }: &Transfer) -> Self {
        let (reference, end_to_end) = (reference.clone(), end_to_end.clone());
        Self::unchecked(Particulars {
            reference,
            end_to_end,
            purpose: *purpose,
            names: names.clone(),
        })
    }

    /// That of a well-formed payment which has only a reference.
    pub fn of_reference(reference: String) -> Self {
        Self::unchecked(Particulars { reference, ..Particulars::default() })
    }

    /// Whether it is of a payment without any text.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// What it adds to the weight of a message, in legs.
    pub fn weight(&self) -> u32 {
        SealedNames::weight_of(&self.names)
    }

    fn unchecked(particulars: Particulars) -> Self {
        let is_empty = particulars.reference.is_empty() && particulars.has_only_reference();
        Self((!is_empty).then(|| Arc::new(particulars)))
    }
}

impl Particulars {
    /// Whether a request of version 1 could have them.
    pub fn has_only_reference(&self) -> bool {
        self.end_to_end.is_empty() && self.purpose == Purpose::Payment && self.names.is_none()
    }
}

impl Deref for Memo {
    type Target = Particulars;

    fn deref(&self) -> &Particulars {
        static EMPTY: Particulars = Particulars {
            reference: String::new(),
            end_to_end: String::new(),
            purpose: Purpose::Payment,
            names: None,
        };
        self.0.as_deref().unwrap_or(&EMPTY)
    }
}

impl BorshSerialize for Memo {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Particulars { reference, end_to_end, purpose, names } = &**self;
        (reference, end_to_end, NamedPurpose(*purpose, names.clone())).serialize(writer)
    }
}

impl BorshDeserializeBounded for Memo {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (reference, end_to_end, NamedPurpose(purpose, names)) =
            BorshDeserializeBounded::deserialize_bounded_alloc(reader, budget)?;
        let memo = Self::new(Particulars { reference, end_to_end, purpose, names })?;
        budget.charge_array::<([usize; 2], Particulars)>(usize::from(!memo.is_empty()))?;
        Ok(memo)
    }
}

/// A transfer's payer and its payee, each if there is only one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Parties {
    /// The account that is debited.
    pub payer: Option<AccountId>,
    /// The account that is credited.
    pub payee: Option<AccountId>,
}

impl Parties {
    /// Those of a transfer.
    pub fn of(transfer: &Transfer) -> Self {
        let only = |legs: &[Leg]| if let [leg] = legs { Some(leg.account) } else { None };
        Self { payer: only(&transfer.debits), payee: only(&transfer.credits) }
    }

    /// As much as a shard needs that is only credited.
    pub fn paid_by(payer: Option<AccountId>) -> Self {
        Self { payer, payee: None }
    }

    /// A credit's payer, or a debit's payee.
    pub fn other(&self, side: Side) -> Option<AccountId> {
        match side {
            Side::Debit => self.payee,
            Side::Credit => self.payer,
        }
    }
}
