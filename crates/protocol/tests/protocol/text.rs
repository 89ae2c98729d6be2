//! What people type: amounts, names and files of opening balances.

use proptest::prelude::*;
use tallyport_protocol::{
    AccountId, Amount, Decimal, Exponent, OpeningBalances, ReplicaId, RequestId,
};

use crate::rng;

#[test]
fn an_amount_is_read_exactly_or_not_at_all() {
    let read = |text| Exponent::default().parse(text);
    for (text, units) in [("12.50", 1_250), ("12.5", 1_250), ("12", 1_200), ("0.07", 7)] {
        assert_eq!(read(text), Ok(Amount(units)));
    }
    assert_eq!(read("184467440737095516.15"), Ok(Amount(u64::MAX)));
    for text in ["", ".5", "5.", "1.005", "-1", "+1", "1e3", "1,00", " 1", "184467440737095516.16"]
    {
        assert!(read(text).is_err(), "{text}");
    }
}

#[test]
fn an_amount_has_the_decimals_of_its_currency() {
    for (code, shown, finer) in [
        ("JPY", "1250", "1250.0"),
        ("EUR", "12.50", "1.250"),
        ("KWD", "1.250", "0.1250"),
        ("CLF", "0.1250", "0.01250"),
    ] {
        let exponent = Exponent::of_currency(code).unwrap();
        assert_eq!(exponent.show(Amount(1_250)), shown);
        assert_eq!(exponent.show(-1_250), format!("-{shown}"));
        assert_eq!(exponent.parse(shown), Ok(Amount(1_250)));
        let refusal = exponent.parse(finer).unwrap_err().to_string();
        assert!(
            refusal.starts_with(&format!("`{finer}` is not an amount such as {shown}")),
            "{refusal}"
        );
    }
    assert_eq!(["XAU", "QQQ"].map(Exponent::of_currency), [None, None]);
    assert!("1.2.3".parse::<Decimal>().is_err());
}

#[test]
fn a_name_out_of_range_is_refused() {
    assert!(
        ["1", "1:", "1:2:3", "1:18446744073709551616"]
            .iter()
            .all(|t| t.parse::<AccountId>().is_err())
    );
    assert!("3-6".parse::<ReplicaId>().is_ok() && "3-7".parse::<ReplicaId>().is_err());
}

#[test]
fn opening_balances_have_one_digest_in_any_order_and_spacing() {
    let read = |text: &str| OpeningBalances::from_csv(text.as_bytes()).unwrap().opening();
    let plain = read("account,balance\n0:1,5\n2:0,7\n");
    assert_eq!(read("\u{feff}balance, account\r\n7 , 2:0\r\n5,\"0:1\""), plain);
    assert_eq!(read("\n\"account\",balance\r\r\" 00:01\" ,+5\r2:0,\u{a0}007"), plain);
    let balances = OpeningBalances::from_csv(b"balance,account\n7,2:0\n5,0:1").unwrap();
    assert_eq!(balances.to_csv(), b"account,balance\n0:1,5\n2:0,7\n");
    assert_ne!(read("account,balance\n0:1,7\n2:0,5\n"), plain);
}

#[test]
fn bad_opening_balances_are_refused_with_what_is_wrong() {
    let cases = [
        ("account,balance\n", "no account"),
        ("0:0,1\n0:1,1", "expected the columns"),
        ("account,balance\n0:0,12.50", "whole minor units"),
        ("account,balance\n0:0,-1", "whole minor units"),
        ("account,balance\n0:0,1,000", "whole minor units"),
        ("account,balance\n0:0,0x10", "whole minor units"),
        ("account,balance,status\n0:0,1,frozen", "line 1: expected the columns"),
        ("account,balance,name\n0:0,1,\"Ann\n0:1,1,Bob\n", "line 1: expected the columns"),
        ("account,balance\n0:0,1\n0:0,1", "0:0 is listed twice"),
        ("account,balance\n0:0,18446744073709551615\n0:1,1", "add up to more"),
    ];
    for (text, problem) in cases {
        let message = OpeningBalances::from_csv(text.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(problem), "{message}");
    }
}

proptest! {
    #[test]
    fn what_is_printed_reads_back(units: u64, cooperative: u32, member: u64, id: [u8; 16]) {
        let account = AccountId::new(cooperative, member);
        for exponent in (0..=Exponent::MAX).flat_map(Exponent::try_from) {
            prop_assert_eq!(exponent.parse(&exponent.show(Amount(units))), Ok(Amount(units)));
        }
        prop_assert_eq!(account.to_string().parse(), Ok(account));
        prop_assert_eq!(RequestId(id).to_string().parse(), Ok(RequestId(id)));
    }

    #[test]
    fn ids_carry_their_time_and_sort_by_it(time_ms in 0..(1_u64 << 48) - 1) {
        let mut rng = rng();
        let [earlier, later] = [time_ms, time_ms + 1].map(|ms| RequestId::new(ms, &mut rng));
        prop_assert!(earlier.time_ms() == time_ms && earlier < later);
    }
}
