//! What it takes to read a successor's opening file.

use std::io::Cursor;

use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Inheritance, InheritedTable, OnceName, OnceRecord, OnceState,
    OnceTable, OpeningBalances, RequestId,
};

const COOPERATIVES: u32 = 10;
const KEYS_EACH: u32 = 5_000;

#[test]
fn a_shard_holds_only_its_own_keys_and_finds_the_digest_of_all() {
    let record = OnceRecord {
        holder: RequestId([7; 16]),
        state: OnceState::Committed,
        tag: u64::MAX,
        until_ms: 5,
        kept_until_ms: 6,
        steady_until_ms: 7,
    };
    let records = (0..KEYS_EACH).map(|line| (OnceName([1; 16]).line(line.into()), record));
    let table = InheritedTable { floor_ms: 4, records: records.collect() };
    let whose = |id| (CooperativeId(id), OnceTable::Payrolls);
    let tables = (0..COOPERATIVES).map(|id| (whose(id), table.clone())).collect();
    let mut all = OpeningBalances::new(vec![(AccountId::new(0, 1), Amount(5))]).unwrap();
    all.inheritance = Some(Inheritance { tables, ..Inheritance::default() });
    let text = String::from_utf8(all.to_csv()).unwrap();
    let read = |text: &str| OpeningBalances::read(Cursor::new(text), |it| [3, 4].contains(&it.0));

    for text in [&text, &text.replace('\n', "\r\n")] {
        let mut own = None;
        let peak_bytes = allocation_counter::measure(|| own = read(text).ok()).bytes_max;
        // The manual gives a key 80 bytes. The table that is being read is there up to three times.
        assert!(peak_bytes < 5 * 80 * u64::from(KEYS_EACH), "{peak_bytes}");
        let own = own.unwrap();
        assert_eq!(own.opening(), all.opening());
        let kept = [3, 4].map(|id| (whose(id), table.clone()));
        assert_eq!(own.inheritance.unwrap().tables, kept.into());
    }
    // That is a key of another shard.
    read(&text.replacen("committed", "alias", 1)).unwrap_err();
}
