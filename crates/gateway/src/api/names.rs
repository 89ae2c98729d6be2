//! Which request an address names.
//!
//! A gateway can show only its own cooperative's requests, and a bare id means one of those. Another's
//! is never looked up under its id, which an own request may have too. An alias is looked for in the entries and
//! the notices, so a payee may hand its entry's `transfer`, or its notice's `reservation`, to the payer.
//!
//! Any text but a dated key [may be an undated key](Sought) too, so its absence as an id need not be an outcome.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, de::Error as _};
use tallyport_client::{Error, Meaning, Sought};
use tallyport_protocol::{RequestId, RequestKey, RequestName};
use utoipa::IntoParams;

use super::{
    problem::{Answer, Kind, Problem},
    shapes::Id,
};
use crate::{
    Gateway,
    dispatcher::{Deadline, Refusal},
    knowledge::Knowledge,
};

#[derive(Deserialize, IntoParams)]
#[into_params(names("id"), parameter_in = Path)]
pub struct Name(
    /// The id of an own request, or an entry's `transfer`. A name, `SUBMITTER.ID`, is taken too.
    #[param(value_type = Id)]
    Spelled,
);

struct Spelled {
    name: RequestName,
    sought: Sought,
}

impl<'de> Deserialize<'de> for Spelled {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let name = text.parse().map_err(D::Error::custom)?;
        Ok(Self { name, sought: text.parse().map_err(D::Error::custom)? })
    }
}

impl From<RequestName> for Name {
    fn from(name: RequestName) -> Self {
        Self(Spelled { name, sought: Sought::Name(name) })
    }
}

impl Name {
    /// For an id that no own request has: whether the caller may mean an undated key, of which that says nothing.
    pub async fn may_be_key(&self, gateway: &Gateway, deadline: Deadline) -> Answer<bool> {
        let (sought, own) = (&self.0.sought, gateway.dispatcher.cooperative);
        if sought.full_name().is_none() {
            return Ok(sought.key().is_some());
        }
        let meaning = in_time(gateway, deadline, |_| gateway.client().meaning_as_key(sought, own));
        Ok(meaning.await.map_err(unanswered)? != Meaning::Request)
    }

    /// Its id, provided that it is an own request's.
    pub async fn own_id(&self, gateway: &Gateway, deadline: Deadline) -> Answer<RequestId> {
        let key = match self.0.name.is_alias() {
            true => self.resolve(gateway, deadline).await?,
            false => self.0.name.key(gateway.dispatcher.cooperative),
        };
        if key.submitter == gateway.dispatcher.cooperative { Ok(key.id) } else { Err(foreign(key)) }
    }

    /// The request that an alias stands for.
    async fn resolve(&self, gateway: &Gateway, deadline: Deadline) -> Answer<RequestKey> {
        let found = in_time(gateway, deadline, |known| async move {
            known.reservations.resolve(self.0.name, &known.entries.statements).await
        });
        found.await.map_err(unanswered)?.ok_or_else(|| {
            Kind::NotFound.because(format!(
                "{} is an alias, and the cooperative has no entry or notice of its request. Ask \
                 by the request's name",
                self.0.name.id
            ))
        })
    }

    /// For an id that no own request has. It fails if the caller may mean another cooperative's transfer, whose
    /// payer has passed on the bare id.
    pub async fn check_not_foreign(&self, gateway: &Gateway, deadline: Deadline) -> Answer<()> {
        if self.0.name.submitter.is_some() {
            return Ok(());
        }
        let statements = &gateway.known().entries.statements;
        let entries = gateway.dispatcher.in_time(deadline, statements.glance(self.0.name)).await?;
        entries.first().map_or(Ok(()), |entry| Err(foreign(entry.key)))
    }

    /// Why there is no own request to show.
    pub async fn not_here(&self, gateway: &Gateway, deadline: Deadline) -> Problem {
        let (own, id) = (gateway.dispatcher.cooperative, self.0.name.id);
        self.check_not_foreign(gateway, deadline).await.err().unwrap_or_else(|| {
            Kind::NotFound.because(format!(
                "cooperative {own} has no request {id} that is open here or has been decided. This \
                 says nothing of any other cooperative's, or of an undated key: see /v1/transfers?key="
            ))
        })
    }
}

/// Runs a search until the call's deadline, and not beyond a resume. A repeat goes on where it stopped.
pub async fn in_time<T, F: Future<Output = Result<T, Error>>>(
    gateway: &Gateway,
    deadline: Deadline,
    search: impl FnOnce(Arc<Knowledge>) -> F,
) -> Result<T, Error> {
    let known = gateway.known();
    let search = gateway.client().unless_resumed(&known.network, Box::pin(search(known.clone())));
    gateway.dispatcher.by(deadline.ends, search).await.ok_or(Error::Unfinished)??
}

/// A search that failed. It is never the 410 of a pruned cursor, which would pass for a final answer.
pub fn unanswered(error: Error) -> Problem {
    Refusal::Client(error).into()
}

fn foreign(key: RequestKey) -> Problem {
    let (name, submitter) = (key.name(), key.submitter);
    Kind::ForeignRequest.because(format!("request {name} is cooperative {submitter}'s"))
}
