//! What a text means, by which somebody asks after a request.
//!
//! Paying reads any text that is no dated key as an undated key, and that text may spell a request's name too. There is one
//! rule: **it means the request if that id is used, and otherwise the key.** So it is told that its request never applies only
//! with a proof that the key has not paid.

use std::str::FromStr;

use tallyport_protocol::{CooperativeId, RequestKey, RequestName};

use crate::{Client, Error, Key, KeyError, UndatedKey};

/// What a text can mean. Every lookup parses its text as this.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Sought {
    /// A dated key, which is an id.
    Name(RequestName),
    /// An undated key that spells no name.
    Key(UndatedKey),
    /// `COOP.ID`, or a UUID that is no dated key.
    Either(RequestName, UndatedKey),
}

/// What the ledger shows a text to mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// The request that it names, whose absence is an outcome.
    Request,
    /// The key that this attempt holds.
    Holder(RequestKey),
    /// Maybe a key that is on its way, or has been forgotten. The absence of a request is no outcome.
    Unproved,
}

impl Sought {
    /// The request that it may name.
    pub fn name(&self) -> Option<RequestName> {
        if let Self::Name(name) | Self::Either(name, _) = self { Some(*name) } else { None }
    }

    /// The undated key that it may be.
    pub fn key(&self) -> Option<&UndatedKey> {
        if let Self::Key(key) | Self::Either(_, key) = self { Some(key) } else { None }
    }

    /// Its name, if it is spelled `COOP.ID`.
    pub fn full_name(&self) -> Option<RequestName> {
        self.name().filter(|it| it.submitter.is_some())
    }
}

impl FromStr for Sought {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        Ok(match (text.parse::<RequestName>(), text.parse()?) {
            (_, Key::Dated(key)) => Self::Name(RequestName { submitter: None, id: key.id() }),
            (Ok(name), Key::Undated(key)) => Self::Either(name, key),
            (Err(_), Key::Undated(key)) => Self::Key(key),
        })
    }
}

impl Client {
    /// What a text means to the cooperative `own`. An alias is the caller's to resolve first.
    pub async fn meaning(&self, sought: &Sought, own: CooperativeId) -> Result<Meaning, Error> {
        // An id that is found needs no more of its shard, which may be making no blocks.
        if let Sought::Either(name, _) = sought
            && !name.is_alias()
        {
            match self.find(name.key(own)).await {
                Ok(Some(_)) => return Ok(Meaning::Request),
                Ok(None) | Err(Error::NeverDecided(_) | Error::Unknown { too_old: true, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        self.meaning_as_key(sought, own).await
    }

    /// The same for a text whose id no request has.
    pub async fn meaning_as_key(
        &self,
        sought: &Sought,
        own: CooperativeId,
    ) -> Result<Meaning, Error> {
        let Some(key) = sought.key() else { return Ok(Meaning::Request) };
        let found = self.key_record(own, key).await?;
        if let Some(record) = found.and_then(|it| it.record) {
            return Ok(Meaning::Holder(RequestKey { submitter: own, id: record.holder }));
        }
        // A key was not used before the id in it was made.
        let forgotten_ms = found.map_or(0, |it| it.forgotten_ms);
        Ok(match sought.full_name() {
            Some(name) if name.id.time_ms() >= forgotten_ms => Meaning::Request,
            _ => Meaning::Unproved,
        })
    }
}
