//! The line refuses what has waited for the CPU, and nothing else.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{future::join_all, poll};
use tallyport_client::{Clock, TokioClock};
use tallyport_gateway::dispatcher::line::{Behind, Line};
use tokio::{task::unconstrained, time::advance};

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A line that has had to refuse a call, and so is ready to again.
async fn overloaded() -> (Line, impl Future<Output = ()> + Send, TokioClock) {
    let ((line, moving), clock) = (Line::open(), TokioClock::default());
    line.refuse(&clock).await;
    (line, moving, clock)
}

#[tokio::test(start_paused = true)]
async fn stalls_of_the_thread_get_nothing_refused_until_the_line_has_stood_for_long() {
    let (line, moving, clock) = overloaded().await;
    tokio::spawn(moving);
    advance(millis(1_500)).await;
    for (stall_ms, verdict) in [(1_400, Ok(())), (1_400, Ok(())), (1_500, Err(Behind))] {
        let _connection = line.stand(clock.elapsed());
        advance(millis(stall_ms)).await;
        assert_eq!(line.pass(&clock).await, verdict);
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_is_served_whole_if_the_thread_keeps_up() {
    let ((line, moving), clock) = (Line::open(), TokioClock::default());
    tokio::spawn(moving);
    let verdicts = join_all((0..10_000).map(|_| line.pass(&clock))).await;
    assert!(verdicts.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn while_a_call_has_waited_long_new_ones_are_refused_at_once_and_afterwards_they_are_not() {
    let (line, moving, clock) = overloaded().await;
    let [mut first, mut second, mut third] = [(); 3].map(|()| Box::pin(line.pass(&clock)));
    assert!(poll!(&mut first).is_pending());
    advance(millis(200)).await;
    assert!(poll!(&mut second).is_pending());
    advance(millis(100)).await;
    assert_eq!(poll!(&mut third), Err(Behind).into());

    tokio::spawn(moving);
    assert_eq!([first.await, second.await, line.pass(&clock).await], [Ok(()), Ok(()), Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn connections_that_wait_to_be_served_count_as_calls_in_the_line() {
    let (line, moving, clock) = overloaded().await;
    tokio::spawn(moving);
    let backlog = line.stand(Duration::ZERO);
    advance(millis(300)).await;
    assert_eq!(line.pass(&clock).await, Err(Behind));
    drop(backlog);
    assert_eq!(line.pass(&clock).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_call_whose_turn_comes_too_late_is_refused() {
    let (line, moving, clock) = overloaded().await;
    let mut call = pin!(line.pass(&clock));
    assert!(poll!(&mut call).is_pending());
    advance(millis(1_000)).await;
    tokio::spawn(moving);
    assert_eq!(call.await, Err(Behind));
}

#[tokio::test(start_paused = true)]
async fn calls_that_are_excused_wait_for_as_long_as_it_takes() {
    let (line, moving, clock) = overloaded().await;
    let line = line.excused_by(Arc::new(true.into()));
    let [mut first, mut second] = [(); 2].map(|()| Box::pin(line.pass(&clock)));
    assert!(poll!(&mut first).is_pending());
    advance(millis(1_000)).await;
    assert!(poll!(&mut second).is_pending());
    tokio::spawn(moving);
    assert_eq!([first.await, second.await], [Ok(()), Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_has_left_holds_nobody_up() {
    let (line, moving, clock) = overloaded().await;
    assert!(poll!(Box::pin(line.pass(&clock))).is_pending());
    advance(millis(1_000)).await;
    tokio::spawn(moving);
    assert_eq!(line.pass(&clock).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn one_round_of_the_thread_takes_only_so_much_new_work() {
    let ((line, moving), clock) = (Line::open(), TokioClock::default());
    let mut calls = Vec::from_iter((0..25).map(|_| Box::pin(line.pass(&clock))));
    let mut round = async || {
        let mut passed = 0;
        for mut call in std::mem::take(&mut calls) {
            match poll!(&mut call).is_ready() {
                true => passed += 1,
                false => calls.push(call),
            }
        }
        passed
    };
    let mut moving = pin!(moving);
    for due in [0, 16, 9] {
        assert_eq!(round().await, due);
        assert!(poll!(&mut moving).is_pending());
    }
}

#[tokio::test(start_paused = true)]
async fn one_round_of_the_thread_answers_only_so_many_refusals() {
    let ((line, _), clock) = (Line::open(), TokioClock::default());
    let mut refusals =
        Vec::from_iter((0..160).map(|_| Box::pin(unconstrained(line.refuse(&clock)))));
    for due in [160, 96, 32, 0] {
        for mut refusal in std::mem::take(&mut refusals) {
            if poll!(&mut refusal).is_pending() {
                refusals.push(refusal);
            }
        }
        assert_eq!(refusals.len(), due);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_new_is_taken_while_a_refusal_has_waited_long() {
    let ((line, moving), clock) = (Line::open(), TokioClock::default());
    tokio::spawn(moving);
    let mut refusal = pin!(line.refuse(&clock));
    assert!(poll!(&mut refusal).is_pending());
    advance(millis(300)).await;
    assert_eq!(line.pass(&clock).await, Err(Behind));
}

#[tokio::test(start_paused = true)]
async fn only_the_turns_that_a_round_left_over_are_taken_without_waiting() {
    let ((line, moving), clock) = (Line::open(), TokioClock::default());
    tokio::spawn(moving);
    line.pass(&clock).await.unwrap();
    for _ in 0..15 {
        assert_eq!(poll!(pin!(line.pass(&clock))), Ok(()).into());
    }
    assert!(poll!(pin!(line.pass(&clock))).is_pending());
}
