//! Following an account's links, which spares its reader a round trip and a whole extract for each.
//!
//! What comes from the store is not checked here, since that would cost a certificate for each entry. A reader takes
//! no replica for a liar because of a false trail. It [asks for the entry by number](super::entries), which finds the damage.

use tallyport_protocol::{
    EntryProof, Series,
    catalog::{Catalog, Summary},
    wire::{MAX_TRAIL, TRAIL_TIME, TrailRequest},
};

use super::{
    History, Reach,
    walk::{Step, Walk},
};
use crate::segment::ANSWER_ANCESTORS;

impl History {
    /// The first entries of a trail. It ends before one that is out of reach, another shard's, or of format 1.
    pub async fn trail(
        &self,
        catalog: &Catalog,
        TrailRequest { cooperative, newest, after, most }: TrailRequest,
        reach: Reach,
    ) -> Vec<EntryProof> {
        let (mut proofs, mut number, mut ancestors) = (Vec::new(), newest, 0);
        let follow = async {
            while number > after
                && proofs.len() < MAX_TRAIL.min(most.into())
                && ancestors < ANSWER_ANCESTORS
                && let Some(proof) = self.entry(catalog, cooperative.into(), number, reach).await
                && !self.may_replace(&proof.finality)
            {
                number = proof.line.movement.previous.number();
                ancestors += proof.finality.ancestors.len();
                proofs.push(proof);
            }
        };
        tokio::select! {
            biased;
            () = follow => {}
            () = self.0.setup.clock.sleep_until(self.now() + TRAIL_TIME) => {}
        }
        proofs
    }

    async fn entry(
        &self,
        catalog: &Catalog,
        series: Series,
        number: u64,
        reach: Reach,
    ) -> Option<EntryProof> {
        let has_it = |summary: &Summary| summary.entries(series).contains(&number);
        let step = Walk::oldest_first(catalog, reach, has_it).next(self, has_it).await?;
        let Step::Segment(summary, reach) = step else { return None };
        let wanted = number..number + 1;
        let extracts = self.extracts(&summary, series, &wanted, 1, reach, |_| Ok(())).await;
        extracts.first()?.entry(number)
    }
}
