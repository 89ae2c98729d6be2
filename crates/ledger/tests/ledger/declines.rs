//! A debit is declined if, and only if, it would not fit with every undecided transfer released. Format 3 is shown beside that.

use tallyport_protocol::{Cap, Change};

use crate::{caps::with_agent, harness::council::chartered_in};

const EXPIRE: &str = "settle \n run 60000 0 \n block 0 0 0";

#[test]
fn a_reservation_declines_a_debit_and_an_undecided_transfer_only_puts_it_off() {
    for (format, refusal) in [(3, "funds_held"), (4, "insufficient_funds")] {
        let script = format!(
            "
            send r reserve 60 0:0=50 -> 0:1=50
            sign slow 0:0=30 -> 1:0=30
            insist slow
            sign early 0:0=51 -> 0:2=51
            sign fits 0:0=50 -> 0:2=50
            sign over 0:0=51 -> 0:2=51
            sign drawn 1:0=1 0:0=51 -> 1:2=52
            submit early slow fits over
            expect early {refusal} at leg 0
            expect fits funds_held at leg 0
            expect over {refusal} at leg 0
            submit drawn
            deliver 1>0 0>1
            expect drawn {refusal} at leg 1
            "
        );
        chartered_in(format).play(&script).play(EXPIRE).aftermath();
    }
}

#[test]
fn an_undecided_answer_would_only_go_back_to_its_reservation() {
    let script = "
        send r reserve 60 0:0=50 -> 1:0=50
        settle
        send yes accept r 0:0=20 -> 1:0=20
        deliver 1>0
        send over 0:0=51 -> 0:2=51
        expect over insufficient_funds at leg 0";
    chartered_in(4).play(script).aftermath();
}

#[test]
fn a_cap_declines_only_what_would_pass_it_whatever_became_of_the_undecided() {
    for (format, refusal) in [(3, "over_net_debit_cap"), (4, "funds_held")] {
        let script = format!(
            "
            send r reserve 60 0:3=10 -> 3:0=10
            send ice freeze 1:0
            settle
            sign doomed 0:0=30 -> 1:0=30
            sign fits 0:1=40 -> 3:1=40
            sign over 0:2=41 -> 3:1=41
            submit doomed fits over
            expect fits {refusal} at leg 0
            expect over over_net_debit_cap at leg 0
            settle
            expect doomed account_frozen at leg 1
            send again 0:1=40 -> 3:1=40
            expect again committed
            "
        );
        with_agent(format).cap(0, Cap::NetDebitCap, 50).play(&script).play(EXPIRE).aftermath();
    }
}

#[test]
fn a_hold_of_funds_hides_no_final_refusal_and_the_rule_begins_with_the_switch() {
    let mut world = with_agent(3);
    world.cap(0, Cap::NetDebitCap, 60).play(
        "
        sign slow 0:0=50 -> 1:0=50
        insist slow
        submit slow
        send before 0:0=61 -> 3:0=61
        expect before funds_held at leg 0",
    );
    world.amend(&[0, 1, 2], Change::Format { format: 4 }).play(
        "
        restart 0
        send capped 0:0=61 -> 3:0=61
        expect capped over_net_debit_cap at leg 0
        send second 0:0=60 0:1=101 -> 0:2=161
        expect second insufficient_funds at leg 1",
    );
    world.aftermath();
}
