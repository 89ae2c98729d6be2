//! A cooperative's entries, as its gateway streams them.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use http_body_util::BodyExt;
use hyper::{Response, StatusCode, body::Incoming};
use serde::Deserialize;
use tokio::time::{sleep, timeout};

use super::door::{Call, Door, PAUSE, describe, is_transient};
use crate::{entries::Entry, size::Account};

/// How long a feed may give nothing while there is known to be more.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
struct Shown {
    cursor: u64,
    account: Account,
    side: Side,
    amount: u64,
    balance: u64,
    height: u64,
    time_ms: u64,
}

#[derive(Deserialize, PartialEq)]
#[serde(rename_all = "snake_case")]
enum Side {
    Debit,
    Credit,
}

/// A feed, which is taken up again wherever its connection ends.
pub struct Feed<'a> {
    door: &'a Door,
    cursor: u64,
    stream: Option<Incoming>,
    /// What has come of the next line.
    partial: Vec<u8>,
}

impl<'a> Feed<'a> {
    /// It begins with the entry after `cursor`.
    pub fn new(door: &'a Door, cursor: u64) -> Self {
        Self { door, cursor, stream: None, partial: Vec::new() }
    }

    /// Waits for at least one more entry, and gives each to `keep` with its block's time. Nothing is
    /// lost if the wait is dropped.
    pub async fn next(&mut self, keep: &mut impl FnMut(Entry, u64)) -> Result<()> {
        let before = self.cursor;
        while self.cursor == before {
            let Some(stream) = &mut self.stream else {
                self.open().await?;
                continue;
            };
            match stream.frame().await {
                Some(Ok(frame)) => self.take(&frame.into_data().unwrap_or_default(), keep)?,
                _ => {
                    self.stream = None;
                    sleep(PAUSE).await;
                }
            }
        }
        Ok(())
    }

    /// Goes on until the entry with this number, which is known to exist.
    pub async fn reach(&mut self, number: u64, keep: &mut impl FnMut(Entry, u64)) -> Result<()> {
        while let cursor = self.cursor
            && cursor < number
        {
            let more = timeout(PATIENCE, self.next(keep)).await;
            more.ok()
                .with_context(|| format!("the feed stops at entry {cursor} of {number}"))??;
        }
        Ok(())
    }

    async fn open(&mut self) -> Result<()> {
        self.partial.clear();
        let call = Call::get(format!("/v1/feed?after={}", self.cursor));
        match self.door.stream(&call).await.map(Response::into_parts) {
            Some((head, body)) if head.status == StatusCode::OK => self.stream = Some(body),
            Some((head, body)) if !is_transient(head.status) => {
                let reply = Response::from_parts(head, body.collect().await?.to_bytes());
                bail!("the feed after entry {} is {}", self.cursor, describe(&reply));
            }
            _ => sleep(PAUSE).await,
        }
        Ok(())
    }

    fn take(&mut self, bytes: &[u8], keep: &mut impl FnMut(Entry, u64)) -> Result<()> {
        self.partial.extend(bytes);
        let whole = memchr::memrchr(b'\n', &self.partial).map_or(0, |last| last + 1);
        let lines = self.partial[..whole].split(|&byte| byte == b'\n');
        for data in lines.filter_map(|line| line.strip_prefix(b"data:")) {
            let Shown { cursor: number, account, side, amount, balance, height, time_ms } =
                serde_json::from_slice(data).context("the feed has what is no entry")?;
            let is_credit = side == Side::Credit;
            keep(Entry { number, account, height, leg: None, is_credit, amount, balance }, time_ms);
            self.cursor = number;
        }
        self.partial.drain(..whole);
        Ok(())
    }
}
