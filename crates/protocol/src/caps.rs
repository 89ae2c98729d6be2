//! Caps on what a cooperative pays to others, its position against them, and the settlement agent's orders.
//!
//! The council states caps by [amendment](crate::Change::Cap). The agent needs neither the council nor the cooperative's key,
//! which may be the thief's: its [`Order`] proves itself, and is a block's [step](crate::Step). The ledger's `commit/caps.rs` has the rule.

use std::fmt;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, CooperativeId, Digest, Domain, MAX_EXACT, Network, PublicKey, SecretKey, Signature,
};

const ORDER: Domain = Domain::new("tallyport agent's order");

/// One of a cooperative's two caps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cap {
    /// The most that one transfer may pay of its money to one account of another cooperative.
    MaxPayment,
    /// The most that its [net debit](NetPosition::net_debit) may be after a new debit or hold.
    NetDebitCap,
}

impl Cap {
    /// Both, in the order of their [indexes](Self::index).
    pub const ALL: [Self; 2] = [Self::MaxPayment, Self::NetDebitCap];

    /// What an amendment or an order states in order to lift a cap.
    pub const NONE: Amount = Amount::MAX;

    /// Its place in a pair of caps.
    #[inline]
    pub fn index(self) -> usize {
        self as usize
    }

    /// The cap that a stated amount stands for.
    pub fn stated(amount: Amount) -> Option<Amount> {
        (amount < Self::NONE).then_some(amount)
    }
}

impl fmt::Display for Cap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::MaxPayment => "maximum payment",
            Self::NetDebitCap => "net debit cap",
        })
    }
}

/// Where a cooperative stands against all others together, in minor units. Its [leaf](crate::Resident) has it from format 3 on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct NetPosition {
    /// What it has paid to others since format 3 began, less the credits from them that its shard has applied.
    pub paid: i64,
    /// What its undecided transfers and its reservations hold for others.
    pub held: Amount,
    /// The sum of its settlements.
    pub settled: i64,
    /// How many there have been.
    pub settlements: u64,
    /// The amount of the latest.
    pub last_settlement: i64,
    /// The council's caps, by [index](Cap::index). Until it states one, that is the predecessor network's.
    pub caps: [Option<Amount>; 2],
    /// The agent's. The lower of the two counts.
    pub agents_caps: [Option<Amount>; 2],
    /// How often the agent has set one.
    pub cap_orders: u64,
}

impl NetPosition {
    /// What the net debit cap bounds. It is negative if the others owe the cooperative.
    #[inline]
    pub fn net_debit(&self) -> i64 {
        self.paid.saturating_sub(self.settled).saturating_add_unsigned(self.held.0)
    }

    /// The cap in force.
    #[inline]
    pub fn cap(&self, cap: Cap) -> Option<Amount> {
        match (self.caps[cap.index()], self.agents_caps[cap.index()]) {
            (Some(councils), Some(agents)) => Some(councils.min(agents)),
            (councils, agents) => councils.or(agents),
        }
    }

    /// Whether a payment of this much to one account of another cooperative is within both caps.
    #[inline]
    pub fn allows(&self, amount: Amount) -> bool {
        self.cap(Cap::MaxPayment).is_none_or(|most| amount <= most)
            && self.headroom().is_none_or(|room| amount.0.cast_signed() <= room)
    }

    /// How much more it may pay to others or hold for them. It is negative if it is beyond its cap already.
    #[inline]
    pub fn headroom(&self) -> Option<i64> {
        Some(self.cap(Cap::NetDebitCap)?.0.cast_signed().saturating_sub(self.net_debit()))
    }

    /// [`Self::net_debit`] and [`Self::headroom`] for JSON, in which they stop at 2^53 - 1 either way. Only
    /// settlements as large as all the money that there can be take them further.
    pub fn for_json(&self) -> (i64, Option<i64>) {
        let most = MAX_EXACT.cast_signed();
        (self.net_debit().clamp(-most, most), self.headroom().map(|it| it.clamp(-most, most)))
    }

    /// The share of its net debit cap that it has used, from 0 up. A cap of 0 is used up until the cooperative is in credit.
    pub fn used(&self) -> Option<f64> {
        let (cap, net_debit) = (self.cap(Cap::NetDebitCap)?, self.net_debit());
        Some(match cap {
            _ if net_debit < 0 => 0.0,
            Amount::ZERO => 1.0,
            Amount(cap) => net_debit as f64 / cap as f64,
        })
    }

    /// The number that the next order of this kind must have. Each kind has its own, so no settlement delays a lower cap.
    pub fn next_number(&self, instruction: Instruction) -> u64 {
        1 + match instruction {
            Instruction::Settle(_) => self.settlements,
            Instruction::Cap(..) => self.cap_orders,
        }
    }

    /// The position after an order. `None` if it is out of turn, or would take the sum of the settlements beyond 2^53 - 1.
    pub fn after(mut self, number: u64, instruction: Instruction) -> Option<Self> {
        if number != self.next_number(instruction) {
            return None;
        }
        match instruction {
            Instruction::Settle(amount) => {
                let fits = |sum: &i64| sum.unsigned_abs() <= MAX_EXACT;
                self.settled = self.settled.checked_add(amount).filter(fits)?;
                (self.settlements, self.last_settlement) = (number, amount);
            }
            Instruction::Cap(cap, amount) => {
                (self.cap_orders, self.agents_caps[cap.index()]) = (number, Cap::stated(amount));
            }
        }
        Some(self)
    }
}

/// What the settlement agent orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub enum Instruction {
    /// The cooperative has paid this much in, outside the ledger. It is negative if it has been paid out. No balance changes.
    Settle(i64),
    /// Replaces the agent's own figure for a cap. That can never let more through than the council's.
    Cap(Cap, Amount),
}

/// A signed instruction. It applies only as the next of its kind, and so once, however often and wherever it is sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Order {
    /// Whom it is about.
    pub cooperative: CooperativeId,
    /// Its place among that cooperative's orders of its kind, from 1.
    pub number: u64,
    /// What it does.
    pub instruction: Instruction,
    /// It counts only while the directory lists this key for the agent.
    pub agent: PublicKey,
    /// That key's.
    pub signature: Signature,
}

impl Order {
    /// Signs one.
    pub fn sign(
        network: &Network,
        cooperative: CooperativeId,
        number: u64,
        instruction: Instruction,
        agent: &SecretKey,
    ) -> Self {
        let signature = Signature([0; 64]);
        let unsigned = Self { cooperative, number, instruction, agent: agent.public(), signature };
        Self { signature: agent.sign(&unsigned.digest(network)), ..unsigned }
    }

    /// Whether it names the agent of this epoch, and the epoch has orders.
    pub fn is_current(&self, network: &Network) -> bool {
        network.has_format_3() && network.bylaws().agent == Some(self.agent)
    }

    /// Whether a block of this epoch may have it.
    pub fn is_true(&self, network: &Network) -> bool {
        self.is_current(network) && self.agent.signed(&self.digest(network), &self.signature)
    }

    fn digest(&self, network: &Network) -> Digest {
        ORDER.hash(&(network.id(), self.cooperative, self.number, self.instruction))
    }
}
