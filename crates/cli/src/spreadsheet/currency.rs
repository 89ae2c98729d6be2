//! The currency that a spreadsheet's format puts beside an amount.
//!
//! Only a listed one is taken off. Other letters may be a scale, as in `5 K€` or `5 MIO`, or a
//! direction, as in `5 DR`.

/// ISO 4217's codes of national currencies.
const CODES: &str = "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL \
    BSD BTN BWP BYN BZD CAD CDF CHF CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD \
    FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS \
    KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK \
    MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD \
    SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SVC SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX \
    USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG";

/// What countries write in place of a code, besides the block of Unicode that has `€` and `₹`.
const SIGNS: &str = "$ £ ¥ ￥ ฿ ৳ A$ AU$ C$ CA$ HK$ MX$ N$ NT$ NZ$ R$ RD$ S$ US$ GH₵ kr kr. zł Kč Ft \
    lei лв. грн грн. руб. Fr. SFr. TL R Rs Rs. Rp RM KSh TSh USh CFA FCFA S/ S/. Bs Bs. Q 元 円";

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
    matches!(text.parse(), Ok('₠'..='\u{20cf}'))
        || SIGNS.split(' ').any(|sign| sign.eq_ignore_ascii_case(text))
        || (text.len() == 3 && !text.contains(' ') && CODES.contains(&text.to_ascii_uppercase()))
}
