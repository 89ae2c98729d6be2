//! Fetching the proof that a return needs.

use tallyport_protocol::{Malformed, ReturnEvidence, SignedRequest};

use crate::{Client, Error};

impl Client {
    /// Gives a return the evidence without which it cannot be [submitted](Self::submit).
    ///
    /// A liar can deny the credit, or prove it through too many headers. So each replica is then asked first in turn.
    pub async fn add_evidence(&self, signed: &mut SignedRequest) -> Result<(), Error> {
        let Some(returned) = signed.request.as_return() else { return Ok(()) };
        let (payee, number) = (signed.request.key.submitter, returned.entry);
        for first in [None].into_iter().chain(self.readable(payee)?.replicas().map(Some)) {
            let mut feed = self.feed(payee, number.saturating_sub(1))?;
            feed.look_back(number, first.into_iter().collect());
            let extracts = feed.next().await?.extracts;
            signed.evidence =
                extracts.first().and_then(|it| ReturnEvidence::new(it.credit(number).ok()?));
            if signed.evidence.is_some() {
                return Ok(());
            }
        }
        Err(Malformed::Evidence.into())
    }
}
