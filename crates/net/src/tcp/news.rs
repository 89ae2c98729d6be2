//! Telling each other of amendments, when a link cannot be opened.
//!
//! An end that has slept through a change of seat expects a key that is retired, or is dialled with one that
//! it has never heard of. So after a failed handshake the dialler connects again, with [`NOBODY`] for its key.
//! Each end names its epoch, and the one that is ahead sends an enactment, which proves itself.
//!
//! Anyone can do that, so the amendments are as public as the port. An end has one exchange at a time each way, and rests after it.

use std::{io, time::Duration};

use tallyport_protocol::{
    Enactment, MAX_AMENDED_BYTES, Network, PublicKey, Replica, decode, encode,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{
    handshake::Identity, hello, jack::Allowance, limits::OPENING_TIMEOUT, refused, socket,
};
use crate::{Event, names};

/// No replica can have this key, since anyone can sign with it.
pub const NOBODY: PublicKey = PublicKey([0; 32]);

/// The amendments, and ample room for their proof.
const MAX_BYTES: usize = MAX_AMENDED_BYTES + (4 << 10);

/// The rest after an exchange, and what each byte of it adds. The longest enactment takes about a second to check.
const REST: Duration = Duration::from_millis(50);
const REST_PER_BYTE: Duration = Duration::from_micros(10);

/// An exchange that waits for its turn.
pub enum Errand {
    Ask(Replica),
    Answer(TcpStream),
}

/// Runs the errands of one queue, for as long as that is open.
pub async fn run(identity: &Identity, mut errands: mpsc::Receiver<Errand>, allowance: &Allowance) {
    while let Some(errand) = errands.recv().await {
        let mut bytes = 0;
        let network = identity.network.proved();
        let errand = async {
            match errand {
                Errand::Ask(it) if identity.replica().is_none() => {
                    ask(network, &it, &mut bytes).await
                }
                _ => exchange(network, errand, &mut bytes).await.map(|(_, news)| news),
            }
        };
        if let Ok(Ok(Some(news))) = timeout(OPENING_TIMEOUT, errand).await {
            allowance.report(Event::Amended(news.into())).await;
        }
        sleep(REST + REST_PER_BYTE * bytes).await;
    }
}

/// Asks a replica for later amendments, or else for its last, which needs no key. The answer has not been checked.
pub async fn ask_for_news(network: &Network, replica: &Replica) -> io::Result<Option<Enactment>> {
    // There is no second dial, so a slow name must not use up the time of this one.
    names::resolve(&replica.address).await?;
    timeout(OPENING_TIMEOUT, ask(network, replica, &mut 0)).await?
}

/// A replica that is not ahead is asked for its last amendment, which may overrule the one under that number here.
async fn ask(
    network: &Network,
    replica: &Replica,
    bytes: &mut u32,
) -> io::Result<Option<Enactment>> {
    let (epoch, news) = exchange(network, Errand::Ask(replica.clone()), bytes).await?;
    if news.is_some() || epoch == 0 {
        return Ok(news);
    }
    let before = network.at(epoch - 1).map_err(refused)?;
    Ok(exchange(before, Errand::Ask(replica.clone()), bytes).await?.1)
}

/// Returns the other end's epoch, and its news if it is ahead.
async fn exchange(
    network: &Network,
    errand: Errand,
    bytes: &mut u32,
) -> io::Result<(u32, Option<Enactment>)> {
    let mut stream = match errand {
        Errand::Answer(stream) => stream,
        Errand::Ask(replica) => {
            let mut stream = socket::dial(&replica).await?;
            stream.write_all(&[&hello::ours(network), &NOBODY.0[..]].concat()).await?;
            hello::hear(&mut stream, network).await.map(|_| stream)?
        }
    };
    stream.write_u32_le(network.epoch()).await?;
    let epoch = stream.read_u32_le().await?;
    if epoch > network.epoch() {
        let mut news = Vec::new();
        *bytes += stream.take(MAX_BYTES as u64).read_to_end(&mut news).await? as u32;
        return decode(&news).map(|it| (epoch, Some(it))).map_err(refused);
    }
    if let Some(news) =
        network.enactment(epoch).filter(|_| epoch < network.epoch()).map(|it| encode(&it))
    {
        *bytes += news.len() as u32;
        stream.write_all(&news).await?;
    }
    Ok((epoch, None))
}
