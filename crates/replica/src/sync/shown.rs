//! The certified headers that witnesses show.
//!
//! A client that has been told of a commit has proof of a final block, which a shard on old disks may
//! have forgotten. A header counts only if it is a finalization of this shard, under its present keys
//! and since its latest resume. Its block is then in the logs of three correct replicas.
//!
//! | The header is | The replica |
//! |---|---|
//! | On its final chain, or [too old to tell](crate::chain::Chain::contradicts) | Does nothing, and checks no signature |
//! | Of a term whose keys it lacks | [Asks for the amendments](ask_for_amendments) |
//! | Beyond its tip | Fetches the block. Until it has that, it [does not begin to vote](super::witnesses), and if it votes it stops after [`PATIENCE`] |
//! | In conflict with its final chain, now or once the tip gets there | Has found a [fork](crate::node) |
//!
//! A replica that votes is often a block behind a client, so it does not stop at once.

use std::time::Duration;

use rand::CryptoRng;
use tallyport_net::Rights;
use tallyport_protocol::{Certified, Digest, Enactment, Header, QUORUM, term, wire::ToClient};

use super::{Synchronizer, witnesses::PATIENCE};
use crate::{chain::Chain, host::Host};

#[derive(Default)]
pub(super) struct Shown {
    /// The header whose block is being fetched, and since when. It stays until the tip is there, so
    /// that later ones cannot put that off.
    sought: Option<(Certified, Duration)>,
    /// The highest one beyond that.
    next: Option<Certified>,
}

/// What a header that a witness has shown comes to.
#[derive(Clone, Copy)]
pub(crate) enum Showing {
    /// It says nothing new.
    Known,
    /// It lies between the tip and a block that is sought, so nothing can be said of it yet.
    Unchecked,
    /// It does not count.
    Void,
    /// Its block is beyond the tip. This is its view, if it has a vote that the log has lost.
    Ahead(Option<u64>),
    /// It is true, and the final chain contradicts it.
    Rival,
}

/// Whether a header is of the shard as it is now. One from before a resume may still verify, and be of
/// a branch that the resume has given up.
pub(crate) fn is_current(Host { network, me, .. }: &Host, header: &Header) -> bool {
    let old = network.manifest().resumes.iter().filter(|it| it.shard == me.shard).map(|it| it.view);
    let mut resumed = old.chain(network.resumes(me.shard).map(|(_, it)| it.view));
    header.shard == me.shard && resumed.all(|view| view < header.view)
}

/// What a client is told if its header is of a term that this replica has not heard of. It is an enactment
/// without amendments, which names the replica's epoch, and to which the client replies with the later ones.
pub(crate) fn ask_for_amendments(host: &Host, header: &Header) -> Option<ToClient> {
    (term::epoch_of_view(header.view) > host.network.epoch()).then(|| {
        let (network, none) =
            (host.network.proved(), Enactment { amendments: Vec::new(), proof: None });
        ToClient::Amended(network.enactment(network.epoch()).unwrap_or(none).into())
    })
}

impl Synchronizer {
    /// Takes a header from this client, or from a witness that cannot show ever later ones.
    pub fn on_shown(
        &mut self,
        host: &Host,
        chain: &Chain,
        client: Option<&Rights>,
        certified: &Certified,
        rng: &mut impl CryptoRng,
    ) -> Showing {
        let (Certified { header, certificate }, now) = (certified, host.clock.elapsed());
        let highest = self.latest_shown().map(|it| it.header.view);
        // Retired keys can sign anything, and must not stop the shard with it.
        let is_rival = !certified.is_in_doubt(&host.network) && chain.contradicts(header);
        let is_ahead = header.view > highest.unwrap_or(0).max(chain.tip().view)
            && !certified.is_forgeable(&host.network);
        if !is_current(host, header) {
            return Showing::Void;
        } else if !is_rival && !is_ahead {
            let is_reached = header.view <= chain.tip().view;
            return if is_reached { Showing::Known } else { Showing::Unchecked };
        }
        host.clock.worked(0, QUORUM);
        if certified.verify_in_term(&host.network, host.me.shard, rng).is_err() {
            return Showing::Void;
        } else if is_rival {
            return Showing::Rival;
        }
        if let Some(witnesses) = self.witnesses() {
            witnesses.heard_header(client, header.view, now);
        }
        let lost_vote = self.lost_vote(host, header.view, certificate);
        match self.shown.sought {
            Some(_) => self.shown.next = Some(certified.clone()),
            None => self.shown.sought = Some((certified.clone(), now)),
        }
        Showing::Ahead(lost_vote)
    }

    /// Gives the chain the sought block's certificate once the block is here, or else adds to `missing`
    /// what is needed first. A certificate that waited in the chain would hold up all later ones, and
    /// those may be what shows a fork. Returns the header if the chain has come to contradict it.
    #[must_use]
    pub fn seek_shown(
        &mut self,
        chain: &mut Chain,
        missing: &mut Vec<Digest>,
        now: Duration,
    ) -> Option<Certified> {
        let Shown { sought, next } = &mut self.shown;
        while let Some((Certified { header, certificate }, _)) = sought {
            let is_rival = chain.contradicts(header);
            if is_rival || header.view <= chain.tip().view {
                let settled = std::mem::replace(sought, next.take().map(|next| (next, now)));
                match settled.filter(|_| is_rival) {
                    Some((rival, _)) => return Some(rival),
                    None => continue,
                }
            }
            match chain.missing_from(header.digest()) {
                Some(digest) => missing.extend((!missing.contains(&digest)).then_some(digest)),
                None => chain.add_certificate(header.view, header.digest(), certificate.clone()),
            }
            break;
        }
        None
    }

    /// The latest header that a witness has shown, and whose block is not here.
    pub fn latest_shown(&self) -> Option<&Certified> {
        let Shown { sought, next } = &self.shown;
        next.as_ref().or(sought.as_ref().map(|(it, _)| it))
    }

    /// The height of a block that a witness has shown, and that this replica has sought in vain for [`PATIENCE`].
    pub fn lacked_height(&self, now: Duration) -> Option<u64> {
        let (sought, since) = self.shown.sought.as_ref()?;
        (*since + PATIENCE <= now).then_some(sought.header.height)
    }
}
