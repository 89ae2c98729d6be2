//! The reader, through the two kinds of file that this library knows. Payrolls are tested end to end.

use proptest::prelude::*;
use tallyport_protocol::{Exponent, OpeningBalances};

use super::{Flags, Total, Units, cells, values};
use crate::{deploy::Machine, opening};

const CLEAN: &str = "account,balance\n0:3,125000\n1:17,50\n";

fn open(text: impl AsRef<[u8]>, flags: &Flags) -> Result<OpeningBalances, String> {
    opening::parse(text.as_ref(), flags, None, None)
        .map(|it| it.balances)
        .map_err(|it| it.to_string())
}

fn clean() -> OpeningBalances {
    OpeningBalances::from_csv(CLEAN.as_bytes()).unwrap()
}

fn expecting(total: u64) -> Flags {
    Flags { expect_total: Exponent::default().show(total).parse().ok(), ..Flags::default() }
}

#[test]
fn how_a_file_was_saved_makes_no_difference() {
    let marked = format!("\u{feff}{}", CLEAN.replace(',', "\t"));
    let [little, big] = [u16::to_le_bytes, u16::to_be_bytes]
        .map(|order| Vec::from_iter(marked.encode_utf16().flat_map(order)));
    let texts = [
        "\u{feff}account;balance\r\n0:3;125000\r\n1:17;50\r\n",
        "sep=|\naccount|balance\n0:3|125000\n1:17|50\n",
        "sep=;\r\"Account\"; BALANCE \r 0:3 ; \"125 000\"\r1:17;50\r",
        "\"Balances, 2027\",\nExported,12:30\n\"Draft\n,\naccount,balance\n0:3,125000\n1:17,50\n",
        "account,balance,\n\n0:3,125000,\n,,\n \n1:17,50\n,,,,\n,",
        ",Name,balance,account\n0,\"Bo; \"\"B\"\", Ltd\",125000,0:3\n1,Total Oil,50,1:17\n",
        "account,balance,\"Postal\naddress\"\n0:3,125000,\"1 High St,\r\nLeeds\"\n1:17,50,\n",
        "account,balance,held,status,Currency\n0:3,125000,0,open,EUR\n1:17,50,0,Open,eur\n",
        "account,balance,held\n0:3,125000,0.0\n1:17,50,\"0,00 €\"\n",
        "account,balance,branch\n0:3,\"125000\",12\n1:17,50,\"250\"",
    ];
    for bytes in texts.map(str::as_bytes).into_iter().chain([&little[..], &big[..]]) {
        assert_eq!(open(bytes, &Flags::default()), Ok(clean()), "{}", bytes.escape_ascii());
    }
}

#[test]
fn an_amount_has_one_reading_or_is_refused() {
    let read = |text, units| {
        values::amount(text, &Flags { units: Some(units), ..Flags::default() })
            .ok()
            .map(|it| it.0.0)
    };
    for (text, minor, major) in [
        ("1250", Some(1_250), Some(125_000)),
        ("+007", Some(7), Some(700)),
        ("12.5", None, Some(1_250)),
        ("12,50", None, Some(1_250)),
        ("1250.00", None, Some(125_000)),
        ("1250.5000", None, Some(125_050)),
        ("0,250", None, Some(25)),
        (".07", None, Some(7)),
        ("1,234.50", None, Some(123_450)),
        ("1.234,50", None, Some(123_450)),
        ("1\u{202f}234,50 €", None, Some(123_450)),
        ("CHF 1'234.50", None, Some(123_450)),
        ("1,25,000.00", None, Some(12_500_000)),
        ("1.250.000", Some(1_250_000), Some(125_000_000)),
        ("$1250", None, Some(125_000)),
        ("1.25000E+03", Some(1_250), Some(125_000)),
        ("1.25000E+05", Some(125_000), None),
        ("1.25E+00", None, Some(125)),
    ] {
        assert_eq!((read(text, Units::Minor), read(text, Units::Major)), (minor, major), "{text}");
    }
    let never = "1,250|125.000|12.345|1234.567|1,2,3|1,250.000,5|12 50|1.25E+11|-5|(5)|5.|.|$|5k|0x10|\
                 NaN|１２|1,000 000|99999999999999999999|1E-32768";
    for text in never.split('|') {
        assert_eq!((read(text, Units::Minor), read(text, Units::Major)), (None, None), "{text}");
    }
}

