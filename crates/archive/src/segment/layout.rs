//! Writing the cooperatives' parts of a segment.
//!
//! A segment's blocks have long left the caches, so each is read once, and all its [shares](super::share) go one after
//! another into one buffer. They are put in their cooperatives' order only as the segment's bytes are joined.

use std::{borrow::Cow, collections::BTreeMap, ops::Range};

use tallyport_protocol::{
    BlockDecisions, KeptFrame, Memo, Movement, PackedExtract, Series, SignedRequest,
};

use super::{
    compact::Writer,
    frames::{self, Unnamed},
    record::{Body, Record},
};

/// A little more than a segment usually has for each decision.
const DECISION_BYTES: usize = 160;

/// Every share of some blocks.
pub struct Layout {
    shares: Writer,
    /// Where each is, by series and then by block.
    places: Vec<(Series, Range<usize>)>,
}

/// What is filled anew for each block or share.
#[derive(Default)]
struct Scratch<'a> {
    /// A block's requests with their decisions' positions, by submitter.
    requests: Vec<(u32, &'a SignedRequest)>,
    records: Writer,
    unnamed: Unnamed<'a>,
}

/// What one block has for one share.
#[derive(Default)]
struct Gathered<'a> {
    /// The place of its first extract.
    first: usize,
    extracts: &'a [PackedExtract],
    requests: &'a [(u32, &'a SignedRequest)],
    frames: &'a [KeptFrame],
}

impl Layout {
    pub fn of(blocks: &[&BlockDecisions]) -> Self {
        let decisions = blocks.iter().map(|it| it.decisions.len()).sum::<usize>();
        let shares = Writer(Vec::with_capacity(decisions * DECISION_BYTES));
        let (mut layout, mut scratch) = (Self { shares, places: Vec::new() }, Scratch::default());
        blocks.iter().enumerate().for_each(|(place, it)| layout.add(place, it, &mut scratch));
        layout.places.sort_by_key(|(series, _)| *series);
        layout
    }

    /// Each series in order, with the pieces of its part.
    pub fn parts(&self) -> impl Iterator<Item = (Series, Vec<&[u8]>)> {
        self.places.chunk_by(|a, b| a.0 == b.0).map(|own| {
            (own[0].0, own.iter().map(|(_, place)| &self.shares.0[place.clone()]).collect())
        })
    }

    fn add<'a>(&mut self, place: usize, block: &'a BlockDecisions, scratch: &mut Scratch<'a>) {
        let Scratch { requests, records, unnamed } = scratch;
        let mut own = block.requests.iter().peekable();
        requests.clear();
        requests.extend((0..).zip(&block.decisions).filter_map(|(position, decision)| {
            Some((position, own.next_if(|signed| signed.request.key == decision.key)?))
        }));
        requests.sort_unstable_by_key(|(position, it)| (it.request.key.submitter, *position));

        for (series, share) in gather(block, requests) {
            let (out, first) = (&mut self.shares, share.extracts.first());
            let (start, movements) = (out.0.len(), share.movements());
            out.count(place);
            out.count(share.first);
            out.number(first.map_or(0, |extract| extract.first));
            out.count(movements.len());
            out.number(first.map_or(0, |extract| extract.era));
            records.0.clear();
            write_records(records, block, share.requests, &movements);
            out.bytes(&records.0);
            if block.finality.header().format() > 1 {
                let named = |&(at, _): &(u32, _)| (&block.decisions[at as usize].request, at);
                unnamed.clear();
                unnamed.extend(share.requests.iter().map(named));
                records.0.clear();
                frames::write(records, share.frames, unnamed);
                out.bytes(&records.0);
            }
            self.places.push((series, start..out.0.len()));
        }
    }
}

/// Each of a block's lists has one series' items together.
fn gather<'a>(
    block: &'a BlockDecisions,
    requests: &'a [(u32, &'a SignedRequest)],
) -> BTreeMap<Series, Gathered<'a>> {
    let (mut shares, mut place) = (BTreeMap::<Series, Gathered<'_>>::new(), 0);
    let submitter = |(_, signed): &(u32, &SignedRequest)| signed.request.key.submitter;
    for requests in requests.chunk_by(|a, b| submitter(a) == submitter(b)) {
        shares.entry(submitter(&requests[0]).into()).or_default().requests = requests;
    }
    for extracts in block.entries.extracts.chunk_by(|a, b| a.series == b.series) {
        let share = shares.entry(extracts[0].series).or_default();
        (share.first, share.extracts) = (place, extracts);
        place += extracts.len();
    }
    for frames in block.frames.chunk_by(|a, b| a.submitter == b.submitter) {
        shares.entry(frames[0].submitter.into()).or_default().frames = frames;
    }
    shares
}

impl Gathered<'_> {
    fn movements(&self) -> Cow<'_, [(u32, Movement)]> {
        match self.extracts {
            [only] => Cow::Borrowed(&only.movements),
            all => all.iter().flat_map(|extract| &extract.movements).copied().collect(),
        }
    }
}

/// Merges the requests and the movements, both of which are in the order of their decisions.
fn write_records(
    out: &mut Writer,
    block: &BlockDecisions,
    mut requests: &[(u32, &SignedRequest)],
    mut movements: &[(u32, Movement)],
) {
    let (format, none) = (block.finality.header().format(), Memo::default());
    loop {
        let next = [requests.first().map(|it| it.0), movements.first().map(|it| it.0)];
        let Some(position) = next.into_iter().flatten().min() else { return };
        let own;
        (own, movements) =
            movements.split_at(movements.iter().take_while(|it| it.0 == position).count());
        let body = match requests {
            [(at, signed), rest @ ..] if *at == position => {
                requests = rest;
                Body::Request(signed)
            }
            _ => Body::Mention(block.entries.memos.get(&position).unwrap_or(&none)),
        };
        Record::write(out, format, position, &block.decisions[position as usize], body, own);
    }
}
