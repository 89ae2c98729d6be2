//! The bounds on what a link may cost.

use std::time::Duration;

use crate::{MAX_CLIENT_FRAME_BYTES, MAX_CROSS_SHARD_FRAME_BYTES, MAX_FRAME_BYTES};

/// How long a dial may take from name lookup to welcome, and a stranger to prove who it is.
pub const OPENING_TIMEOUT: Duration = Duration::from_secs(3);

/// Connections that have yet to prove who they are. One more evicts the oldest.
pub const MAX_STRANGERS: usize = 1024;

/// Those of them that wait for their further grants to be checked, for any one first grantor.
pub const MAX_WAITING_PER_GRANTOR: usize = 32;

/// Client connections in all.
pub const MAX_CLIENTS: usize = 2048;

/// Client connections that act for any one cooperative or operator, or for the auditor.
pub const MAX_CLIENTS_PER_GRANTOR: usize = 64;

/// The frames that all clients together have yet to be sent.
pub const MAX_CLIENT_BACKLOG_BYTES: usize = 32 << 20;

/// What a frame counts for in a queue. The surcharge bounds the number of empty frames.
pub fn footprint(frame: &[u8]) -> usize {
    frame.len() + 64
}

/// The bounds of one end of a link.
#[derive(Clone, Copy)]
pub struct Limits {
    /// The largest frame that it accepts.
    pub receive_bytes: usize,
    /// The largest frame that it sends.
    pub send_bytes: usize,
    /// Its queue takes a frame of any allowed size while it holds less than this.
    pub queue_bytes: usize,
}

impl Limits {
    /// Between replicas of one shard.
    pub const IN_SHARD: Self =
        Self { receive_bytes: MAX_FRAME_BYTES, send_bytes: MAX_FRAME_BYTES, queue_bytes: 24 << 20 };

    /// Between replicas of different shards.
    pub const CROSS_SHARD: Self = Self {
        receive_bytes: MAX_CROSS_SHARD_FRAME_BYTES,
        send_bytes: MAX_CROSS_SHARD_FRAME_BYTES,
        queue_bytes: 2 << 20,
    };

    /// A replica's end of a link with a client.
    pub const TO_CLIENT: Self = Self {
        receive_bytes: MAX_CLIENT_FRAME_BYTES,
        send_bytes: MAX_FRAME_BYTES,
        queue_bytes: 8 << 20,
    };

    /// A client's end of a link.
    pub const FROM_CLIENT: Self = Self {
        receive_bytes: MAX_FRAME_BYTES,
        send_bytes: MAX_CLIENT_FRAME_BYTES,
        queue_bytes: 8 << 20,
    };
}