#[test]
fn a_currency_is_read_as_each_locale_writes_it() {
    let read = |text| values::amount(text, &major(None)).ok().map(|it| it.0.0);
    let cells = "1\u{a0}250,50 zł|1 250,50 Kč|kr. 1.250,50|1 250,50 kr|R 1 250,50|R$ 1.250,50|\
                 S/1,250.50|1250,50 лв.|\u{200e}₪ 1,250.50|฿1,250.50|￥1,250.50|TSh1,250.50|\
                 Php1,250.50|Rs.1250.50|Fr. 1’250.50|US$1,250.50|1250.50 eur";
    for text in cells.split('|') {
        assert_eq!(read(text), Some(125_050), "{text}");
    }
    assert_eq!(["$.50", "$-", "-   €", "-"].map(read), [Some(50), Some(0), Some(0), None]);
}

#[test]
fn a_scale_is_not_taken_for_a_currency() {
    for text in "5 K€|5 M$|T€ 5|5 £K|5 $MM|5 MIO|5 TSD|5 HRS|5¢|5 CR|$5 €".split('|') {
        assert!(values::amount(text, &major(None)).is_err(), "{text}");
    }
}

#[test]
fn a_total_in_the_wrong_unit_is_not_answered_with_the_other_unit_alone() {
    let message = open(CLEAN, &expecting(12_505_000)).unwrap_err();
    assert!(message.contains("means 12.50, give --expect-total 1250.50"), "{message}");
}

#[test]
fn another_encoding_matters_only_in_a_cell_that_is_read() {
    let saved = b"M\xe4rz\naccount;balance;name\n0:3;125000;Zo\xeb\n1:17;50;\"\xc5\"\n";
    assert_eq!(open(saved, &Flags::default()), Ok(clean()));
    let message = open(b"account,balance,currency\n0:1,5,\x80\n0:2,5,\xa3\n", &Flags::default());
    let message = message.unwrap_err();
    for words in ["line 2: its cell under \"currency\" is not", "line 3: its", "as \"CSV UTF-8\""] {
        assert!(message.contains(words), "{message}");
    }
    assert!(Machine::parse_all(b"host,site\na1,Malm\xf6\n").is_err());
}

#[test]
fn every_bad_line_is_named_with_its_cause_and_the_way_on() {
    let cases = [
        ("0:1,12.50", "\"12.50\" has decimals", "--units major"),
        ("0:2,\"1,250\"", "\"1,250\" is ambiguous", "no separator between thousands"),
        ("0:3,1,250", "\"1,250\" is ambiguous: it could be one amount", "--expect-total"),
        ("0:4,1,250,Ann,open", "it has 5 cells, and the heading 4", "Put quotes around"),
        ("02:10,5", "\"02:10\" looks like a time", "Format the column as text"),
        ("1:07:00 AM,5", "\"1:07:00 AM\" looks like a time", "Format the column as text"),
        ("0.0465,5", "\"0.0465\" is not an account", "formatted as text"),
        ("0:10,-$5.00", "\"-$5.00\" is negative", "No balance"),
        ("0:11,(5)", "\"(5)\" is negative", "No balance"),
        ("0:12,-", "\"-\" is ambiguous", "Write 0"),
        ("0:13,12,50 kr", "\"12,50 kr\" is ambiguous", "--expect-total"),
        ("0:5,", "it has nothing under `balance`", "Fill in the cell"),
        ("0:1,5", "account 0:1 is listed twice, first on line 3", "one line"),
        ("0:6,5,Bo,frozen", "\"frozen\" under \"Status\" cannot be ignored", "account freeze"),
        ("0:7;5", "\"0:7;5\" is one cell", "separators"),
        ("0:8,5,\"Cy", "a cell that begins with a quote", "Close the quote"),
        ("0:9,x,Di\"", "\"x\" is not an amount", "in digits"),
        ("Account,Balance", "it repeats the heading", "one heading"),
        ("Total:,25", "it looks like a total row", "Remove the row"),
        (",25", "it looks like a total row", "Remove the row"),
    ];
    let rows = String::from_iter(cases.map(|case| format!("{}\n", case.0)));
    let text = format!("9:9,5\naccount,balance,name,Status\n{rows}");
    let message = open(text, &Flags::default()).unwrap_err();
    assert!(message.contains("line 1: it looks like one of the accounts"), "{message}");
    for (line, (_, cause, way_on)) in (3..).zip(cases) {
        let (_, rest) = message.split_once(&format!("line {line}: {cause}")).expect(&message);
        let next = rest.lines().find(|it| it.starts_with("    ")).unwrap();
        assert!(next.contains(way_on), "line {line}: {message}");
    }
}

