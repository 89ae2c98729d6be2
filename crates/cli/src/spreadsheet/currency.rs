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

/// What countries write in place of a code, and the codes that it can stand for.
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
    codes_of_sign(text).is_some()
        || (text.len() == 3 && !text.contains(' ') && CODES.contains(&text.to_ascii_uppercase()))
}

/// Whether text is a currency even with no amount beside it, as `HUF` and `£` are, and `Top` and `R` are not.
pub fn stands_alone(text: &str) -> bool {
    let is_code = text.len() == 3 && text.bytes().all(|it| it.is_ascii_uppercase());
    let is_word = text.bytes().all(|it| it.is_ascii_alphabetic() || it == b'.');
    (is_code || !is_word) && is_currency(text)
}

/// The currencies that a cell of a title names. Among other words in capitals, as in `ALL STAFF`, a code needs
/// brackets, or `IN` or `CURRENCY` before it. So does one that looks like a word, as `Ft` and `usd` do,
/// and it must then be in brackets or end the cell.
pub fn named_in(title: &str) -> impl Iterator<Item = &str> {
    let (is_prose, mut before) = (title.contains(char::is_lowercase), "");
    let parts = title.split(|it: char| it.is_whitespace() || ",:;/='’".contains(it));
    parts.filter(|it| !it.is_empty()).filter_map(move |part| {
        let word = part.trim_matches(['(', ')', '[', ']', '.']);
        let is_bare = part.bytes().all(|it| it.is_ascii_uppercase()) && part != title;
        let is_announced = ["in", "currency"].iter().any(|it| before.eq_ignore_ascii_case(it));
        before = word;
        let is_set_off = part.starts_with(['(', '[']) && part.ends_with([')', ']']);
        let is_plain = stands_alone(word) && (is_prose || !is_bare || is_announced);
        let is_wordlike = (is_set_off || (is_announced && title.ends_with(part)))
            && (is_currency(word) || is_currency(&format!("{word}.")));
        (is_plain || is_wordlike).then_some(word)
    })
}

/// Whether a sign or a code can stand for the currency that has `code`.
pub fn can_mean(text: &str, code: &str) -> bool {
    let codes = codes_of_sign(text).or_else(|| codes_of_sign(&format!("{text}.")));
    text.eq_ignore_ascii_case(code) || codes.is_some_and(|it| it.split(',').any(|it| it == code))
}

fn codes_of_sign(text: &str) -> Option<&'static str> {
    let mut entries = SIGNS.split(' ').filter_map(|entry| entry.split_once('='));
    let has_it = |signs: &str| signs.split(',').any(|sign| sign.eq_ignore_ascii_case(text));
    entries.find(|(signs, _)| has_it(signs)).map(|(_, codes)| codes)
}
