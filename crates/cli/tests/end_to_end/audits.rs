//! An audit says that it has checked every account only if it has.

use tallyport_protocol::ShardId;

use crate::{
    amendments::{all_vote_in_epoch, party},
    harness::{Scratch, TWO_SHARDS, eventually, replica},
};

#[test]
fn an_audit_that_finds_a_moving_cooperative_on_neither_shard_has_no_finding() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(&format!("{TWO_SHARDS} --no-gateways"));
    let (replicas, lagging) = (scratch.replicas(), replica("0-6"));
    // Its state is then a certified one, from before the move.
    scratch.json("transfer --from 0:1=1.00 --to 2:1=1.00", 0);
    all_vote_in_epoch(&scratch, 0);
    replicas.kill(lagging).unwrap();
    scratch.json("amend --timeout 100 move 1 --to 0", 0);
    let others = || ShardId(0).replicas().filter(|&it| it != lagging);
    others().for_each(|it| replicas.kill(it).unwrap());
    replicas.restart(lagging).unwrap();

    // This auditor has seen no later block of the destination.
    party(&scratch, "auditor", 0);
    scratch.shell("cp tallyport-dev/auditor.key auditor").exits(0);
    eventually("the audit names the cooperative", || {
        let audit = scratch.run("audit --dir auditor --timeout 3").exits(3);
        (audit.stdout + &audit.stderr).contains("cooperative 1 is between two shards")
    });
    others().for_each(|it| replicas.restart(it).unwrap());
    assert_eq!(scratch.json("audit --dir auditor --timeout 100", 0)["accounts"], 80);
}
