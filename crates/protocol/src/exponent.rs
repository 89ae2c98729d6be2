//! How many decimals a network's amounts have, and the one way to show and to read an amount.
//!
//! The ledger counts minor units and never looks at this. An [`Amount`] has no text of its own, so
//! nothing can show or read one without asking the network for its [`Exponent`].

use std::{fmt, str::FromStr};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{Amount, Digest, Domain, ParseError};

const EXPONENT: Domain = Domain::new("tallyport exponent");

/// A unit of the currency is ten to this power of minor units. It is fixed when a network is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "u8")]
pub struct Exponent(u8);

/// That of a network which states none.
impl Default for Exponent {
    fn default() -> Self {
        Self(2)
    }
}

impl Exponent {
    /// The largest that ISO 4217 gives any currency.
    pub const MAX: u8 = 4;

    /// What ISO 4217 gives a currency, if it lists the code and gives it any. The list changes, so
    /// no rule of the ledger and no check of a manifest may depend on this.
    pub fn of_currency(code: &str) -> Option<Self> {
        let listed = iso_currency::Currency::from_code(code)?.exponent()?;
        u8::try_from(listed).ok()?.try_into().ok()
    }

    /// Whether a file leaves it out.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// The number of decimals.
    pub fn decimals(self) -> usize {
        self.0.into()
    }

    /// The number of minor units in one unit.
    pub fn scale(self) -> u64 {
        10_u64.pow(self.0.into())
    }

    /// Makes it part of a network's id or of a plan's digest. The default leaves those as they are.
    pub fn bind(self, digest: Digest) -> Digest {
        if self.is_default() { digest } else { EXPONENT.hash(&(digest, self)) }
    }

    /// An amount, or a sum of minor units that may be negative, as people see it.
    pub fn show(self, minor_units: impl Into<i128>) -> String {
        let minor_units = minor_units.into();
        let (sign, size) = (if minor_units < 0 { "-" } else { "" }, minor_units.unsigned_abs());
        let (scale, decimals) = (u128::from(self.scale()), self.decimals());
        match decimals {
            0 => format!("{sign}{size}"),
            _ => format!("{sign}{}.{:0decimals$}", size / scale, size % scale),
        }
    }

    /// The minor units of a number. Nothing is rounded, and a surplus zero is refused too, since
    /// whoever typed it expects another exponent, or means thousands.
    pub fn amount(self, number: Decimal) -> Result<Amount, AmountError> {
        let missing = self.0.checked_sub(number.decimals);
        let missing = missing.ok_or(AmountError::TooManyDecimals(number, self))?;
        let minor_units = number.digits.checked_mul(Self(missing).scale());
        minor_units.map(Amount).ok_or(AmountError::TooLarge(number))
    }

    /// The same for a number's text.
    pub fn parse(self, text: &str) -> Result<Amount, AmountError> {
        self.amount(text.parse()?)
    }
}

impl TryFrom<u8> for Exponent {
    type Error = &'static str;

    fn try_from(exponent: u8) -> Result<Self, Self::Error> {
        (exponent <= Self::MAX).then_some(Self(exponent)).ok_or("an exponent is 0 to 4")
    }
}

impl FromStr for Exponent {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().unwrap_or(u8::MAX).try_into()
    }
}

impl fmt::Display for Exponent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An amount as it was typed, such as `12.50`, before the network is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    /// The number without its point.
    digits: u64,
    decimals: u8,
}

impl FromStr for Decimal {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let read = || {
            let is_plain = text
                .split('.')
                .all(|part| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit()));
            let (whole, fraction) = is_plain.then(|| text.split_once('.').unwrap_or((text, "")))?;
            let digits = format!("{whole}{fraction}").parse().ok()?;
            Some(Self { digits, decimals: fraction.len().try_into().ok()? })
        };
        read().ok_or_else(|| ParseError::new(text, "an amount such as 12.50"))
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = usize::from(self.decimals);
        let digits = format!("{:0width$}", self.digits, width = decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - decimals);
        write!(f, "{whole}{}{fraction}", if decimals == 0 { "" } else { "." })
    }
}

/// Why a text is no amount of a network.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says what its variant means")]
pub enum AmountError {
    #[error(transparent)]
    Syntax(#[from] ParseError),
    #[error("`{}` is not an amount such as {}: this network's amounts have {} decimals", .0, .1.show(1250), .1)]
    TooManyDecimals(Decimal, Exponent),
    #[error("`{0}` is not an amount: it is more than a network can have")]
    TooLarge(Decimal),
}
