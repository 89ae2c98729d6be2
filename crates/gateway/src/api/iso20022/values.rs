//! Texts, amounts, times and accounts, as ISO 20022 writes them.
//!
//! Reading a value takes it out of the tree. So what is [left](Element::finish) is exactly what nobody has
//! honoured, and no element can be ignored by oversight.

use jiff::{Timestamp, civil::DateTime};
use tallyport_protocol::{AccountId, Amount, RequestId};

use super::{
    iban::Iban,
    reasons::*,
    xml::{Element, branch, leaf},
};

/// The longest id, in characters.
pub const ID: usize = 35;

/// The longest name or remittance text.
pub const TEXT: usize = 140;

/// The longest `AddtlInf`.
pub const NOTE: usize = 105;

/// The end-to-end id of a payment that has none.
pub const NOT_PROVIDED: &str = "NOTPROVIDED";

pub type Read<T> = Result<T, Fault>;

impl Element {
    /// Fails if anything is left in it.
    pub fn finish(&self) -> Read<()> {
        let (mut path, mut last) = (self.name.clone(), self);
        while let Some(child) = last.children.first() {
            (path, last) = (format!("{path}/{}", child.name), child);
        }
        path.extend(last.attributes.first().map(|(name, _)| format!("/@{name}")));
        NOT_ADMITTED.unless(self.is_empty(), format_args!("{path} is not supported"))
    }

    /// What `read` finds at `path`, which must be there.
    pub fn need<T>(
        &mut self,
        path: &str,
        read: impl FnOnce(&mut Self, &str) -> Read<Option<T>>,
    ) -> Read<T> {
        read(self, path)?.ok_or_else(|| MISSING.because(format!("{path} is missing")))
    }

    pub fn text(&mut self, path: &str, longest: usize) -> Read<Option<String>> {
        let Some(mut element) = self.take(path) else { return Ok(None) };
        let text = std::mem::take(&mut element.text);
        element.finish()?;
        let fits = (1..=longest).contains(&text.chars().count());
        INVALID_CONTENT.unless(fits, format_args!("{path} has 1 to {longest} characters"))?;
        Ok(Some(text))
    }

    pub fn id(&mut self, path: &str) -> Read<Option<String>> {
        self.text(path, ID)
    }

    /// A value that is not text, and so may have spaces around it.
    pub fn parsed<T>(
        &mut self,
        path: &str,
        (code, expected): (Code, &str),
        parse: impl FnOnce(&str) -> Option<T>,
    ) -> Read<Option<T>> {
        let wrong = || code.because(format!("{path} must be {expected}"));
        self.text(path, TEXT)?.map(|text| parse(text.trim_ascii()).ok_or_else(wrong)).transpose()
    }

    /// A code that asks only for what is done anyway.
    pub fn one_of(&mut self, path: &str, codes: &[&str]) -> Read<Option<()>> {
        let expected = (INVALID_CONTENT, &*codes.join(" or "));
        self.parsed(path, expected, |text| codes.contains(&text).then_some(()))
    }

    /// A time with or without its zone, spelled so that it can be sent back.
    pub fn time(&mut self, path: &str) -> Read<Option<String>> {
        self.parsed(path, (INVALID_DATE, "a date and a time"), |text| {
            let zoned = text.parse::<Timestamp>().map(|it| it.to_string());
            let time = zoned.or_else(|_| text.parse::<DateTime>().map(|it| it.to_string()));
            // XML Schema spells the earliest years differently.
            time.ok().filter(|it| !it.starts_with(['-', '0']))
        })
    }

    pub fn uetr(&mut self, path: &str) -> Read<Option<String>> {
        self.parsed(path, (INVALID_CONTENT, "a UUID of version 4"), |text| {
            let id = text.parse::<RequestId>().ok()?;
            (id.0[6] >> 4 == 4 && id.0[8] >> 6 == 2).then(|| id.to_string())
        })
    }

