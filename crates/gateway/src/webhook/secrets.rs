//! `webhook.secret`: one secret on a line, the newest first. Each signs every message.

use std::{fs, io, path::Path};

use aws_lc_rs::hmac;
use base64::{Engine, prelude::BASE64_STANDARD};

use crate::Error;

const PREFIX: &str = "whsec_";

/// What a cooperative's webhooks are signed with: one secret, or two while it is being replaced.
#[derive(Clone, PartialEq)]
pub struct Secrets(Vec<Vec<u8>>);

impl Secrets {
    /// Their file in a gateway's folder.
    pub const FILE: &str = "webhook.secret";

    /// One new secret.
    pub fn generate() -> Self {
        Self(vec![rand::random::<[u8; 32]>().into()])
    }

    /// Those in a gateway's folder.
    pub fn read(folder: &Path) -> Result<Self, Error> {
        let path = folder.join(Self::FILE);
        let wanted = "it must have one or two lines of whsec_ and 24 to 64 bytes in base64";
        let parse = |text: String| Self::parse(&text).ok_or(io::Error::other(wanted));
        fs::read_to_string(&path).and_then(parse).map_err(|cause| Error::file(path, cause))
    }

    fn parse(text: &str) -> Option<Self> {
        let secrets = text.split_whitespace().map(|line| {
            let secret = BASE64_STANDARD.decode(line.strip_prefix(PREFIX)?).ok();
            secret.filter(|secret| (24..=64).contains(&secret.len()))
        });
        secrets.collect::<Option<Vec<_>>>().filter(|it| (1..=2).contains(&it.len())).map(Self)
    }

    /// The lines of their file.
    pub fn lines(&self) -> Vec<String> {
        self.0.iter().map(|secret| PREFIX.to_owned() + &BASE64_STANDARD.encode(secret)).collect()
    }

    /// Adds a new secret, unless there are two already.
    pub fn begin_rotation(&mut self) {
        if self.0.len() == 1 {
            self.0.splice(..0, Self::generate().0);
        }
    }

    /// Keeps only the newest.
    pub fn finish_rotation(&mut self) {
        self.0.truncate(1);
    }

    /// The value of `webhook-signature`.
    pub(super) fn sign(&self, id: &str, timestamp_s: u64, body: &[u8]) -> String {
        let sign = |secret: &Vec<u8>| {
            let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, secret));
            context.update(format!("{id}.{timestamp_s}.").as_bytes());
            context.update(body);
            format!("v1,{}", BASE64_STANDARD.encode(context.sign()))
        };
        Vec::from_iter(self.0.iter().map(sign)).join(" ")
    }
}
