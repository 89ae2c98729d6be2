//! Telling each other of amendments, when a link cannot be opened.
//!
//! An end that has slept through a change of seat expects a key that is retired, or is dialled with one that
//! it has never heard of. So after a failed handshake the dialler connects again, with [`NOBODY`] for its key.
//! Each end names its epoch, and the one that is ahead sends an enactment, which proves itself.
//!
//! Anyone can do that, so the amendments are as public as the port. An end has one exchange at a time each way, and rests after it.
//!
//! From wire 10 on, the replica first sends its [`Summary`], at once, since that costs less than a handshake. A dialler that
//! lacks nothing hangs up. Any other says which it [wants](Want), the amendments or the rekeys, and waits for its turn.

use std::{io, time::Duration};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{
    CertifiedBooks, Digest, Enactment, MAX_AMENDED_BYTES, Network, PublicKey, Rekey, Replica,
    Versions, decode, encode,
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
use crate::{Event, MAX_FRAME_BYTES, names};

/// No replica can have this key, since anyone can sign with it.
pub const NOBODY: PublicKey = PublicKey([0; 32]);

/// The amendments, and ample room for their proof.
const MAX_BYTES: usize = MAX_AMENDED_BYTES + (4 << 10);

/// The rest after an exchange, and what each byte of it adds. The longest enactment takes about a second to check.
const REST: Duration = Duration::from_millis(50);
const REST_PER_BYTE: Duration = Duration::from_micros(10);

/// The first wire in which a replica sends its summary.
const FIRST_WITH_SUMMARY: u8 = 10;

/// How far a replica has followed the network. Only the fence proves itself.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Summary {
    epoch: u32,
    amendment: Digest,
    rekeys: u32,
    /// A header of its shard that shows the last round which that has given up, if any.
    pub fence: Option<CertifiedBooks>,
}

impl Summary {
    /// Whether `network` has all of the replica's amendments.
    pub fn has_no_other_amendment(&self, network: &Network) -> bool {
        network.at(self.epoch).is_ok_and(|it| it.amendment_digest() == self.amendment)
    }

    /// Whether it has as many rekeys.
    pub fn has_no_other_rekey(&self, network: &Network) -> bool {
        self.rekeys == network.rekeys().count()
    }
}

/// What a dialler asks for after the summary.
#[derive(BorshSerialize, BorshDeserializeBounded)]
enum Want {
    Amendments,
    Rekeys,
}

/// An exchange that waits for its turn.
pub enum Errand {
    Ask(Replica),
    Answer(TcpStream),
    TellRekeys(TcpStream),
}

/// Sends the summary to a dialler without a key, and returns what is left to do for it. The caller sets the deadline.
pub async fn receive(
    identity: &Identity,
    mut stream: TcpStream,
    theirs: Versions,
) -> io::Result<Option<Errand>> {
    if !has_summary(theirs) {
        return Ok(Some(Errand::Answer(stream)));
    }
    let network = identity.network.proved();
    let summary = encode(&Summary {
        epoch: network.epoch(),
        amendment: network.amendment_digest(),
        rekeys: identity.network.rekeys().count(),
        fence: identity.fence.lock().clone(),
    });
    stream.write_all(&[&(summary.len() as u16).to_le_bytes(), &summary[..]].concat()).await?;
    let Ok(want) = stream.read_u8().await else { return Ok(None) };
    Ok(Some(match decode(&[want]).map_err(refused)? {
        Want::Amendments => Errand::Answer(stream),
        Want::Rekeys => Errand::TellRekeys(stream),
    }))
}

fn has_summary(theirs: Versions) -> bool {
    theirs.newest.min(Versions::of_wires().newest) >= FIRST_WITH_SUMMARY
}

