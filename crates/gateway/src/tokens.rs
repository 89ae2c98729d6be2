//! Bearer tokens.
//!
//! Each scope has a file with one token on a line, which is made on the first start. To replace a
//! token without a pause, add the new one and restart, then remove the old one and restart. An
//! empty file grants its scope to nobody.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
};

use axum::http::{HeaderMap, header::AUTHORIZATION};

use crate::Error;

/// A shorter token could be guessed.
const MIN_TOKEN_BYTES: usize = 24;

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Questions, and nothing that is signed.
    Read,
    /// Everything.
    Spend,
}

/// The tokens that a gateway accepts.
#[derive(Clone)]
pub struct Tokens(Vec<(Scope, String, blake3::Hash)>);

impl Tokens {
    /// Reads `read.token` and `spend.token` in `folder`, and makes whichever is missing.
    pub fn open(folder: &Path) -> Result<Self, Error> {
        let mut tokens = Vec::new();
        for (scope, name) in [(Scope::Read, "read"), (Scope::Spend, "spend")] {
            let path = folder.join(format!("{name}.token"));
            let lines = read_or_make(&path, name).map_err(|e| Error::file(path, e))?;
            let hashed = |token: String| (scope, token.clone(), blake3::hash(token.as_bytes()));
            tokens.extend(lines.into_iter().map(hashed));
        }
        Ok(Self(tokens))
    }

    /// The first token of a scope.
    pub fn first(&self, scope: Scope) -> Option<&str> {
        self.0.iter().find(|(granted, ..)| *granted == scope).map(|(_, token, _)| token.as_str())
    }

    pub(crate) fn hashes(&self) -> impl Iterator<Item = (blake3::Hash, Scope)> {
        self.0.iter().map(|&(scope, _, hash)| (hash, scope))
    }

    /// What a token allows. Hashes are compared, so the time taken says nothing of any token.
    pub fn scope_of(&self, token: &str) -> Option<Scope> {
        let offered = blake3::hash(token.as_bytes());
        self.0.iter().find(|(.., hash)| *hash == offered).map(|&(scope, ..)| scope)
    }
}

/// The token that a request shows, if it shows any.
pub fn bearer(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim())
}

fn read_or_make(path: &Path, name: &str) -> io::Result<Vec<String>> {
    if !path.try_exists()? {
        let token = format!("tp_{name}_{}\n", hex::encode(rand::random::<[u8; 20]>()));
        tallyport_durable::create_if_missing(path, token.as_bytes())?;
    }
    let tokens = Vec::from_iter(fs::read_to_string(path)?.split_whitespace().map(str::to_owned));
    if tokens.iter().any(|token| token.len() < MIN_TOKEN_BYTES) {
        let problem = format!("a token needs at least {MIN_TOKEN_BYTES} characters");
        return Err(io::Error::new(ErrorKind::InvalidData, problem));
    }
    Ok(tokens)
}
