//! Sending transfers in batches, and giving each the answer that its own call would have had.

use std::{cell::RefCell, collections::HashMap, time::Duration};

use bytes::{Bytes, BytesMut};
use http_body_util::BodyExt;
use hyper::{Response, body::Incoming};
use serde::Deserialize;
use tokio::{sync::oneshot, time::timeout};

use super::{
    caller::SEEN,
    door::{Call, Door, Silence, whole},
};

/// How long a batch is open for more transfers.
const GATHERING: Duration = Duration::from_millis(10);

const MAX_TRANSFERS: usize = 1_000;

/// With one more transfer of any size, a batch is still within the gateway's 1 MiB.
const FULL_BYTES: usize = 512 << 10;

type Reply = Result<Response<Bytes>, Silence>;

/// The batch that is open.
#[derive(Default)]
pub struct Gatherer(RefCell<Batch>);

#[derive(Default)]
struct Batch {
    number: u64,
    bytes: usize,
    items: Vec<String>,
    waiting: Vec<oneshot::Sender<Reply>>,
}

#[derive(Deserialize)]
struct Line {
    index: usize,
    http_status: u16,
    seen: u64,
}

impl Gatherer {
    /// Whoever fills a batch sends it, or else whoever has waited longest.
    pub async fn send(&self, door: &Door, item: String) -> Reply {
        let (sender, mut reply) = oneshot::channel();
        let (number, is_full) = {
            let batch = &mut *self.0.borrow_mut();
            batch.bytes += item.len();
            batch.items.push(item);
            batch.waiting.push(sender);
            (batch.number, batch.items.len() == MAX_TRANSFERS || batch.bytes >= FULL_BYTES)
        };
        if !is_full && let Ok(early) = timeout(GATHERING, &mut reply).await {
            return early.unwrap_or(Err(Silence::Broken));
        }
        if self.0.borrow().number == number {
            let Batch { items, waiting, .. } =
                self.0.replace(Batch { number: number + 1, ..Batch::default() });
            tokio::spawn(deal(Box::pin(door.begin_stream(&Call::batch(&items))).await, waiting));
        }
        reply.await.unwrap_or(Err(Silence::Broken))
    }
}

/// Gives each transfer its line, or else what became of the whole batch. It ends at a line that is not valid.
async fn deal(
    response: Result<Response<Incoming>, Silence>,
    waiting: Vec<oneshot::Sender<Reply>>,
) -> Option<()> {
    let mut lines = match response {
        Ok(lines) if lines.status().is_success() => lines,
        other => {
            let reply = async { whole(other?).await }.await;
            waiting.into_iter().for_each(|sender| _ = sender.send(reply.clone()));
            return None;
        }
    };
    let (mut waiting, mut unread) =
        (HashMap::<_, _>::from_iter(waiting.into_iter().enumerate()), BytesMut::new());
    loop {
        unread.extend_from_slice(&lines.frame().await?.ok()?.into_data().unwrap_or_default());
        while let Some(end) = unread.iter().position(|&byte| byte == b'\n') {
            let text = unread.split_to(end + 1).freeze();
            let Line { index, http_status, seen } = serde_json::from_slice(&text).ok()?;
            let reply = Response::builder().status(http_status).header(SEEN, seen).body(text);
            let _ = waiting.remove(&index)?.send(Ok(reply.ok()?));
        }
    }
}
