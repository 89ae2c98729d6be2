//! An authenticated connection, and the traffic on it.

use std::{convert::Infallible, io};

use tallyport_protocol::PublicKey;
use tokio::time::timeout;

use super::{
    inbox::Allowance,
    limits::OPENING_TIMEOUT,
    outbox::Outbox,
    records::{Reader, Writer},
};
use crate::{Event, Peer};

/// A connection whose handshake is done. Dropping it closes it.
pub struct Connection {
    /// The key that the other end has proved.
    pub other: PublicKey,
    /// The newest wire that both ends speak.
    pub wire: u8,
    pub reader: Reader,
    pub writer: Writer,
}

impl Connection {
    /// The listener's last step: offers to use this connection, and hears that the dialler will.
    pub async fn welcome(mut self: Box<Self>) -> io::Result<Box<Self>> {
        self.writer.note(&[]).await?;
        timeout(OPENING_TIMEOUT, self.reader.note(0)).await??;
        Ok(self)
    }

    /// The dialler's last step: waits for the welcome, and confirms it.
    pub async fn confirm(mut self: Box<Self>) -> io::Result<Box<Self>> {
        self.reader.note(0).await?;
        self.writer.note(&[]).await?;
        Ok(self)
    }

    /// Carries frames both ways until the connection fails. Neither way waits for the other.
    pub async fn carry(mut self: Box<Self>, peer: Peer, outbox: &Outbox, allowance: &Allowance) {
        let Self { reader, writer, .. } = &mut *self;
        let Err(error) = tokio::select! {
            biased;
            ended = receive(reader, peer, outbox.limits().receive_bytes, allowance) => ended,
            ended = send(writer, outbox) => ended,
        };
        tracing::debug!(?peer, %error, "a connection has closed");
    }
}

async fn receive(
    reader: &mut Reader,
    peer: Peer,
    max_bytes: usize,
    allowance: &Allowance,
) -> io::Result<Infallible> {
    loop {
        let frame = reader.frame(max_bytes, &allowance.rate_limit).await?;
        allowance.report(Event::Frame(peer, frame)).await;
    }
}

async fn send(writer: &mut Writer, outbox: &Outbox) -> io::Result<Infallible> {
    loop {
        outbox.woken().await;
        writer.frames(&outbox.take()).await?;
        outbox.written();
    }
}