#[test]
fn many_bad_lines_are_all_numbered() {
    let row = |line| format!("0:{line},{}\n", if line == 500 { "5" } else { "0.5" });
    let text = format!("account,balance\n{}", String::from_iter((2..=9_000).map(row)));
    let message = open(text, &Flags::default()).unwrap_err();
    assert!(
        message.contains("line 21: ") && message.contains("lines 22-499, 501-9000"),
        "{message}"
    );
    let rows = String::from_iter((0..100).map(|at| format!("{}:{at},5\n", at % 4)));
    let message = open(format!("account,balance\n{rows}{rows}"), &Flags::default()).unwrap_err();
    assert!(message.contains("likewise lines 122-201\n"), "{message}");
}

#[test]
fn a_column_that_changes_the_meaning_is_not_ignored() {
    for (text, words) in [
        ("account,balance,Balance\n0:1,5,6\n", "\"Balance\" could be meant"),
        ("account,balance,new_balance\n0:1,5,6\n", "\"new_balance\" could be meant"),
        ("account,balance,held\n0:1,5,1\n", "\"1\" under \"held\""),
        ("account,balance,currency\n0:1,5,EUR\n0:2,5,USD\n", "line 3: \"USD\" under"),
        ("account,balance,Dr/Cr\n0:1,5,Cr\n0:2,5,Dr\n", "line 3: \"Dr\" under"),
        ("account,balance,Dr/Cr\n0:1,5,\n0:2,5,Dr\n", "line 3: \"Dr\" under"),
        ("account,balance,Cr/Dr\n0:1,5,Dr\n0:2,5\n", "line 3: \"\" under"),
        ("account,balance\n0:1,€5\n0:2,$5\n", "line 3: \"$\" under"),
    ] {
        let message = open(text, &Flags { units: Some(Units::Major), ..Flags::default() });
        assert!(message.as_ref().unwrap_err().contains(words), "{message:?}");
    }
}

#[test]
fn a_heading_cannot_make_every_row_costly() {
    let text = format!("account,balance{}\n0:1,5\n", ",currency".repeat(63));
    assert!(open(text, &Flags::default()).unwrap_err().contains("more than 64 of its columns"));
}

#[test]
fn what_is_not_csv_is_refused_with_the_way_on() {
    let unmarked = Vec::from_iter(CLEAN.encode_utf16().flat_map(u16::to_le_bytes));
    let latin = b"account,balance\n0:1,5\xa0000\n";
    for bytes in [&b"PK\x03\x04\x14\0\x06\0\x08\0\0\0!\0\xb5U0#\xf4"[..], latin, &unmarked] {
        assert!(open(bytes, &Flags::default()).unwrap_err().contains("as \"CSV UTF-8\""));
    }
    assert!(open(latin, &Flags::default()).unwrap_err().contains("line 2: its cell under"));
}

#[test]
fn no_cut_gives_other_balances_under_an_expected_total_or_inside_a_line() {
    let frozen = "account,balance,status\n0:3,125000,open\n1:17,50,frozen\n";
    for whole in [CLEAN, "balance,account\r\n125000,0:3\r\n50,1:17\r\n", frozen] {
        let right = open(whole, &Flags::default()).ok();
        for cut in (0..whole.len()).map(|length| &whole[..length]) {
            let read = open(cut, &expecting(125_050)).ok();
            assert!(read.is_none() || read == right, "{cut:?}");
            assert!(
                cut.ends_with(['\r', '\n']) || open(cut, &Flags::default()).is_err(),
                "{cut:?}"
            );
        }
    }
    assert_eq!(open(CLEAN.trim_end(), &expecting(125_050)), Ok(clean()));
    assert!(open(CLEAN.trim_end(), &Flags::default()).unwrap_err().contains("--expect-total"));
}

#[test]
fn balances_that_are_known_leave_no_doubt() {
    let (text, known) = (b"balance,account\n125000,00:03\n50,1:17", clean().opening());
    assert!(open(text, &expecting(125_050)).is_err());
    assert_eq!(
        opening::parse(text, &Flags::default(), Some(&known), None).unwrap().balances,
        clean()
    );
}

