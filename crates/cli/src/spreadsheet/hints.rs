//! What free text may say of the amounts: that they are in some currency, or that they are debits.
//!
//! A hint is *sure* if it can hardly be anything else, as `£`, `USD`, `dollars`, `in Ft`, `(RON)` and `debit` are. Others are
//! also ordinary words or names, as `RON`, `Ft`, `Rand` and `Dr` are. Most of those are found only as a whole *phrase*: all
//! that stands between punctuation, figures and words such as `in`.

use std::{collections::HashMap, sync::LazyLock};

use iso_currency::Currency;

use super::currency;

/// Codes that are also words or names.
const WORDS: &str = "ALL AMD BAM BOB BOV CHE COP COU CUP DOP ERN GEL ILS LAK MAD MOP MUR NAD NIO PAB PEN PHP RON \
                     RUB SAR SOS TOP TRY VED VES YER";

/// Codes that are seldom anything else, but can begin a name.
const FIRST_NAMES: &str = "KES";

const DEBITS: &str = "debit dbit débit débito debet addebito lastschrift deduction deduct abzug \
                      retenue chargeback clawback";

/// No currency's name has more words.
const LONGEST_NAME: usize = 6;

/// What comes before a currency.
const ANNOUNCERS: &str = "in en currency";

/// The codes that each sign, in lower case, can stand for.
static SIGNS: LazyLock<HashMap<String, Vec<&str>>> = LazyLock::new(|| {
    let mut signs = HashMap::<_, Vec<_>>::new();
    for (sign, codes) in currency::signs() {
        signs
            .entry(sign.trim_end_matches('.').to_lowercase())
            .or_default()
            .extend(codes.split(','));
    }
    // Its signs in letters are too like initials and postcodes.
    for it in
        currencies().filter(|it| !it.symbol().symbol.contains(|it: char| it.is_ascii_alphabetic()))
    {
        signs.entry(it.symbol().symbol.to_lowercase()).or_default().push(it.code());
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
    /// Among names it is not sure after all, as in `Kim (Won)`.
    pub may_be_name: bool,
}

pub enum Meaning {
    /// One of the currencies that have these codes.
    Currency(Vec<&'static str>),
    Debit,
    /// Bytes that were no text, and are few enough to be a sign.
    Undecoded,
}

/// Where a word stands.
#[derive(Clone, Copy)]
struct Place {
    is_phrase: bool,
    /// It stands where a unit would: after its phrase's other words, or after `_`.
    is_last: bool,
    is_joined: bool,
    /// It follows a word such as `in`.
    is_announced: bool,
    is_in_brackets: bool,
    /// Whether the text has lower case, and whether it has figures with decimals.
    is_in_prose: bool,
    is_beside_money: bool,
}

/// Every hint in a text.
pub fn hints(whole: &str) -> Vec<Hint> {
    let (mut hints, text) = (Vec::new(), without_decimals(whole));
    let (is_in_prose, is_beside_money) = (text.contains(char::is_lowercase), text != whole);
    let is_inside =
        |it: char| it.is_alphanumeric() || is_sign(it) || " \u{a0}.\u{fffd}".contains(it);
    let mut is_joined = false;
    for piece in text.split_inclusive(|it| !is_inside(it)) {
        let words = piece.trim_end_matches(|it| !is_inside(it)).split_whitespace();
        let words = Vec::from_iter(words.map(|it| it.trim_matches('.')));
        let is_in_brackets = words.len() == 1 && piece.ends_with([')', ']']);
        let is_break =
            |it: &&str| !it.contains(|it: char| !it.is_numeric()) || is_among(ANNOUNCERS, it);
        let mut at = 0;
        for phrase in words.split(is_break) {
            for (index, word) in phrase.iter().enumerate() {
                let is_announced = |at: usize| at > 0 && is_among(ANNOUNCERS, words[at - 1]);
                let place = Place {
                    is_phrase: phrase.len() == 1,
                    is_last: index + 1 == phrase.len(),
                    is_joined,
                    is_announced: is_announced(at),
                    is_in_brackets,
                    is_in_prose,
                    is_beside_money,
                };
                hints.extend(of_word(word, place));
                hints.extend(of_name(&phrase[..=index], place));
                at += 1;
            }
            at += 1;
        }
        is_joined = piece.ends_with('_');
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

fn of_word(word: &str, place: Place) -> Option<Hint> {
    let hint = |text: &str, meaning, is_sure| {
        Some(Hint { text: text.to_owned(), meaning, is_sure, may_be_name: false })
    };
    let (bare, lower) = (word.trim_matches(char::is_numeric), word.to_lowercase());
    // So placed, even `R` and `all` may be currencies.
    let is_set_off = place.is_phrase && (place.is_announced || place.is_in_brackets);
    let is_priced = place.is_phrase && place.is_beside_money;
    if let Some(sign) = word.matches(is_sign).next() {
        let codes = SIGNS.get(&bare.to_lowercase()).or(SIGNS.get(sign));
        hint(bare, Meaning::Currency(codes.cloned().unwrap_or_default()), true)
    } else if word.contains(char::REPLACEMENT_CHARACTER) {
        let longest = if place.is_phrase { 3 } else { 1 };
        hint(word, Meaning::Undecoded, false).filter(|_| bare.chars().count() <= longest)
    } else if let Some(code) = currency::of_code(word).map(|it| it.code()) {
        let is_code = !is_among(WORDS, word);
        let is_plain = is_code && (word == code || word == lower);
        let is_marked = word == code && (place.is_announced || is_priced);
        let is_sure = is_plain || is_marked || (is_set_off && (is_code || word == code));
        let is_meant = is_set_off
            || (word == code && place.is_in_prose)
            || (place.is_last && (word == code || is_code || place.is_joined));
        let begins_name = is_among(FIRST_NAMES, word) && !place.is_last && !place.is_in_prose;
        let may_be_name = !is_marked && (!is_plain || begins_name);
        let hint = hint(word, Meaning::Currency(vec![code]), is_sure)?;
        (is_sure || is_meant).then_some(Hint { may_be_name, ..hint })
    } else if let Some(codes) = SIGNS.get(&lower) {
        let is_usual =
            word.len() > 1 && currency::signs().any(|it| it.0.trim_end_matches('.') == word);
        let is_sure = (!word.is_ascii() && word.chars().count() > 1)
            || (is_usual && (place.is_announced || is_priced));
        let is_meant = is_set_off || (is_usual && place.is_phrase);
        hint(word, Meaning::Currency(codes.clone()), is_sure).filter(|_| is_sure || is_meant)
    } else if is_among(DEBITS, &lower)
        || (place.is_phrase && is_among("dr debits deductions", word))
    {
        hint(word, Meaning::Debit, word.len() > 2 || word == "DR")
    } else {
        let codes = UNITS.get(lower.strip_suffix('s')?)?.iter().map(Currency::code);
        hint(word, Meaning::Currency(codes.collect()), word == lower || place.is_announced)
    }
}

/// The currency's name with which some words end, as `Salary US Dollar` does. A bare unit must be a whole phrase.
fn of_name(words: &[&str], place: Place) -> Option<Hint> {
    let mut backwards = words.iter().rev().map(|it| it.replace('.', "").to_lowercase());
    let unit = backwards.next()?;
    let mut named = UNITS.get(&unit).or_else(|| UNITS.get(unit.strip_suffix('s')?))?.clone();
    let mut length = 1;
    for word in backwards.take(LONGEST_NAME) {
        let has_it = |it: &Currency| {
            words_of(*it).contains(&word) || it.code()[..2].eq_ignore_ascii_case(&word)
        };
        if !named.iter().any(has_it) {
            break;
        }
        named.retain(has_it);
        length += 1;
    }
    let may_be_name = length == 1 && !place.is_announced;
    (length > 1 || place.is_phrase).then(|| Hint {
        text: words[words.len() - length..].join(" "),
        meaning: Meaning::Currency(named.iter().map(Currency::code).collect()),
        is_sure: !may_be_name || place.is_in_brackets,
        may_be_name,
    })
}

/// Whether Unicode calls it a currency's symbol.
fn is_sign(letter: char) -> bool {
    matches!(letter, '$' | '¢'..='¥' | '₠'..='\u{20cf}')
        || (!letter.is_ascii() && "֏؋৳฿៛﷼＄￡￥￦".contains(letter))
}

pub fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it.eq_ignore_ascii_case(word))
}
