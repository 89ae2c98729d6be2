//! Holding a header that others say is final against this replica's own final blocks.
//!
//! A header is compared with the tip, and with the final block of its own height if the log still has
//! that one. So an older one, which does not [show its conflict](Header::conflicts_with) with the tip, passes.

use futures::future::try_join_all;
use tallyport_protocol::{Certified, Finality, Fork, Header, decode};
use tallyport_store::Log;

use super::{Chain, Gap, Logged};
use crate::{Error, storage::recovery::Record};

impl Chain {
    /// Whether a header of this shard is known not to be on the final chain.
    pub fn contradicts(&self, header: &Header) -> bool {
        let own = self.logged_from(header.height).next();
        self.tip().conflicts_with(header) || own.is_some_and(|own| own.digest != header.digest())
    }

    /// Returns the work of making the proof against a verified header that the chain
    /// [contradicts](Self::contradicts). It finds none if the log cannot be read so far back.
    pub fn prove_fork(
        &self,
        rival: Certified,
        log: &Log,
    ) -> impl Future<Output = Result<Option<Fork>, Error>> + use<> {
        let tip = self.certified().filter(|tip| tip.header.conflicts_with(&rival.header));
        let (mut reads, mut certificate) = (Vec::new(), None);
        for logged in self.logged_from(rival.header.height) {
            if tip.is_some() || certificate.is_some() {
                break;
            }
            reads.push(log.read(logged.position));
            certificate = logged.certificate.clone();
        }
        async move {
            let headers = try_join_all(reads).await?.into_iter().map(|bytes| {
                let Ok(Record::Block(block)) = decode(&bytes?) else { return None };
                Some(block.header.clone())
            });
            let own = headers.collect::<Option<Vec<_>>>().and_then(|mut ancestors| {
                let read =
                    || Some(Certified { header: ancestors.pop()?, certificate: certificate? });
                Some(Finality { certified: tip.or_else(read)?, ancestors })
            });
            Ok(own.map(|own| Fork([own, Finality { ancestors: Vec::new(), certified: rival }])))
        }
    }

    /// The proof, if the certificate that is to be applied next is of a block that does not descend from the tip.
    pub fn forked(&self) -> Option<Fork> {
        let (_, (digest, certificate)) = self.waiting.first_key_value()?;
        self.lineage(*digest).err().filter(|&gap| gap == Gap::Forked)?;
        let header = self.candidate(digest)?.header.clone();
        let (mut ancestors, mut lowest) = (Vec::new(), &header);
        while lowest.height > self.tip().height + 1 {
            lowest = &self.candidate(&lowest.parent)?.header;
            ancestors.push(lowest.clone());
        }
        ancestors.reverse();
        let own = Finality { ancestors: Vec::new(), certified: self.certified()? };
        let certified = Certified { header, certificate: certificate.clone() };
        Some(Fork([own, Finality { ancestors, certified }]))
    }

    /// The final blocks from this height on, or none if the log does not reach back so far.
    fn logged_from(&self, height: u64) -> impl Iterator<Item = &Logged> {
        height.checked_sub(1).and_then(|before| self.logged_after(before)).into_iter().flatten()
    }
}
