//! An open connection's socket, read and written without waiting. It holds no buffer while it is idle.

use std::{
    io::{self, ErrorKind, Read, Write},
    mem,
    net::TcpStream,
    sync::Arc,
};

use bytes::Bytes;

use super::{
    cipher::Cipher,
    outbox::Outbox,
    records::{Opener, Unsealed},
};

pub struct Wire {
    pub socket: Arc<TcpStream>,
    opener: Opener,
    sealer: Cipher,
    unsealed: Unsealed,
    /// The end of a burst, for which the socket had no room.
    unsent: Vec<u8>,
}

impl Wire {
    /// The socket must be non-blocking.
    pub fn new(socket: TcpStream, incoming: Cipher, outgoing: Cipher) -> Self {
        let (unsealed, unsent) = Default::default();
        let (socket, opener) = (Arc::new(socket), Opener::new(incoming));
        Self { socket, opener, sealer: outgoing, unsealed, unsent }
    }

    /// Whether the last write stopped for want of room.
    pub fn is_blocked(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// How much has come of a frame that is not whole.
    pub fn partial_bytes(&self) -> usize {
        self.opener.partial_bytes()
    }

    /// The same, with the record that is not whole either.
    pub fn arriving(&self) -> usize {
        self.opener.held_bytes()
    }

    /// Writes until the outbox is empty or the socket is full, with one system call for each burst.
    pub fn write(&mut self, outbox: &mut Outbox, scratch: &mut Vec<u8>) -> io::Result<()> {
        if self.is_blocked() {
            let unsent = mem::take(&mut self.unsent);
            self.send(&unsent)?;
        }
        while !self.is_blocked() {
            if self.unsealed.is_empty() {
                self.unsealed = outbox.take();
            }
            if self.unsealed.is_empty() {
                break;
            }
            self.unsealed.seal_burst(&mut self.sealer, scratch)?;
            self.send(scratch)?;
        }
        Ok(())
    }

    /// Goes on until the kernel refuses, since only a refusal is sure to be followed by word of room.
    fn send(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            match (&*self.socket).write(bytes) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(sent) => bytes = &bytes[sent..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.unsent = bytes.to_vec();
        Ok(())
    }

    /// Reads once, and hands over each frame that is then whole. One longer than `max_bytes` is an error.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        max_bytes: usize,
        take: impl FnMut(Bytes),
    ) -> io::Result<Arrived> {
        let space = self.opener.space_in(scratch);
        let bytes = loop {
            match (&*self.socket).read(space) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(bytes) => break bytes,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Ok(Arrived::default());
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        };
        let has_more = bytes == space.len();
        self.opener.open(scratch, bytes, max_bytes, take).map(|()| Arrived { bytes, has_more })
    }
}

/// What one read has brought.
#[derive(Default)]
pub struct Arrived {
    pub bytes: usize,
    /// Whether it filled the buffer. If not, the socket has been emptied.
    pub has_more: bool,
}
