//! Reading a cooperative's position and caps, and giving the settlement agent's orders.

use std::time::Duration;

use tallyport_protocol::{CooperativeId, NetPosition, Order, Step};

use crate::{Client, Error};

/// The pause before a shard that has not obeyed an order is given it again.
const ORDER_PAUSE: Duration = Duration::from_millis(50);

/// A cooperative's position, as of a certified block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvedPosition {
    /// The position and the caps.
    pub position: NetPosition,
    /// That block's [height for the cooperative](tallyport_protocol::Directory::height_for).
    pub height: u64,
}

impl Client {
    /// Reads a position, as of a block no older than any that this client has seen of its shard. The settlement agent may read any.
    /// `None` before format 3, which keeps no positions.
    pub async fn net_position(&self, id: CooperativeId) -> Result<Option<ProvedPosition>, Error> {
        let home = self.network.shard_of(id).ok_or(Error::NoSuchCooperative(id))?;
        if !self.rights.may_read_position(id) {
            return Err(Error::NoKey(id));
        }
        if !self.network.has_format_3() {
            return Ok(None);
        }
        self.answered(Ok((home, self.start(|core, now| core.net_position(now, id))))).await
    }

    /// The same, with all that the shard had committed before this call.
    pub async fn present_position(
        &self,
        id: CooperativeId,
    ) -> Result<Option<ProvedPosition>, Error> {
        self.pulse_of(id).await?;
        self.net_position(id).await
    }

    /// Sends an order until its cooperative's position shows that its number has been used, by it or by another.
    /// It follows the cooperative through a move. After an error the order may still apply.
    pub async fn give_order(&self, order: &Order) -> Result<ProvedPosition, Error> {
        let (clock, id) = (&self.shared.clock, order.cooperative);
        let (deadline, step) =
            (clock.elapsed().saturating_add(self.deadline), Step::Order(order.clone().into()));
        loop {
            let home = self.network.shard_of(id).ok_or(Error::NoSuchCooperative(id))?;
            self.offer_step(home, &step);
            clock.sleep_until(clock.elapsed() + ORDER_PAUSE).await;
            match self.net_position(id).await? {
                Some(it) if it.position.next_number(order.instruction) > order.number => {
                    return Ok(it);
                }
                _ if clock.elapsed() >= deadline => return Err(Error::Unavailable(home)),
                _ => {}
            }
        }
    }
}
