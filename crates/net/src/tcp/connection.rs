//! An authenticated connection, and the last steps of opening it.

use std::io;

use tallyport_protocol::PublicKey;
use tokio::time::timeout;

use super::{
    limits::OPENING_TIMEOUT,
    records::{Reader, Writer},
    wire::Wire,
};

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

    /// Takes the socket away from the runtime. Nothing has been read beyond the last note.
    pub fn into_wire(self) -> io::Result<Wire> {
        let Self { reader, writer, .. } = self;
        let socket = reader.socket.reunite(writer.socket).expect("they are halves of one stream");
        Ok(Wire::new(socket.into_std()?, reader.cipher, writer.cipher))
    }
}