#[test]
fn a_list_of_machines_is_read_in_the_same_way() {
    let read = |text: &str| Machine::parse_all(text.as_bytes()).map_err(|it| it.to_string());
    let (clean, _) = read("host,site,cores\na1,cork,16\nb1,delft,\n").unwrap();
    let saved = read("Machines;;\nSite;Host;Cores;Owner\ncork;a1;16.0;Ann\n;;;\ndelft;b1\n");
    assert_eq!(saved, Ok((clean, vec!["these columns are not read: \"Owner\"".to_owned()])));
    assert_eq!(read("host,site\na1,Malmo\u{308}\n"), read("host,site\na1,Malmö\n"));
    for (text, words) in [
        ("host,site\na1,cork\nb1,del", "line 3: it has no line end"),
        ("host,site,cores\na1,cork,2\nTotal,,2\n", "line 3: it looks like a total row"),
        ("host,site\na1,cork\nhost,site\n", "line 3: it repeats the heading"),
        ("a1,cork\nhost,site\nb1,delft\n", "line 1: it looks like one of the machines"),
        ("host,site\na1,Cork, Ireland\n", "line 2: it has 3 cells"),
        ("host,site,cores\na1,cork,0\nb1,cork,1.5\n", "line 3: \"1.5\" is not a number"),
        ("host,site,status\na1,cork,retired\n", "line 2: \"retired\""),
    ] {
        assert!(read(text).unwrap_err().contains(words), "{text:?}: {:?}", read(text));
    }
}

#[test]
fn a_quote_hides_no_row() {
    for (text, line) in [
        ("account,balance,name\n0:1,1,\"x\n0:2,2,y\n", 2),
        ("account,balance,name\n0:1,1,\"x\n0:2,2,y\"\n", 2),
        ("account,balance,name\r\n\r\n0:1,1,x\r\n0:2,2,\"y", 4),
        ("account,balance,name\r0:1,1,x\r0:2,2,\"y\"\"\r0:3,3,z", 3),
        ("account,balance,name\n0:1,1,\"\n0:2,2,\"\n", 2),
        ("name,account,balance\n\"x,0:1,1\ny\",0:2,2\n", 2),
        ("account,balance\n0:1,\"1\"00\n", 2),
    ] {
        let message = open(text, &Flags::default()).unwrap_err();
        assert!(message.contains(&format!("line {line}: a cell that begins")), "{message}");
    }
}

proptest! {
    #[test]
    fn cells_are_what_a_csv_writer_was_given(given in prop::collection::vec("[aé\",; \t\n]{0,5}", 1..5)) {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(&given).unwrap();
        let text = String::from_utf8(writer.into_inner().unwrap()).unwrap();
        let cells = cells::split(text.strip_suffix('\n').unwrap(), ',').unwrap();
        prop_assert!(cells.iter().map(|it| &*it.text).eq(given.iter().map(|it| it.trim())));
    }

    #[test]
    fn a_file_that_is_read_has_an_account_for_each_row(names in prop::collection::vec("[x\", \r\n]{0,4}", 1..5)) {
        let rows = names.iter().enumerate().map(|(member, name)| format!("0:{member},1,{name}\n"));
        let text = format!("account,balance,name\n{}", String::from_iter(rows));
        if let Ok(read) = open(text, &Flags::default()) {
            prop_assert_eq!(read.balances().len(), names.len());
        }
    }

    #[test]
    fn no_text_makes_the_reader_panic(rows in "[0-9:.,;\"E€é +\r\n-]{0,40}", is_major: bool) {
        let flags = Flags { units: is_major.then_some(Units::Major), ..Flags::default() };
        _ = open(format!("account,balance,name\n{rows}"), &flags);
        _ = open(format!("account,balance\n0:1,{rows}"), &flags);
    }
}

fn major(currency: Option<&str>) -> Flags {
    Flags { units: Some(Units::Major), currency: currency.map(str::to_owned), ..Flags::default() }
}

#[test]
fn only_the_networks_currency_is_read() {
    for (rows, is_read) in [
        ("0:1,9000.00 HUF,\n", false),
        ("0:1,£1250.00,\n", false),
        ("0:1,$-,\n", false),
        ("0:1,1250.00,USD\n", false),
        ("0:1,1250.00,\n0:2,8000.00 HUF,\n", false),
        ("0:1,1250.00,eur\n0:2,€5,EUR\n0:3,5 EUR,€\n", true),
        ("0:1,1250.00,\n", true),
    ] {
        let read = open(format!("account,balance,Ccy\n{rows}"), &major(Some("EUR")));
        assert_eq!(read.is_ok(), is_read, "{rows}: {read:?}");
        assert!(read.err().is_none_or(|it| it.contains("is not the network's currency, EUR")));
    }
    for (currency, is_read) in [("CAD", true), ("USD", true), ("GBP", false)] {
        assert_eq!(open("account,balance\n0:1,$5\n", &major(Some(currency))).is_ok(), is_read);
    }
}

