//! How a request is named in text.
//!
//! An id is unique only with its submitter: two cooperatives that use one key get one id. So a request's
//! **name** is `SUBMITTER.ID`, which needs no escape in an address, a file's name, a shell or a CSV cell.
//! A bare id is short for the name of a cooperative's own request, and never stands for another's.
//!
//! Where another cooperative needs a UUID for it, as in an entry, a request has an **alias**. That has the id's
//! time, and its other bits are a hash of the submitter and the id. It is of version 5, as no id is: those are 7 or 8.

use std::{fmt, str::FromStr};

use serde_with::{DeserializeFromStr, SerializeDisplay};
use uuid::{Builder, Uuid, Version};

use crate::{CooperativeId, Domain, ParseError, RequestId, RequestKey};

const ALIAS: Domain = Domain::new("tallyport request alias");

/// A request's name, or a bare id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct RequestName {
    /// None if it is a bare id.
    pub submitter: Option<CooperativeId>,
    /// The id that the submitter chose.
    pub id: RequestId,
}

impl RequestName {
    /// The request that it stands for, among those who act for the cooperative `own`.
    pub fn key(self, own: CooperativeId) -> RequestKey {
        RequestKey { submitter: self.submitter.unwrap_or(own), id: self.id }
    }

    /// Whether it has an alias in place of an id. Only an entry of the request leads back from that.
    pub fn is_alias(self) -> bool {
        Uuid::from_bytes(self.id.0).get_version() == Some(Version::Sha1)
    }
}

impl RequestKey {
    /// Its name, which is unique in the network.
    pub fn name(self) -> RequestName {
        RequestName { submitter: Some(self.submitter), id: self.id }
    }

    /// A UUID that is unique in the network, and is no request's id.
    pub fn alias(self) -> RequestId {
        let bytes = self.id.with_tail(&ALIAS.hash(&(self.submitter, self.id))).0;
        RequestId(Builder::from_sha1_bytes(bytes).into_uuid().into_bytes())
    }

    /// What the entries of the cooperative `own` call it: the id of an own request, and the alias of any other.
    pub fn id_at(self, own: CooperativeId) -> RequestId {
        if self.submitter == own { self.id } else { self.alias() }
    }
}

impl fmt::Display for RequestName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.submitter.map_or(Ok(()), |submitter| write!(f, "{submitter}."))?;
        self.id.fmt(f)
    }
}

impl FromStr for RequestName {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let read = || match text.split_once('.') {
            None => Some(Self { submitter: None, id: text.parse().ok()? }),
            Some((submitter, id)) => {
                let submitter = Some(CooperativeId(submitter.parse().ok()?));
                Some(Self { submitter, id: id.parse().ok()? })
            }
        };
        read().ok_or_else(|| ParseError::new(text, "a UUID, or a name of the form COOP.UUID"))
    }
}
