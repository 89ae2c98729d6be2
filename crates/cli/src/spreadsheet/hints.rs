//! What free text may say of the amounts: that they are in some currency, or that they are debits.
//!
//! A hint is *sure* if it can hardly be anything else, as `£`, `USD`, `dollars` and `debit` are. It then counts
//! wherever it stands. Others are also ordinary words or names, as `RON`, `Ft`, `Rand` and `Dr` are. Those count
//! only as a whole *phrase*: all that stands between punctuation, figures and words such as `in`.

use std::{collections::HashMap, sync::LazyLock};

use iso_currency::Currency;

use super::currency;

/// Codes that are also words or names.
const WORDS: &str = "ALL AMD BAM BOB BOV CHE COP COU CUP DOP ERN GEL ILS KES LAK MAD MOP MUR NAD NIO PAB PEN RON \
                     RUB SAR SOS TOP TRY VED VES YER";

const DEBITS: &str = "debit debits dbit débit débito debet addebito lastschrift deduction deductions deduct abzug \
                      retenue chargeback clawback";

/// What comes before a currency.
const ANNOUNCERS: &str = "in en currency";

/// The codes that each sign can stand for.
static SIGNS: LazyLock<HashMap<String, Vec<&str>>> = LazyLock::new(|| {
    let mut signs = HashMap::<_, Vec<_>>::new();
    for (sign, codes) in currency::signs() {
        signs.entry(sign.trim_end_matches('.').to_owned()).or_default().extend(codes.split(','));
    }
    // Its signs in letters are too like initials and postcodes.
    for it in
        currencies().filter(|it| !it.symbol().symbol.contains(|it: char| it.is_ascii_alphabetic()))
    {
        signs.entry(it.symbol().symbol).or_default().push(it.code());
    }
    signs
});

/// The currencies that have each unit, such as `dollar`, in their names.
static UNITS: LazyLock<HashMap<String, Vec<Currency>>> = LazyLock::new(|| {
    let units = currencies().filter_map(|it| words_of(it).pop());
    let having = |unit: &String| currencies().filter(|&it| words_of(it).contains(unit)).collect();
    units.filter(|it| !is_among("gold mark", it)).map(|it| (it.clone(), having(&it))).collect()
});

fn currencies() -> impl Iterator<Item = Currency> {
    (0..1_000).filter_map(Currency::from_numeric).filter(|it| !it.is_special() && !it.is_fund())
}

fn words_of(currency: Currency) -> Vec<String> {
    let words = currency.name().split(|it: char| !it.is_alphabetic());
    words.filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// Some words of a cell.
pub struct Hint {
    pub text: String,
    pub meaning: Meaning,
    pub is_sure: bool,
}

pub enum Meaning {
    /// One of the currencies that have these codes.
    Currency(Vec<&'static str>),
    Debit,
    /// Bytes that were no text, and are few enough to be a sign.
    Undecoded,
}

/// Every hint in a text.
pub fn hints(text: &str) -> Vec<Hint> {
    let (mut hints, is_prose) = (Vec::new(), text.contains(char::is_lowercase));
    let is_inside =
        |it: char| it.is_alphanumeric() || is_sign(it) || " \u{a0}.\u{fffd}".contains(it);
    let text = without_decimals(text);
    for piece in text.split(|it| !is_inside(it)) {
        let words = Vec::from_iter(piece.split_whitespace().map(|it| it.trim_matches('.')));
        let is_break =
            |it: &&str| !it.contains(|it: char| !it.is_numeric()) || is_among(ANNOUNCERS, it);
        for phrase in words.split(is_break) {
            let of_word = |&word| of_word(word, phrase.len() == 1, is_prose);
            hints.extend(phrase.iter().filter_map(of_word).chain(of_name(phrase)));
        }
    }
    hints
}

/// Parts `USD30.00` from its figures. Whole numbers stay, or ids such as `CAD1` would be hints.
fn without_decimals(text: &str) -> String {
    let is_figure = |it: char| it.is_ascii_digit() || matches!(it, '.' | ',');
    let (mut kept, mut rest) = (String::new(), text);
    while let Some(start) = rest.find(|it: char| it.is_ascii_digit()) {
        let end = rest[start..].find(|it| !is_figure(it)).map_or(rest.len(), |it| start + it);
        let has_decimals = rest[start..end].trim_end_matches(['.', ',']).contains(['.', ',']);
        kept.extend([&rest[..start], if has_decimals { "," } else { &rest[start..end] }]);
        rest = &rest[end..];
    }
    kept + rest
}

fn of_word(word: &str, is_phrase: bool, is_prose: bool) -> Option<Hint> {
    let hint =
        |text: &str, meaning, is_sure| Some(Hint { text: text.to_owned(), meaning, is_sure });
    let bare = word.trim_matches(char::is_numeric);
    if let Some(sign) = word.matches(is_sign).next() {
        let codes = SIGNS.get(bare).or(SIGNS.get(sign)).cloned().unwrap_or_default();
        hint(bare, Meaning::Currency(codes), true)
    } else if word.contains(char::REPLACEMENT_CHARACTER) {
        let longest = if is_phrase { 3 } else { 1 };
        hint(word, Meaning::Undecoded, false).filter(|_| bare.chars().count() <= longest)
    } else if let Some(named) = currency::of_code(word) {
        let (is_sure, code) = (!is_among(WORDS, word), named.code());
        let is_meant = (word == code && is_prose)
            || (is_phrase && (word == code || word == code.to_lowercase()));
        hint(word, Meaning::Currency(vec![code]), is_sure).filter(|_| is_sure || is_meant)
    } else if is_among(DEBITS, word) || (is_phrase && word.eq_ignore_ascii_case("dr")) {
        hint(word, Meaning::Debit, word.len() > 2)
    } else if let Some(codes) = SIGNS.get(word).filter(|_| is_phrase && word.len() > 1) {
        hint(word, Meaning::Currency(codes.clone()), false)
    } else {
        let named = UNITS.get(word.strip_suffix(['s', 'S'])?.to_lowercase().as_str())?;
        hint(word, Meaning::Currency(named.iter().map(Currency::code).collect()), true)
    }
}

/// A phrase that has only words of a currency's name, as `US dollar` and `Swiss francs` have.
fn of_name(phrase: &[&str]) -> Option<Hint> {
    let words = Vec::from_iter(phrase.iter().map(|it| it.replace('.', "").to_lowercase()));
    let unit = words.last()?;
    let mut named = UNITS.get(unit).or_else(|| UNITS.get(unit.strip_suffix('s')?))?.clone();
    named.retain(|&it| {
        let is_its = |word: &String| {
            words_of(it).contains(word) || it.code()[..2].eq_ignore_ascii_case(word)
        };
        words[..words.len() - 1].iter().all(is_its)
    });
    let meaning = Meaning::Currency(named.iter().map(Currency::code).collect());
    (!named.is_empty()).then(|| Hint { text: phrase.join(" "), meaning, is_sure: words.len() > 1 })
}

/// Whether Unicode calls it a currency's symbol.
fn is_sign(letter: char) -> bool {
    matches!(letter, '$' | '¢'..='¥' | '₠'..='\u{20cf}')
        || (!letter.is_ascii() && "֏؋৳฿៛﷼＄￡￥￦".contains(letter))
}

pub fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}