#[test]
fn a_currency_or_a_direction_counts_under_any_name_and_in_a_title() {
    for (title, name, cells, is_read) in [
        ("", "Währung", ["HUF", "HUF"], false),
        ("", "Curr.", ["€", "£"], false),
        ("", "Devise", ["EUR", ""], true),
        ("", "Team", ["TOP", "Sales"], true),
        ("", "Grade", ["R", "Q"], false),
        ("", "CdtDbtInd", ["CRDT", "DBIT"], false),
        ("", "Title", ["Dr", ""], false),
        ("", "IsFrozen", ["no", "yes"], false),
        ("All amounts in HUF.", "", ["", ""], false),
        ("BALANCES (USD)", "", ["", ""], false),
        ("Currency:,GBP", "", ["", ""], false),
        ("Balances in €", "", ["", ""], true),
        ("ALL MEMBERS", "", ["", ""], true),
        ("ALL AMOUNTS IN EUR", "", ["", ""], true),
        ("ALL AMOUNTS IN USD", "", ["", ""], false),
        ("CURRENCY: USD", "", ["", ""], false),
        ("BALANCES [USD]", "", ["", ""], false),
        ("Balances/USD", "", ["", ""], false),
        ("Balances in\u{a0}USD; net", "", ["", ""], false),
    ] {
        let [first, second] = cells;
        let text = format!("{title}\naccount,balance,{name}\n0:1,5,{first}\n0:2,5,{second}\n");
        let read = open(&text, &major(Some("EUR")));
        assert_eq!(read.is_ok(), is_read, "{text}: {read:?}");
    }
}

#[test]
fn one_odd_cell_hides_no_currency_or_direction() {
    for [a, b, c] in [["EUR", "USD", "n/a"], ["Credit", "Debit", "Reversal"]] {
        let text = format!("account,balance,Art\n0:1,5,{a}\n0:2,5,{b}\n0:3,5,{c}\n");
        assert!(open(&text, &major(Some("EUR"))).unwrap_err().contains(b));
    }
}

#[test]
fn a_currency_that_looks_like_a_word_counts_in_a_title() {
    let read = |title, code| open(format!("{title}\naccount,balance\n0:1,5\n"), &major(Some(code)));
    for title in ["Egyenlegek (Ft)", "Balances [usd]", "Balances in usd", "Saldi (Fr.)"] {
        assert!(read(title, "EUR").unwrap_err().contains("in the title"), "{title}");
    }
    for (title, code) in
        [("Egyenlegek (Ft)", "HUF"), ("Saldi (Fr.)", "CHF"), ("Balances in all branches", "EUR")]
    {
        assert!(read(title, code).is_ok(), "{title}");
    }
}

#[test]
fn a_column_of_short_marks_is_passed_over_only_if_it_is_named() {
    for [a, b] in [["huf", "huf"], ["Ft", "kr."], ["C", "D"], ["", "Debit"], ["CAD", "CAD"]] {
        let text = format!("account,balance,Art\n0:1,5,{a}\n0:2,5,{b}\n");
        assert!(open(&text, &major(Some("EUR"))).unwrap_err().contains("\"Art\""), "{text}");
        let named = Flags { ignore_column: vec!["art".to_owned()], ..major(Some("EUR")) };
        assert!(open(&text, &named).is_ok(), "{text}");
    }
}

#[test]
fn a_total_in_another_currency_is_refused() {
    for (total, is_read) in [("5 EUR", true), ("eur5.00", true), ("5", true), ("5 HUF", false)] {
        let flags = Flags { expect_total: Some(total.parse().unwrap()), ..major(Some("EUR")) };
        assert_eq!(open("account,balance\n0:1,5\n", &flags).is_ok(), is_read, "{total}");
    }
    assert!(["5 k", "5 EURO", "EUR", "1E5 UR"].iter().all(|it| it.parse::<Total>().is_err()));
}

#[test]
fn rows_of_totals_are_passed_over_if_they_and_the_expected_total_agree_with_the_others() {
    let with_count = Flags { expect_count: Some(2), ..expecting(125_050) };
    for rows in [
        "0:3,125000\n1:17,50\nTotal,125050\n",
        "0:3,125000\n1:17,50\n,125050",
        "Summe,125050\n0:3,125000\n1:17,50\n",
        "0:3,125000\nSubtotal,125000\n1:17,50\nSubtotal,50\nGrand total,125050\n",
    ] {
        let text = format!("account,balance\n{rows}");
        assert_eq!(open(&text, &with_count), Ok(clean()), "{rows}");
        assert!(open(&text, &Flags::default()).unwrap_err().contains("as --expect-total"));
    }
    for row in [",70", "Total,125120"] {
        let message = open(format!("{CLEAN}{row}\n"), &with_count).unwrap_err();
        assert!(message.contains("line 4: it looks like a total row, but"), "{message}");
    }
}

