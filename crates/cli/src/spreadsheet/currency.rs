//! The currency that a spreadsheet's format puts beside an amount.
//!
//! Only a listed one is taken off. Other letters may be a scale, as in `5 K€` or `5 MIO`, or a
//! direction, as in `5 DR`.

use iso_currency::Currency;

/// What spreadsheets write in place of a code, and the codes that it can stand for. `iso_currency` has only one sign
/// for each currency, and those include `K` and `M`.
const SIGNS: &str = "€=EUR £=GBP,EGP,FKP,GIP,SHP,SSP,SYP,LBP ¥,￥=JPY,CNY 円=JPY 元=CNY,TWD ฿=THB ৳=BDT \
    $=USD,ARS,AUD,BBD,BMD,BND,BSD,BZD,CAD,CLP,COP,CUP,CVE,DOP,FJD,GYD,HKD,JMD,KYD,LRD,MXN,NAD,NZD,SBD,SGD,SRD,TTD,TWD,UYU,WST,XCD \
    A$,AU$=AUD C$=CAD,NIO CA$=CAD HK$=HKD MX$=MXN N$=NAD NT$=TWD NZ$=NZD R$=BRL RD$=DOP S$=SGD US$=USD \
    ₵,GH₵=GHS kr,kr.=DKK,ISK,NOK,SEK zł=PLN Kč=CZK Ft=HUF lei=RON,MDL лв.=BGN ₴,грн,грн.=UAH ₽=RUB \
    руб.=RUB,BYN Fr.,SFr.=CHF ₺,TL=TRY R=ZAR ₹=INR ₨,Rs,Rs.=INR,LKR,MUR,NPR,PKR,SCR Rp=IDR RM=MYR KSh=KES \
    TSh=TZS USh=UGX CFA,FCFA=XAF,XOF S/,S/.=PEN Bs,Bs.=BOB,VES Q=GTQ ₡=CRC ₦=NGN ₩=KRW,KPW ₪=ILS ₫=VND \
    ₭=LAK ₮=MNT ₱=PHP ₲=PYG ₸=KZT ₼=AZN ₾=GEL";

/// A cell's figures, and the currency before or after them, which is empty if there is none.
pub fn split(text: &str) -> (&str, &str) {
    let is_figure = |letter: char| letter.is_ascii_digit() || matches!(letter, '+' | '-');
    let start = text.find(is_figure).unwrap_or(0);
    let end = text.rfind(is_figure).map_or(text.len(), |last| last + 1);
    // A point belongs to the sign in `Rs.50`, and to the figures in `$.50`.
    let point = text[..start].trim_end_matches(['.', ',']).len();
    let before = |at: usize| (&text[at..], &text[..at]);
    [before(start), before(point), text.split_at(end)]
        .into_iter()
        .filter(|(_, currency)| !currency.is_empty())
        .map(|(figures, currency)| (trim(figures), trim(currency)))
        .find(|(_, currency)| is_currency(currency))
        .unwrap_or((text, ""))
}

/// Locales that write from right to left add marks of direction.
fn trim(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || matches!(it, '\u{200e}' | '\u{200f}'))
}

fn is_currency(text: &str) -> bool {
    codes_of_sign(text).is_some() || of_code(text).is_some()
}

/// The currency that has this code of ISO 4217, in any case.
pub fn of_code(text: &str) -> Option<Currency> {
    let listed = (text.len() == 3).then(|| Currency::from_code(&text.to_ascii_uppercase()))?;
    listed.filter(|it| !it.is_special())
}

/// Whether a sign or a code can stand for the currency that has `code`.
pub fn can_mean(text: &str, code: &str) -> bool {
    let codes = codes_of_sign(text).or_else(|| codes_of_sign(&format!("{text}.")));
    text.eq_ignore_ascii_case(code) || codes.is_some_and(|it| it.split(',').any(|it| it == code))
}

/// Each sign, and its codes between commas.
pub fn signs() -> impl Iterator<Item = (&'static str, &'static str)> {
    let entries = SIGNS.split(' ').filter_map(|entry| entry.split_once('='));
    entries.flat_map(|(signs, codes)| signs.split(',').map(move |sign| (sign, codes)))
}

fn codes_of_sign(text: &str) -> Option<&'static str> {
    signs().find(|(sign, _)| sign.eq_ignore_ascii_case(text)).map(|(_, codes)| codes)
}
