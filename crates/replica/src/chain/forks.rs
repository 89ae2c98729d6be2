//! Holding a header that others say is final against this replica's own final blocks.
//!
//! A header is compared with the tip, and with the final block of its own height if the log still has
//! that one. So an older one, which does not [show its conflict](Header::conflicts_with) with the tip, passes.

use std::sync::Arc;

use futures::future::try_join_all;
use tallyport_protocol::{Block, Certificate, Certified, Finality, Fork, Header, Network, decode};
use tallyport_store::Log;

use super::{Chain, Gap, Logged};
use crate::{Error, records::Record};

impl Chain {
    /// Whether a header of this shard is known not to be on the final chain.
    pub fn contradicts(&self, header: &Header) -> bool {
        let own = self.logged_from(header.height).next();
        self.tip().conflicts_with(header) || own.is_some_and(|own| own.digest != header.digest())
    }

    /// Whether a retired key has signed this header, and it cannot be on the final chain.
    pub fn has_given_up(&self, network: &Network, certified: &Certified) -> bool {
        let (header, tip) = (&certified.header, self.tip());
        certified.is_in_doubt(network)
            && (self.contradicts(header) || (header.view < tip.view && header.height > tip.height))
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
        let (_, (digest, certificate, _)) = self.waiting.first_key_value()?;
        self.lineage(*digest).err().filter(|&gap| gap == Gap::Forked)?;
        let header = self.candidate(digest)?.header.clone();
        let (mut ancestors, mut lowest) = (Vec::new(), &header);
        while lowest.height > self.tip().height + 1 {
            lowest = &self.candidate(&lowest.parent)?.header;
            ancestors.push(lowest.clone());
        }
        ancestors.reverse();
        let certified = Certified { header, certificate: certificate.clone() };
        self.fork_from_tip(Finality { ancestors, certified })
    }

    /// What would prove a fork, if a peer's final blocks are true and go on from another block than the tip.
    /// Those need never become candidates, since they can be of earlier views than the tip.
    pub fn forked_by(&self, blocks: &[(Arc<Block>, Option<Certificate>)]) -> Option<Fork> {
        let next = blocks.iter().position(|(it, _)| it.header.height == self.tip().height + 1);
        let blocks = &blocks[next.filter(|&next| blocks[next].0.header.parent != self.tip)?..];
        let (last, certificate) =
            (0..).zip(blocks).find_map(|(at, it)| Some((at, it.1.clone()?)))?;
        let ancestors = blocks[..last].iter().map(|(it, _)| it.header.clone()).collect();
        let certified = Certified { header: blocks[last].0.header.clone(), certificate };
        self.fork_from_tip(Finality { ancestors, certified })
    }

    fn fork_from_tip(&self, rival: Finality) -> Option<Fork> {
        Some(Fork([Finality { ancestors: Vec::new(), certified: self.certified()? }, rival]))
    }

    /// The final blocks from this height on, or none if the log does not reach back so far.
    fn logged_from(&self, height: u64) -> impl Iterator<Item = &Logged> {
        height.checked_sub(1).and_then(|before| self.logged_after(before)).into_iter().flatten()
    }
}