#[test]
fn without_a_named_currency_all_amounts_are_marked_alike() {
    let message = open("account,balance\n0:1,5\n0:2,8000.00 HUF\n", &major(None)).unwrap_err();
    assert!(message.contains("line 3: \"HUF\" under"), "{message}");
}

#[test]
fn a_comma_that_may_split_an_amount_is_doubted_before_any_column() {
    for (column, cells) in [
        ("held", "2,000"),
        ("held", "2,000.00"),
        ("name", "1250,5000"),
        ("name", "1,250.755"),
        ("name", "1,250.00 CR"),
    ] {
        let read = open(format!("account,balance,{column}\n0:1,{cells},\n"), &major(None));
        assert!(read.as_ref().is_err_and(|it| it.contains("one amount with a comma")), "{read:?}");
    }
}

#[test]
fn a_columns_name_means_the_same_however_its_words_are_joined() {
    for (words, cells) in [
        (["New", "Balance"], ["x", "x"]),
        (["Account", "Status"], ["open", "frozen"]),
        (["Currency", "Code"], ["EUR", "HUF"]),
        (["Ccy", "Code"], ["EUR", "HUF"]),
        (["Dr", "Cr"], ["Cr", "Dr"]),
    ] {
        for name in [words.join(" "), words.concat(), words.concat().to_uppercase()] {
            let text = format!("account,balance,{name}\n0:1,5,{}\n0:2,5,{}\n", cells[0], cells[1]);
            assert!(open(text, &major(None)).is_err_and(|it| it.contains(&name)), "{name}");
        }
    }
}

#[test]
fn amounts_have_the_networks_decimals() {
    let read = |code, units, cell: &str, total: &str| {
        let (exponent, expect_total) = (Exponent::of_currency(code).unwrap(), total.parse().ok());
        let flags = Flags { units, exponent, expect_total, ..major(Some(code)) };
        let file = open(format!("account,balance\n0:1,\"{cell}\"\n"), &flags);
        file.map(|it| it.balances()[0].1.0)
    };
    let (minor, major) = (None, Some(Units::Major));
    for (code, units, cell, total, amount) in [
        ("KWD", minor, "1250", "1.250", 1_250),
        ("KWD", major, "1250.125", "", 1_250_125),
        ("KWD", major, "1,250.5 KWD", "", 1_250_500),
        ("KWD", major, "12,345", "12.345", 12_345),
        ("KWD", major, "1.250E+00", "", 1_250),
        ("JPY", minor, "1250", "1250", 1_250),
        ("JPY", minor, "¥250,000", "250000", 250_000),
        ("JPY", major, "1,250,000.00", "", 1_250_000),
    ] {
        assert_eq!(read(code, units, cell, total), Ok(amount), "{cell}");
    }
    for (code, units, cell, total, refusal) in [
        ("KWD", minor, "1.25", "", "such as 1250 for 1.250"),
        ("KWD", minor, "1250", "1250", "a thousand times"),
        ("KWD", major, "1.2505", "", "more than the network's 3 decimals"),
        ("KWD", major, "1,250", "", "is ambiguous"),
        ("KWD", major, "1,250", "1250", "its total is 1.250"),
        ("JPY", major, "12.50", "", "more than the network's 0 decimals"),
        ("JPY", major, "1.250", "", "is ambiguous"),
        ("JPY", minor, "1250", "12.50", "--expect-total"),
        ("EUR", major, "1.250", "1.25", "is ambiguous"),
    ] {
        let message = read(code, units, cell, total).unwrap_err();
        assert!(message.contains(refusal), "{cell}: {message}");
    }
    let exponent = Exponent::of_currency("KWD").unwrap();
    let split = open("account,balance,note\n0:1,1250,125\n", &Flags::major(exponent));
    assert!(split.unwrap_err().contains("one amount with a comma"));
}

/// What a network in euros makes of a sheet.
fn in_euros(text: impl AsRef<[u8]>) -> Result<OpeningBalances, String> {
    open(text, &Flags { expect_total: "10".parse().ok(), ..major(Some("EUR")) })
}

fn with_column(name: &str, [first, second]: [&str; 2]) -> String {
    format!(
        "account,balance,{name},Note\n0:1,5,{first},\"1 High St\nCork\"\n0:2,5,{second},\"two\nlines\"\n"
    )
}

