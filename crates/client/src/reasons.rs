//! The reasons for an abort, in the words that people are shown.

use tallyport_protocol::{Network, Purpose, Reason, Request};

/// What a reason means, and what would help.
pub fn explain(network: &Network, request: &Request, reason: Reason, leg: u16) -> String {
    let account = request.account_of(leg);
    let it = account.map_or(format!("the account of leg {leg}"), |id| format!("account {id}"));
    let purpose = request.purpose();
    match reason {
        Reason::InsufficientFunds if purpose.answered_reservation().is_some() => {
            "the reservation is for less than that.".to_owned()
        }
        Reason::FundsHeld if purpose.answered_reservation().is_some() => {
            "another answer to the reservation was under way. If that fails, a new one may work."
                .to_owned()
        }
        Reason::LimitReached if matches!(purpose, Purpose::Reserve { .. }) => {
            "the cooperative has as many reservations and returns as its limit allows.".to_owned()
        }
        Reason::InsufficientFunds => format!("{it} does not have that much. What is reserved does not count."),
        Reason::FundsHeld => format!(
            "{it} has the money, but it is held for other transfers, or they fill its cooperative's cap. A new transfer may work soon."
        ),
        Reason::UnknownAccount => format!("{it} does not exist."),
        Reason::AccountFrozen => format!("{it} is frozen until its cooperative unfreezes it."),
        Reason::AccountBlocked => format!("{it} cannot pay until its cooperative unfreezes it."),
        Reason::OverMaxPayment => {
            format!("{it} would get more than the payer's cooperative may pay at once.")
        }
        Reason::OverNetDebitCap => format!(
            "it would take the cooperative of {it} beyond its net debit cap. Credits or a settlement make room for a new transfer."
        ),
        Reason::AccountClosed => format!("{it} is closed for good."),
        Reason::AccountExists => format!("{it} exists, or once did. No number is used twice."),
        Reason::AccountInUse => format!("{it} still has money, or a transfer under way."),
        Reason::NotSigned if request.is_cancellation() => {
            "it was cancelled, since a co-payer had not signed it in time.".to_owned()
        }
        Reason::NotSigned if request.needs_agent() => {
            "the settlement agent has not signed it with its present key.".to_owned()
        }
        Reason::LimitReached if request.needs_agent() => {
            "the council's limit does not let that much be issued to the cooperative.".to_owned()
        }
        Reason::LimitReached if request.transfer().is_some() => {
            "the cooperative has as many records of returns and reservations as its limit allows."
                .to_owned()
        }
        Reason::NotSigned => {
            format!("the cooperative of {it} has not signed it with its present key.")
        }
        Reason::LimitReached => {
            "the cooperative has as many accounts as its limit allows.".to_owned()
        }
        Reason::NotReturnable => {
            "other returns have left less of the credit than that, or it is over 30 days old."
                .to_owned()
        }
        Reason::NoSuchReservation => "the reservation has ended, or was never made.".to_owned(),
        Reason::CooperativeSuspended => {
            format!("the council has suspended the cooperative of {it}.")
        }
        Reason::Expired => "the request came too late, was dated ahead, or found no room at its shard. Check this machine's clock, and make a new one.".to_owned(),
        Reason::ShardUnavailable => {
            let shard = request.unavailable_shard(network, leg);
            let shard = shard.map_or("the shard".to_owned(), |shard| format!("shard {shard}"));
            match request.transfer() {
                Some(_) => format!(
                    "{shard}, which keeps {it}, is not answering. Make a new transfer when it is."
                ),
                None => format!(
                    "{shard}, which could still pay {it}, is not answering. Try again when it is."
                ),
            }
        }
    }
}
