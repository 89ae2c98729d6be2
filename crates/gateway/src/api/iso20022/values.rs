//! Texts, amounts, times and accounts, as ISO 20022 writes them.
//!
//! Reading a value takes it out of the tree. So what is [left](Element::finish) is exactly what nobody has
//! honoured, and no element can be ignored by oversight.

use std::borrow::Cow;

use jiff::{
    Timestamp,
    civil::{Date, DateTime},
    fmt::temporal::Pieces,
    tz::Offset,
};
use tallyport_protocol::{AccountId, Amount, Exponent, RequestId, end_to_end};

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

/// What a network's amounts count.
#[derive(Clone, Copy)]
pub struct Currency<'a> {
    pub code: &'a str,
    pub exponent: Exponent,
}

impl Currency<'_> {
    /// The most that a message may have. A network can count more finely than ISO 4217 does, as in hundredths of a yen.
    fn decimals(self) -> Exponent {
        Exponent::of_currency(self.code).map_or(self.exponent, |it| it.min(self.exponent))
    }
}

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
            let (time, zone) = date_time(text)?;
            let time = match zone {
                Some(zone) => zone.to_timestamp(time).ok()?.to_string(),
                None => time.to_string(),
            };
            // XML Schema spells the earliest years differently.
            Some(time).filter(|it| !it.starts_with(['-', '0']))
        })
    }

    pub fn uetr(&mut self, path: &str) -> Read<Option<String>> {
        self.parsed(path, (INVALID_CONTENT, "a UUID of version 4"), |text| {
            let id = text.parse::<RequestId>().ok()?;
            (id.0[6] >> 4 == 4 && id.0[8] >> 6 == 2).then(|| id.to_string())
        })
    }

    /// The text of an amount in this currency.
    pub fn money_text(&mut self, path: &str, currency: Currency) -> Read<Option<String>> {
        let currency = currency.code;
        let Some(mut element) = self.take(path) else { return Ok(None) };
        let named = element.attributes.extract_if(.., |(name, _)| name == "Ccy").next();
        let is_ours = named.is_some_and(|(_, code)| code == currency);
        WRONG_CURRENCY.unless(is_ours, format_args!("{path} must be in {currency}"))?;
        let text = std::mem::take(&mut element.text);
        element.finish().map(|()| Some(text))
    }

    pub fn money(&mut self, path: &str, currency: Currency) -> Read<Option<Amount>> {
        self.money_text(path, currency)?.map(|text| decimal(&text, currency)).transpose()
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

/// XML Schema's date. Its zone does not change which day it names.
pub fn date(text: &str) -> Option<Date> {
    let (day, zone) = text.split_at_checked(10)?;
    Some(date_time(&format!("{day}T00:00:00{zone}"))?.0.date())
}

/// A time with its zone, by RFC 3339 as in any key, or by XML Schema.
pub fn instant(text: &str) -> Option<Timestamp> {
    let by_schema = || date_time(text).and_then(|(time, zone)| zone?.to_timestamp(time).ok());
    text.parse().ok().or_else(by_schema)
}

/// XML Schema's date and time, which may be 24:00:00 and have any number of decimals.
fn date_time(text: &str) -> Option<(DateTime, Option<Offset>)> {
    let (day, rest) = text.split_once('T')?;
    let (clock, zone) = rest.split_at(rest.find(['Z', '+', '-']).unwrap_or(rest.len()));
    let (clock, fraction) = clock.split_once('.').unwrap_or((clock, "0"));
    let has_shape = (day.len(), clock.len()) == (10, 8) && [0, 1, 6].contains(&zone.len());
    (has_shape && fraction.bytes().all(|it| it.is_ascii_digit())).then_some(())?;
    let (mut day, mut clock) = (day.parse::<Date>().ok()?, clock);
    if clock == "24:00:00" && fraction.bytes().all(|it| it == b'0') {
        (day, clock) = (day.tomorrow().ok()?, "00:00:00");
    }
    let plain = format!("{day}T{clock}.{fraction:.9}{zone}");
    let pieces = Pieces::parse(&plain).ok()?;
    Some((day.to_datetime(pieces.time()?), pieces.to_numeric_offset()))
}

/// The digits before and after the point, in any spelling that XML Schema has for a decimal with no minus.
fn digits(text: &str) -> Option<(&str, &str)> {
    let text = text.strip_prefix('+').unwrap_or(text);
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = format!("{whole}{fraction}");
    let is_decimal = !digits.is_empty() && digits.bytes().all(|it| it.is_ascii_digit());
    is_decimal.then(|| (whole.trim_start_matches('0'), fraction.trim_end_matches('0')))
}

/// Any decimal that ISO 20022 allows, times 10¹⁷, as a control sum counts it.
pub fn number(text: &str) -> Option<i128> {
    let text = text.trim_ascii();
    let (sign, text) = text.strip_prefix('-').map_or(("", text), |rest| ("-", rest));
    let (whole, fraction) = digits(text).filter(|it| it.0.len() <= 18 && it.1.len() <= 17)?;
    format!("{sign}{whole}{fraction:0<17}").parse().ok()
}

/// Nothing is rounded.
fn decimal(text: &str, currency: Currency) -> Read<Amount> {
    let (Currency { code, exponent }, most) = (currency, currency.decimals());
    let no_decimal =
        || INVALID_AMOUNT.because(format!("an amount is a decimal such as {}", most.show(1250)));
    let (whole, fraction) = digits(text.trim_ascii()).ok_or_else(no_decimal)?;
    TOO_MANY_DECIMALS.unless(
        fraction.len() <= most.decimals(),
        format_args!("an amount in {code} has {most} decimals here"),
    )?;
    let amount = exponent.parse(format!("0{whole}.{fraction}").trim_end_matches('.'));
    let too_large = || format!("an amount is at most {}", exponent.show(Amount::MAX));
    amount.ok().filter(|&it| it <= Amount::MAX).ok_or_else(|| AMOUNT_TOO_LARGE.because(too_large()))
}

pub fn money(name: &str, amount: Amount, currency: Currency) -> Option<Element> {
    let attributes = vec![("Ccy".to_owned(), currency.code.to_owned())];
    let (exponent, most) = (currency.exponent, currency.decimals());
    let step = exponent.scale() / most.scale();
    // Another route may have paid a part of a yen, and nothing is rounded.
    let text = if amount.0.is_multiple_of(step) {
        most.show(amount.0 / step)
    } else {
        exponent.show(amount)
    };
    Some(Element { attributes, ..leaf(name, text)? })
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

pub fn end_to_end(id: &str) -> Cow<'_, str> {
    if id.is_empty() { NOT_PROVIDED.into() } else { end_to_end::short(id) }
}

/// The header of a message that the gateway makes now.
pub fn header() -> Option<Element> {
    branch("GrpHdr", [new_id("MsgId"), created()])
}

pub fn created() -> Option<Element> {
    leaf("CreDtTm", format_args!("{:.3}", Timestamp::now()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_and_times_are_those_of_xml_schema() {
        for zone in ["", "Z", "+00:00", "+14:00", "-05:00"] {
            assert_eq!(date(&format!("2027-01-09{zone}")), Some(jiff::civil::date(2027, 1, 9)));
        }
        for text in ["20270109", "2027-02-30", "2027-01-09+01", "2027-01-09T00:00:00"] {
            assert_eq!(date(text), None, "{text}");
        }
        let read = |text| instant(text).unwrap().to_string();
        assert_eq!(read("2027-01-09T24:00:00+01:00"), "2027-01-09T23:00:00Z");
        assert_eq!(read("2027-01-09T08:00:00.123456789012Z"), "2027-01-09T08:00:00.123456789Z");
        for text in ["2027-01-09", "2027-01-09T08:00", "2027-01-09T24:00:00.1"] {
            assert_eq!(date_time(text), None, "{text}");
        }
    }

    fn in_hundredths(code: &str) -> Currency<'_> {
        Currency { code, exponent: Exponent::default() }
    }

    #[test]
    fn amounts_have_the_networks_decimals() {
        for (code, text, finer) in [("KWD", "12.345", "12.3451"), ("JPY", "12345", "12345.5")] {
            let currency = Currency { code, exponent: Exponent::of_currency(code).unwrap() };
            assert_eq!(money("Amt", Amount(12_345), currency).unwrap().text, text);
            assert_eq!(decimal(text, currency).unwrap(), Amount(12_345));
            assert_eq!(decimal(finer, currency).unwrap_err().code, TOO_MANY_DECIMALS);
        }
        let dinars = in_hundredths("KWD");
        assert_eq!(decimal("12.340", dinars).unwrap(), Amount(1_234));
        assert_eq!(decimal("12.345", dinars).unwrap_err().code, TOO_MANY_DECIMALS);
    }

    #[test]
    fn yen_have_no_decimals_unless_the_ledger_has_them() {
        let written = |amount, code| money("Amt", Amount(amount), in_hundredths(code)).unwrap();
        let texts = [(10_000, "JPY"), (10_050, "JPY"), (10_000, "EUR")];
        assert_eq!(texts.map(|(amount, it)| written(amount, it).text), ["100", "100.50", "100.00"]);
        let read = |amount| {
            branch("A", [Some(written(amount, "JPY"))]).unwrap().money("Amt", in_hundredths("JPY"))
        };
        assert_eq!(read(10_000).unwrap(), Some(Amount(10_000)));
        assert_eq!(read(10_050).unwrap_err().code, TOO_MANY_DECIMALS);
    }

    #[test]
    fn a_decimal_is_exact_or_is_refused() {
        let read =
            |text| decimal(text, in_hundredths("EUR")).map(|it| it.0).map_err(|fault| fault.code);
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
