//! An account's IBAN: `XT`, two check digits, the cooperative in 10 digits and the member in 20.
//!
//! ISO 3166 leaves `XT` to private use, so no real bank's IBAN can be taken for an account here.

use std::fmt;

use tallyport_protocol::AccountId;

const COUNTRY: &str = "XT";

/// The country's letters as numbers, and zeros for the check digits.
const COUNTRY_DIGITS: u128 = 33_29_00;

/// Shows an account as its IBAN.
pub struct Iban(pub AccountId);

impl Iban {
    /// The account whose IBAN this is, check digits and all.
    pub fn account(text: &str) -> Option<AccountId> {
        let account = AccountId::new(text.get(4..14)?.parse().ok()?, text.get(14..)?.parse().ok()?);
        (Self(account).to_string() == text).then_some(account)
    }
}

impl fmt::Display for Iban {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = u128::from(self.0.cooperative.0) * 10_u128.pow(20) + u128::from(self.0.member);
        let check = 98 - (digits * 1_000_000 + COUNTRY_DIGITS) % 97;
        write!(f, "{COUNTRY}{check:02}{digits:030}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_iban_names_its_account_and_with_any_digit_wrong_it_names_none() {
        for account in [(0, 0), (1, 7), (u32::MAX, u64::MAX)].map(|(a, b)| AccountId::new(a, b)) {
            let iban = Iban(account).to_string();
            for (at, digit) in (0..34).flat_map(|at| (0..10).map(move |digit| (at, digit))) {
                let typed = format!("{}{digit}{}", &iban[..at], &iban[at + 1..]);
                assert_eq!(Iban::account(&typed), (typed == iban).then_some(account));
            }
        }
    }
}
