//! Spare copies of requests.

use std::time::Duration;

use tallyport_protocol::wire::ToReplica;
use tokio::time::sleep;

use crate::shard::Shard;

#[tokio::test(start_paused = true)]
async fn a_spare_is_proposed_like_any_request_and_is_not_answered_once_it_is_decided() {
    let mut shard = Shard::new(0).await;
    let signed = shard.transfer(shard.wires.true_date_ms(), 1);
    let answers = async |message: fn(_) -> ToReplica| {
        shard.wires.state().decisions.clear();
        shard.ask_all(&message(shard.wires.frames([signed.clone()])));
        sleep(Duration::from_millis(500)).await;
        shard.wires.state().decisions.iter().filter(|it| it.key == signed.request.key).count()
    };
    assert_eq!(answers(ToReplica::SpareFrames).await, 0);
    assert_eq!(answers(ToReplica::SpareFrames).await, 0);
    assert_eq!(answers(ToReplica::Frames).await, 7, "the first spare was decided");
}
