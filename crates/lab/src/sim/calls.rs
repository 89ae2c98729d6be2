//! From when a cancellation is judged.
//!
//! A repeat shares the cancellation of an earlier call with its id, so what happened since that call excuses it.
//! A call that was refused has sent nothing, and excuses nothing.

use std::{collections::BTreeMap, time::Duration};

use tallyport_client::Error;
use tallyport_protocol::RequestId;

/// When each id's calls began, but for those that were refused. Each list ascends.
#[derive(Default)]
pub struct Calls(BTreeMap<RequestId, Vec<Duration>>);

impl Calls {
    pub fn begin(&mut self, id: RequestId, sent: Duration) {
        self.0.entry(id).or_default().push(sent);
    }

    /// Takes the answer to the call that began at `sent`. Returns when the id's first accepted call began.
    pub fn end<T>(&mut self, id: RequestId, sent: Duration, answer: &Result<T, Error>) -> Duration {
        let calls = self.0.get_mut(&id).expect("the call has begun");
        if matches!(answer, Err(Error::Refused)) {
            calls.remove(calls.binary_search(&sent).expect("the call has begun"));
        }
        calls.first().copied().unwrap_or(sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancellation_is_judged_from_the_first_call_that_was_accepted() {
        let (mut calls, id) = (Calls::default(), RequestId([1; 16]));
        let [refused, accepted, repeat] = [1, 20, 22].map(Duration::from_secs);
        calls.begin(id, refused);
        calls.end::<()>(id, refused, &Err(Error::Refused));
        calls.begin(id, accepted);
        calls.begin(id, repeat);
        assert_eq!(calls.end(id, repeat, &Ok(())), accepted);
        assert_eq!(calls.end(id, accepted, &Ok(())), accepted);
    }
}
