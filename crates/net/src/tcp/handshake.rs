//! Proving keys and agreeing on ciphers, with [TLS](super::tls).

use std::{io, sync::Arc};

use tallyport_protocol::{Network, PublicKey, ReplicaId, SecretKey};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::{
    connection::Connection,
    grants::Grants,
    hello::{self, Complaints, Incompatible},
    records, refused, socket,
    tls::{self, Tls},
};

/// No record of a handshake is longer.
const MAX_RECORD_BYTES: usize = 1_024;

/// Nor has a handshake more from one end. So a stranger can make a replica hold little.
const MAX_RECORDS: usize = 8;

/// Who this end of the links is.
pub struct Identity {
    pub network: Arc<Network>,
    tls: Tls,
    pub role: Role,
    about_replicas: Complaints,
    /// Kept apart, so that strangers cannot drown out the complaints about replicas that we dial.
    about_strangers: Complaints,
}

/// What makes a key worth talking to.
pub enum Role {
    /// The manifest lists it.
    Replica(ReplicaId),
    /// It is a session key, with these grants.
    Client(Grants),
}

impl Identity {
    pub fn new(network: Arc<Network>, key: SecretKey, role: Role) -> Self {
        let (about_replicas, about_strangers) = Default::default();
        let tls = Tls::new(&key, hello::ours(&network));
        Self { network, tls, role, about_replicas, about_strangers }
    }

    /// This end's name, unless it is a client.
    pub fn replica(&self) -> Option<ReplicaId> {
        match self.role {
            Role::Replica(id) => Some(id),
            Role::Client(_) => None,
        }
    }

    /// Opens a connection, all the way to the confirmation. The caller sets the deadline.
    pub async fn dial(&self, to: ReplicaId) -> io::Result<Box<Connection>> {
        let entry = self.network.replica(to).ok_or_else(|| refused("no such replica"))?;
        let mut stream = socket::dial(&self.network, to).await?;

        let (mut session, mut opening) = (self.tls.dial()?, hello::ours(&self.network));
        session.write_tls(&mut opening)?;
        stream.write_all(&opening).await?;
        let heard = hello::hear(&mut stream, &self.network).await;
        heard.inspect_err(|error| self.about_replicas.note(to, error))?;

        let (key, mut connection) = shake_hands(stream, session).await?;
        if key != entry.key {
            return Err(refused("the listener has another key"));
        }
        if let Role::Client(grants) = &self.role {
            grants.present(&mut connection.writer).await?;
        }
        connection.confirm().await
    }

    /// Answers a dial, as far as learning the dialler's key. The caller sets the deadline.
    pub async fn answer(&self, mut stream: TcpStream) -> io::Result<(PublicKey, Box<Connection>)> {
        if let Err(error) = hello::hear(&mut stream, &self.network).await {
            if Incompatible::behind(&error).is_some() {
                self.about_strangers.note(stream.peer_addr()?.ip(), &error);
                hello::explain(stream, &self.network).await?;
            }
            return Err(error);
        }
        socket::tune(&stream)?;
        stream.write_all(&hello::ours(&self.network)).await?;
        shake_hands(stream, self.tls.answer()?).await
    }
}

/// Completes the handshake, reading nothing beyond it, and returns the other end's key.
async fn shake_hands(
    mut stream: TcpStream,
    mut session: rustls::Connection,
) -> io::Result<(PublicKey, Box<Connection>)> {
    for _ in 0..MAX_RECORDS {
        let record = records::read_one(&mut stream, MAX_RECORD_BYTES).await?;
        session.read_tls(&mut &record[..])?;
        session.process_new_packets().map_err(refused)?;
        let mut reply = Vec::new();
        while session.write_tls(&mut reply)? > 0 {}
        stream.write_all(&reply).await?;
        if !session.is_handshaking() {
            let key = tls::peer_key(&session)?;
            let (reader, writer) = records::split(stream, session);
            return Ok((key, Box::new(Connection { reader, writer })));
        }
    }
    Err(refused("the handshake is too long"))
}
