//! Fetching the proof that a return needs.

use tallyport_protocol::{Malformed, ReturnEvidence, SignedRequest};

use crate::{Client, Error};

impl Client {
    /// Gives a return the evidence without which it cannot be [submitted](Self::submit).
    ///
    /// A liar can deny the credit, or prove it through more headers than usual. So each replica is then asked first
    /// in turn, and the shortest proof is taken.
    pub async fn add_evidence(&self, signed: &mut SignedRequest) -> Result<(), Error> {
        let Some(returned) = signed.request.as_return() else { return Ok(()) };
        let (payee, number) = (signed.request.key.submitter, returned.entry);
        let mut proofs = Vec::new();
        for first in [None].into_iter().chain(self.readable(payee)?.replicas().map(Some)) {
            let mut feed = self.feed(payee, number.saturating_sub(1))?;
            feed.look_back(number, first.into_iter().collect());
            let extracts = feed.next().await?.extracts;
            let found =
                extracts.first().and_then(|it| ReturnEvidence::new(it.credit(number).ok()?));
            let is_usual = found.as_ref().is_some_and(|it| it.excess_weight() == 0);
            proofs.extend(found.filter(|it| it.is_allowed_in(self.network())));
            if is_usual {
                break;
            }
        }
        let shortest = proofs.into_iter().min_by_key(ReturnEvidence::excess_weight);
        signed.evidence = Some(shortest.ok_or(Malformed::Evidence)?);
        Ok(())
    }
}
