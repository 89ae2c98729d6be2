//! What an idempotency key stands for. None of it may ever change: a key that has paid would pay again.

use tallyport_client::{IdempotencyKey, Key, KeyError};
use tallyport_protocol::{AccountChange, AccountId, Action, CooperativeId};

fn id(key: &str) -> String {
    key.parse::<IdempotencyKey>().unwrap().id().to_string()
}

#[test]
fn a_uuid_v7_is_its_own_id_and_expires_a_minute_after_its_time() {
    let uuid = "01a5c8f0-6e80-7abc-8def-0123456789ab";
    assert_eq!([id(uuid), id(&uuid.to_uppercase())], [uuid; 2]);
    let action = Action::Account(AccountId::new(1, 1), AccountChange::Open);
    let request = uuid.parse::<IdempotencyKey>().unwrap().request(CooperativeId(1), action);
    assert_eq!(request.expires_ms, 0x01a5_c8f0_6e80 + 60_000);
}

#[test]
fn a_dated_name_has_one_id_however_its_time_is_spelled() {
    for time in ["2027-05-31T09:00:00Z", "2027-05-31T11:00:00.000+02:00", "1811754000000"] {
        assert_eq!(id(&format!("{time}/invoice/42")), "01a5d4f4-1e80-7573-b150-9af8308de812");
    }
    let others = ["2027-05-31T09:00:00Z/invoice/43", "2027-05-31T09:00:00.0001Z/invoice/42"];
    assert!(others.iter().all(|other| id(other) != id("1811754000000/invoice/42")));
}

#[test]
fn a_key_that_does_not_say_when_it_was_made_is_no_dated_key() {
    for key in [
        "invoice-42",
        "2027/42",
        "1811754000/seconds",
        "2027-05-31/no-time-of-day",
        "2027-05-31T09:00:00/no-zone",
        "2027-05-31T09:00:00Z/",
        "1969-12-31T23:59:59Z/before-any-id",
        "01a5c8f0-6e80-4abc-8def-0123456789ab",
        "01a5c8f06e807abc8def0123456789ab",
    ] {
        assert_eq!(key.parse::<IdempotencyKey>(), Err(KeyError::Undated), "{key}");
    }
    for key in ["", "1811754000000/a b", &format!("1811754000000/{}", "a".repeat(255))] {
        assert_eq!(key.parse::<IdempotencyKey>(), Err(KeyError::Unprintable), "{key}");
    }
}

#[test]
fn quotes_are_no_part_of_a_key() {
    let longest = format!("1811754000000/{}", "a".repeat(241));
    for key in ["01a5c8f0-6e80-7abc-8def-0123456789ab", r#"1811754000000/"a\b""#, &longest] {
        assert_eq!(format!("{key:?}").parse(), Ok(key.parse::<IdempotencyKey>().unwrap()));
    }
    for end in ["", r#"\""#, r#"\b""#, r#""b""#, r#"";b=1"#] {
        let key = format!("\"1811754000000/a{end}");
        assert_eq!(key.parse::<IdempotencyKey>(), Err(KeyError::Misquoted), "{key}");
    }
}

#[test]
fn any_other_key_is_a_once_key_unless_it_begins_like_a_time() {
    let once_key = |key: &str| match key.parse() {
        Ok(Key::Undated(key)) => key.once_key(),
        other => panic!("{key} is {other:?}"),
    };
    let key = once_key("CBS-000123");
    assert_eq!(
        (key.name.to_string().as_str(), { key.line }),
        ("b1ed36b60756f7343684fe2720368380", 1)
    );
    let uuid = "01a5c8f0-6e80-4abc-8def-0123456789ab";
    assert_eq!(once_key(uuid), once_key(&uuid.to_uppercase()));
    for other in ["cbs-000123", "2027/42", "20270531/0001", "2027-05-31", "1811754000", "a/b"] {
        assert_ne!(once_key(other), key);
    }
    for key in [
        "1811754000/seconds",
        "1811754000.5/seconds",
        "2027-05-31/no-time-of-day",
        "2027-05-31T09:00:00/no-zone",
        "20270531T0900/no-zone",
        "2027-13-31T09:00:00Z/no-month",
        "2027-05-31T09:00:00Z/",
        "1969-12-31T23:59:59Z/before-any-id",
    ] {
        assert_eq!(key.parse::<Key>(), Err(KeyError::MalformedTime), "{key}");
    }
}