#[test]
fn any_unread_cell_that_names_another_currency_refuses_the_file() {
    let texts = "USD|usd|$|£|US$|Total: $30.00|USD30.00|30,00USD|Payroll-USD|PAYROLL USD|pay_usd|Wages in VED|HRK|\
                 US Dollar|U.S. dollar|Swiss franc|paid in pounds|(in $)|Salarii in RON|Wynagrodzenia w zł|Wages in zł for May|WAGES IN KES FOR MAY|RM30.00|30 zł|₣|Wages in USD\nMay";
    for text in texts.split('|') {
        let cell = format!("\"{text}\"");
        let plain = with_column("Kind", ["Wages", "Wages"]);
        for sheet in [
            format!("{cell},,\n{plain}"),
            with_column(&cell, ["Wages", "Wages"]),
            with_column("Kind", ["Wages", &cell]),
            format!("{plain}Total,10,{cell}\n"),
            format!("{plain}Total,10,,,{cell}\n"),
        ] {
            let read = in_euros(&sheet);
            assert!(read.is_err_and(|it| it.contains("is not the network's currency")), "{sheet}");
        }
    }
    for title in
        ["Salarii RON", "Wages in Ksh", "Salarii in Lei", "Wages (Kr)", "Wages (R)", "Wages Pounds"]
    {
        assert!(in_euros(format!("{title}\naccount,balance\n0:1,10\n")).is_err(), "{title}");
    }
    for total in ["Total,$10.00,", "Total USD,10,", "Total,10,USD"] {
        assert!(
            in_euros(format!("account,balance,currency\n0:1,10,\n{total}\n")).is_err(),
            "{total}"
        );
    }
}

#[test]
fn one_cell_that_may_mark_a_debit_or_a_currency_refuses_the_file_until_its_column_is_named() {
    for (name, cells) in [
        ("Type", ["Credit", "Debit"]),
        ("Type", ["Salary", "Debit"]),
        ("Type", ["Salary", "Loan deduction"]),
        ("Type", ["S", "H"]),
        ("Paid in", ["Euro", "USD"]),
        ("Paid in", ["EUR", "Zloty"]),
        ("Unit name", ["eur", "usd"]),
        ("Unit name", ["EUR", "RON"]),
        ("Unit name", ["KES", "KES"]),
        ("Unit", ["Euro", "Dollar"]),
        ("Payee Dr/Cr", ["Cr", "Dr"]),
    ] {
        let sheet = with_column(name, cells);
        assert!(in_euros(&sheet).is_err_and(|it| it.contains("--ignore-column")), "{sheet}");
        let named = Flags { ignore_column: vec![name.to_owned()], ..major(Some("EUR")) };
        assert!(open(&sheet, &named).is_ok(), "{sheet}");
    }
}

#[test]
fn titles_names_addresses_and_the_networks_own_currency_need_no_flag() {
    for title in [
        "ALL STAFF",
        "Wages - all",
        "Sterling Engineering Ltd",
        "Wages after deductions",
        "Total: €10.00",
        "In euros (EUR)",
    ] {
        let sheet =
            format!("{title}\n{}Total EUR,€10.00\n", with_column("Deductions", ["1.50", "€2"]));
        assert_eq!(in_euros(&sheet).err(), None);
    }
    for (name, cells) in [
        ("First name", ["BOB", "Ann"]),
        ("Name", ["Aud Hansen", "Tom Pounds"]),
        ("Cognome", ["Leone", "Rossi"]),
        ("Contact", ["bob@example.com", "12 Rue des Francs Bourgeois; Roma (RM)"]),
        ("Remark", ["PHP developer", "after deductions"]),
        ("Payee", ["\"Rand, Ayn\"", "Dr"]),
        ("Nom", ["BOB SMITH", "Dr Ann Sterling"]),
        ("Nom", ["\"Marks, Bob\"", "Mark"]),
        ("Wohnort", ["12 Pound Lane", "\"Flat 2, Romford RM1 2AB, Helena, MT 59601\""]),
        ("Ref", ["MKD001", "8A562C67-CAD1-48BA-B074-65581BE6F001"]),
        ("Unit", ["Euro", "€"]),
    ] {
        assert_eq!(in_euros(with_column(name, cells)).err(), None);
    }
    let dollars =
        |title| open(format!("{title}\naccount,balance\n0:1,5\n"), &major(Some("CAD"))).is_ok();
    assert_eq!(
        ["In dollars", "Canadian dollars", "US dollars", "US$"].map(dollars),
        [true, true, false, false]
    );
}

