//! Which request a command is about.
//!
//! An id alone does not say: one key can be used with several bodies, and by several cooperatives. So
//! every `lookup` and `retry` that is printed names the submitter and the body too, and a bare id is
//! taken for a request only if that leaves no choice.

use std::{fmt, str::FromStr};

use tallyport_protocol::{Action, Domain, Lasting, Request, RequestKey};

const BODY: Domain = Domain::new("tallyport body fingerprint");

/// A short name for what a request asks for. A request and its cancellation have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Body(u64);

impl Body {
    pub fn of(action: &Action) -> Self {
        Self(u64::from_be_bytes(
            *BODY
                .hash(&Lasting(&action.without_names()))
                .0
                .first_chunk()
                .expect("a digest is longer"),
        ))
    }
}

impl fmt::Display for Body {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Body {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(Self).ok_or("expected the 16 hexadecimal digits that a command printed")
    }
}

/// An id, its submitter, and the body that is meant if one is.
#[derive(Clone, Copy)]
pub struct Question {
    pub key: RequestKey,
    pub body: Option<Body>,
}

impl From<&Request> for Question {
    fn from(request: &Request) -> Self {
        Self { key: request.key, body: Some(Body::of(&request.action)) }
    }
}

/// The arguments of a `lookup` or a `retry` that asks it.
impl fmt::Display for Question {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} --as {}", self.key.id, self.key.submitter)?;
        self.body.map_or(Ok(()), |body| write!(f, " --body {body}"))
    }
}