/// Runs the errands of one queue, for as long as that is open.
pub async fn run(identity: &Identity, mut errands: mpsc::Receiver<Errand>, allowance: &Allowance) {
    while let Some(errand) = errands.recv().await {
        let mut bytes = 0;
        let network = identity.network.proved();
        let errand = async {
            match errand {
                Errand::Ask(it) => {
                    let inquiry = Inquiry::dial(network, &it).await?;
                    match identity.replica() {
                        None => inquiry.later_or_last(network, &mut bytes).await,
                        Some(_) => Ok(inquiry.exchange(network, &mut bytes).await?.1),
                    }
                }
                Errand::Answer(stream) => Ok(exchange(network, stream, &mut bytes).await?.1),
                Errand::TellRekeys(mut stream) => {
                    let rekeys = encode(&Vec::from_iter(identity.network.rekeys().iter()));
                    bytes = rekeys.len() as u32;
                    stream.write_all(&rekeys).await.map(|()| None)
                }
            }
        };
        if let Ok(Ok(Some(news))) = timeout(OPENING_TIMEOUT, errand).await {
            allowance.report(Event::Amended(news.into())).await;
        }
        sleep(REST + REST_PER_BYTE * bytes).await;
    }
}

/// A connection to a replica that needs no key, and carries one question. No answer has been checked.
pub struct Inquiry<'a> {
    replica: &'a Replica,
    stream: TcpStream,
    /// A replica of an earlier wire sends none.
    pub summary: Option<Summary>,
}

impl<'a> Inquiry<'a> {
    /// Dials a replica, and waits for its summary.
    pub async fn open(network: &Network, replica: &'a Replica) -> io::Result<Self> {
        // There is no second dial, so a slow name must not use up the time of this one.
        names::resolve(&replica.address).await?;
        timeout(OPENING_TIMEOUT, Self::dial(network, replica)).await?
    }

    /// Asks for the amendments that `network` lacks, or else for the replica's last.
    pub async fn amendments(self, network: &Network) -> io::Result<Option<Enactment>> {
        timeout(OPENING_TIMEOUT, self.later_or_last(network, &mut 0)).await?
    }

    /// Asks for all of its rekeys. A replica that sends no summary tells them only on a link.
    pub async fn rekeys(mut self) -> io::Result<Vec<Rekey>> {
        self.summary.ok_or_else(|| refused("its wire is too old"))?;
        let mut rekeys = Vec::new();
        let ask = async {
            self.stream.write_all(&encode(&Want::Rekeys)).await?;
            self.stream.take(MAX_FRAME_BYTES as u64).read_to_end(&mut rekeys).await
        };
        timeout(OPENING_TIMEOUT, ask).await??;
        decode(&rekeys).map_err(refused)
    }

    async fn dial(network: &Network, replica: &'a Replica) -> io::Result<Self> {
        let (mut stream, mut summary) = (socket::dial(replica).await?, None);
        stream.write_all(&[&hello::ours(network), &NOBODY.0[..]].concat()).await?;
        if has_summary(hello::hear(&mut stream, network).await?) {
            let mut bytes = vec![0; stream.read_u16_le().await?.into()];
            stream.read_exact(&mut bytes).await?;
            summary = Some(decode(&bytes).map_err(refused)?);
        }
        Ok(Self { replica, stream, summary })
    }

    /// A replica that is not ahead is asked for its last amendment, which may overrule the one under that number here.
    async fn later_or_last(
        self,
        network: &Network,
        bytes: &mut u32,
    ) -> io::Result<Option<Enactment>> {
        let replica = self.replica;
        let (epoch, news) = self.exchange(network, bytes).await?;
        if news.is_some() || epoch == 0 {
            return Ok(news);
        }
        let before = network.at(epoch - 1).map_err(refused)?;
        Ok(Self::dial(network, replica).await?.exchange(before, bytes).await?.1)
    }

    async fn exchange(
        mut self,
        network: &Network,
        bytes: &mut u32,
    ) -> io::Result<(u32, Option<Enactment>)> {
        if self.summary.is_some() {
            self.stream.write_all(&encode(&Want::Amendments)).await?;
        }
        exchange(network, self.stream, bytes).await
    }
}

/// Returns the other end's epoch, and its news if it is ahead.
async fn exchange(
    network: &Network,
    mut stream: TcpStream,
    bytes: &mut u32,
) -> io::Result<(u32, Option<Enactment>)> {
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