#[test]
fn what_cannot_be_decoded_refuses_the_file_if_it_could_be_a_sign() {
    let saved = |text: &str| encoding_rs::WINDOWS_1252.encode(text).0.into_owned();
    for sheet in [format!("Wages in £\n{CLEAN}"), format!("Total £1250\n{CLEAN}")] {
        assert!(
            in_euros(saved(&sheet)).is_err_and(|it| it.contains("may be a currency's sign")),
            "{sheet}"
        );
    }
    for name in ["Devise", ""] {
        let read = in_euros(saved(&with_column(name, ["€", "£"])));
        assert!(read.is_err_and(|it| it.contains("may be currencies")), "{name}");
    }
    assert_eq!(
        in_euros(saved(&format!("Löhne für März\n{}", with_column("Ort", ["Köln", "Århus"]))))
            .err(),
        None
    );
}

#[test]
fn a_file_in_another_encoding_is_not_read_where_it_happens_to_be_utf_8() {
    let saved = encoding_rs::GBK.encode("host,site,部门\na1,薪水,财务管理部\n").0;
    assert!(
        Machine::parse_all(&saved).unwrap_err().to_string().contains("under \"site\" is not text")
    );
}

#[test]
fn a_file_that_stops_before_a_column_of_currencies_may_have_lost_one() {
    for last in ["0:2,5", "0:2,5,"] {
        let read = in_euros(format!("account,balance,Devise\n0:1,5,EUR\n{last}"));
        assert!(read.is_err_and(|it| it.contains("cannot bear this line out")), "{last}");
    }
}

#[test]
fn one_dr_among_credits_marks_a_debit() {
    let sheet = "account,balance,Type\n0:1,4,Credit\n0:2,3,CREDIT\n0:3,3,DR\n";
    assert!(
        in_euros(sheet)
            .is_err_and(|it| it.contains("line 4: \"Dr\" under \"Type\" may mark a debit"))
    );
    assert_eq!(in_euros("account,balance,Name\n0:1,10,Rand\n").err(), None);
}

#[test]
fn a_currency_that_is_also_a_word_refuses_the_file_among_other_words() {
    let is_refused = |sheet: String| {
        assert!(in_euros(&sheet).is_err_and(|it| it.contains("--ignore-column")), "{sheet}");
    };
    for text in ["Salary (KES)", "Salary [RON]", "Salary (Rand)", "Paid in Sterling", "SALARY KES"]
    {
        is_refused(with_column("Kind", ["Wages", text]));
    }
    for text in ["Salary RON", "Salary - PHP", "Salary (KSh)", "Salary (kr)"] {
        is_refused(with_column("Kind", [text, text]));
    }
    for name in ["salary_kes", "Currency (RON)", "Ccy USD"] {
        is_refused(with_column(name, ["", ""]));
    }
    let own = with_column("Salary (KES)", ["Salary (KES)", "Salary (KSh)"]);
    assert_eq!(open(own, &major(Some("KES"))).err(), None);
}

#[test]
fn a_currency_refuses_the_file_after_other_words_and_beside_the_networks_own() {
    let columns = [
        ["Wages", "Salary US Dollar"],
        ["Wages", "Salary Swiss Francs for May"],
        ["Wages", "Salary (Usd)"],
        ["Salary Usd", "Salary Usd"],
        ["SALARY RON", "SALARY RON"],
        ["Salary (KSh)", "Salary (EUR)"],
        ["Salary (€)", "Salary (kr)"],
        ["Salary RON", "Salary EUR"],
    ];
    let mut sheets = Vec::from(columns.map(|it| with_column("Kind", it)));
    sheets.extend([
        with_column("salary_ron", ["", ""]),
        format!("WAGES RON\n{}", with_column("Kind", ["", ""])),
    ]);
    sheets.retain(|it| !in_euros(it).is_err_and(|it| it.contains("Nothing is converted")));
    assert_eq!(sheets, [""; 0]);
}

#[test]
fn one_name_that_is_like_a_currency_needs_no_flag_but_a_column_of_them_does() {
    let is_taken = |cells| in_euros(with_column("Name", cells)).is_ok();
    for name in ["Soledad (Sol) Ruiz", "Kim (Won)", "ROBERT (BOB) SMITH", "KES VAN DAM"] {
        assert_eq!([[name, "Ann Lee"], [name, name]].map(is_taken), [true, false], "{name}");
    }
    for text in ["Savings (USD)", "SAVINGS KES", "Savings in RON", "Savings US Dollar", "$"] {
        assert!(!is_taken([text, "Ann Lee"]), "{text}");
    }
    assert!(!is_taken(["Savings (RON)", "Savings (EUR)"]));
}
