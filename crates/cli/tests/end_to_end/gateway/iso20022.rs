//! The commands for ISO 20022. `clients/python/tests/test_iso20022.py` tests the messages, with an outside library.

use std::fs;

use tallyport_client::Heights;

use crate::{
    harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually},
    quick_start::{matches, steps_of},
};

#[test]
fn the_example_prints_what_its_page_shows() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --currency EUR"));
    let (page, mut codes) = (include_str!("../../../../../docs/iso-20022.md"), Vec::new());
    for (command, shown) in steps_of(page, "shell-session") {
        let mut last = None;
        eventually("it has an outcome", || last.insert(scratch.shell(command)).code != Some(3));
        let ran = last.unwrap();
        assert!(matches(shown, &ran.stdout), "the page shows\n{shown}\nbut {ran:#?}");
        codes.push(ran.code.unwrap());
        if shown.contains("ACSC") {
            let heights = fs::read(scratch.path("tallyport-dev/client/heights.json")).unwrap();
            let heights: Heights = serde_json::from_slice(&heights).unwrap();
            assert_eq!(heights.iter().count(), 2, "a read of either shard could lack the payment");
        }
    }
    // Show an IBAN, write the message, pay, fail to pay more with its key, read.
    assert_eq!(codes, [0, 0, 0, 1, 0]);
    assert_eq!(scratch.balance("1:7"), (OPENING - 1250, 0));

    fs::write(scratch.path("bad.xml"), "<Document>").unwrap();
    scratch.run("iso20022 send bad.xml --as 1").exits(3).says("cut short");
    scratch.run("iso20022 send pay.xml --as 3").exits(3).says("`tallyport gateway` writes");
}

#[test]
fn a_network_without_a_currency_says_how_to_name_one() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    fs::write(scratch.path("any.xml"), "<Document/>").unwrap();
    scratch.run("iso20022 send any.xml --as 1").exits(3).says("amend currency");
}