    pub fn money(&mut self, path: &str, currency: &str) -> Read<Option<Amount>> {
        let Some(mut element) = self.take(path) else { return Ok(None) };
        let named = element.attributes.extract_if(.., |(name, _)| name == "Ccy").next();
        let is_ours = named.is_some_and(|(_, code)| code == currency);
        WRONG_CURRENCY.unless(is_ours, format_args!("{path} must be in {currency}"))?;
        let amount = decimal(&std::mem::take(&mut element.text))?;
        element.finish().map(|()| Some(amount))
    }

    /// The account at `path`. A wrong one has this code.
    pub fn account(&mut self, path: &str, code: Code) -> Read<AccountId> {
        let expected = (code, "an IBAN of this network, with the right check digits");
        if let Some(it) = self.parsed(&format!("{path}/Id/IBAN"), expected, Iban::account)? {
            return Ok(it);
        }
        self.parsed(&format!("{path}/Id/Othr/Id"), (code, "COOP:MEMBER"), |it| it.parse().ok())?
            .ok_or_else(|| code.because(format!("{path}/Id/IBAN is missing")))
    }
}

/// Any spelling that XML Schema has for a decimal. Nothing is rounded.
pub fn decimal(text: &str) -> Read<Amount> {
    let text = text.trim_ascii();
    let text = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = format!("{whole}{fraction}");
    let is_decimal = !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit());
    INVALID_AMOUNT.unless(is_decimal, "an amount is a decimal such as 12.50")?;
    let fraction = fraction.trim_end_matches('0');
    TOO_MANY_DECIMALS.unless(fraction.len() <= 2, "an amount is whole hundredths")?;
    let amount = format!("0{whole}.{fraction:0<2}").parse().ok().filter(|&it| it <= Amount::MAX);
    amount.ok_or_else(|| AMOUNT_TOO_LARGE.because(format!("an amount is at most {}", Amount::MAX)))
}

pub fn money(name: &str, amount: Amount, currency: &str) -> Option<Element> {
    let attributes = vec![("Ccy".to_owned(), currency.to_owned())];
    Some(Element { attributes, ..leaf(name, amount)? })
}

pub fn account(name: &str, account: Option<AccountId>) -> Option<Element> {
    branch(name, [leaf("Id/IBAN", Iban(account?))])
}

/// A UUID is one character too long for an id, so it loses its hyphens.
pub fn reference(name: &str, id: RequestId) -> Option<Element> {
    leaf(name, hex::encode(id.0))
}

pub fn new_id(name: &str) -> Option<Element> {
    reference(name, RequestId(rand::random()))
}

pub fn end_to_end(id: &str) -> &str {
    if id.is_empty() { NOT_PROVIDED } else { id }
}

/// The header of a message that the gateway makes now.
pub fn header() -> Option<Element> {
    branch("GrpHdr", [new_id("MsgId"), leaf("CreDtTm", format_args!("{:.3}", Timestamp::now()))])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decimal_is_exact_or_is_refused() {
        let read = |text| decimal(text).map(|it| it.0).map_err(|fault| fault.code);
        for text in ["12.5", "12.50000", "+012.50", " 12.5\n"] {
            assert_eq!(read(text), Ok(1250));
        }
        assert_eq!([".29", "3.", "100"].map(read), [Ok(29), Ok(300), Ok(10_000)]);
        assert_eq!(read("90071992547409.91"), Ok(Amount::MAX.0));
        assert_eq!(read("90071992547409.92"), Err(AMOUNT_TOO_LARGE));
        assert_eq!(read("184467440737095516.17"), Err(AMOUNT_TOO_LARGE));
        assert_eq!(read("12.501"), Err(TOO_MANY_DECIMALS));
        for text in ["", ".", "-1", "++1", "1e3", "1,5", "1.2.3", "1 000", "١"] {
            assert_eq!(read(text), Err(INVALID_AMOUNT), "{text}");
        }
    }
}
