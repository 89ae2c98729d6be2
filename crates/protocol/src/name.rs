//! How a request is named in text.
//!
//! An id is unique only with its submitter: two cooperatives that use one key get one id. So a request's
//! **name** is `SUBMITTER.ID`, which needs no escape in an address, a file's name, a shell or a CSV cell.
//! A bare id is short for the name of a cooperative's own request, and never stands for another's.

use std::{fmt, str::FromStr};

use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{CooperativeId, ParseError, RequestId, RequestKey};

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
}

impl RequestKey {
    /// Its name, which is unique in the network.
    pub fn name(self) -> RequestName {
        RequestName { submitter: Some(self.submitter), id: self.id }
    }

    /// What the cooperative `own` calls it.
    pub fn name_at(self, own: CooperativeId) -> RequestName {
        RequestName { submitter: Some(self.submitter).filter(|&it| it != own), id: self.id }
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
