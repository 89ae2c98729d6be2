//! The commands for ISO 20022. `clients/python/tests/test_iso20022.py` tests the messages, with an outside library.

use std::fs;

use jiff::Timestamp;
use tallyport_client::{Heights, unix_ms};

use super::caller::Caller;
use crate::{
    harness::{ONE_SHARD, OPENING, Scratch, TWO_SHARDS, eventually},
    quick_start::{matches, steps_of},
};

/// Writes a pacs.008 of 12.50 from 1:7, as `pay.xml`.
pub fn write_payment(scratch: &Scratch, id: &str, time_ms: u64) {
    let time = Timestamp::from_millisecond(time_ms as i64).unwrap();
    let message = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><FIToFICstmrCdtTrf>
        <GrpHdr><MsgId>M-1</MsgId><CreDtTm>{time}</CreDtTm><NbOfTxs>1</NbOfTxs>
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
        <CdtTrfTxInf><PmtId><EndToEndId>E-1</EndToEndId><TxId>{id}</TxId></PmtId>
        <IntrBkSttlmAmt Ccy='EUR'>12.50</IntrBkSttlmAmt><AccptncDtTm>{time}</AccptncDtTm><ChrgBr>SLEV</ChrgBr>
        <Dbtr/><DbtrAcct><Id><Othr><Id>1:7</Id></Othr></Id></DbtrAcct>
        <DbtrAgt><FinInstnId/></DbtrAgt><CdtrAgt><FinInstnId/></CdtrAgt>
        <Cdtr/><CdtrAcct><Id><Othr><Id>2:9</Id></Othr></Id></CdtrAcct>
        </CdtTrfTxInf></FIToFICstmrCdtTrf></Document>"
    );
    fs::write(scratch.path("pay.xml"), message).unwrap();
}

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

#[test]
fn a_time_that_home_has_forgotten_is_rejected_only_once_no_copy_can_pay() {
    let scratch = Scratch::new();
    scratch.create_with_rules(|rules| {
        (rules.remembered_ids, rules.id_limit, rules.outage_grace_ms) = (4, 128, 0);
    });
    let _dev = scratch.dev("--gateways 1");
    scratch.json("amend currency EUR", 0);
    let send = |id, time_ms| {
        write_payment(&scratch, id, time_ms);
        let mut last = None;
        eventually("it has an outcome", || {
            last.insert(scratch.run("iso20022 send pay.xml --as 1")).code != Some(3)
        });
        last.unwrap()
    };
    let (caller, late_ms) = (Caller::spending(&scratch, 1), unix_ms() - 101_000);
    for time_ms in [late_ms - 1_000, late_ms + 1_000] {
        caller.pay(&format!("{time_ms}/other"), "1:1", "2:1", 1).is_problem(402, "expired");
    }
    send("paid", unix_ms()).exits(0);
    (0..8).for_each(|number| drop(caller.pay(&number.to_string(), "1:2", "2:2", 1).is(200)));
    caller.pay(&format!("{late_ms}/other"), "1:1", "2:1", 1).is_problem(402, "too_late");

    send("paid", late_ms).exits(0).says("ACSC");
    for time_ms in [late_ms, unix_ms()] {
        send("unpaid", time_ms).exits(1).says("AB01");
    }
    assert_eq!(scratch.balance("1:7"), (OPENING - 1_250, 0));
}
