//! Backfilling a block that is too long for one answer.
//!
//! No rule keeps a block's history within a frame: a commit of a thousand legs weighs one, and any
//! number of transfers can time out together. So a long block goes in *pieces*, all from one peer: its
//! decisions, then its requests, its frames, its memos and its extracts.
//!
//! Only the whole can be proved, so each piece is held to what is certified already. The header gives the
//! number of decisions, the decisions fix the requests, the roots count the frames' items, and the catalog
//! bounds the entries. A liar therefore gets little more memory, and few more turns, than the true block would take.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;
use tallyport_protocol::{
    BlockDecisions, BlockEntries, Decision, Digest, Finality, KeptFrame, Memo, Network,
    PackedExtract, Request, Roots, Salt, ShardId, SignedRequest, Signing,
};

/// A block is long if it has more than this besides its proof. Each piece but the last has as much.
const PIECE_BYTES: usize = 1 << 20;

/// How many of a block's items of each kind have been sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Progress {
    decisions: u32,
    requests: u32,
    frames: u32,
    memos: u32,
    extracts: u32,
}

/// Some of a long block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Piece {
    /// The block's proof, roots, salt and signing, if this is its first piece.
    pub outline: Option<(Finality, Roots, Salt, Signing)>,
    /// Its next decisions.
    pub decisions: Vec<Decision>,
    /// Its next requests.
    pub requests: Vec<SignedRequest>,
    /// Its next frames.
    pub frames: Vec<KeptFrame>,
    /// Its next memos, each with the position of its decision.
    pub memos: Vec<(u32, Memo)>,
    /// Its next extracts, each with its leaf.
    pub extracts: Vec<(PackedExtract, Digest)>,
}

/// Whether a block goes in pieces.
pub fn is_long(
    BlockDecisions { decisions, requests, frames, entries, .. }: &BlockDecisions,
) -> bool {
    length(&(decisions, requests, frames, entries)) > PIECE_BYTES
}

impl Piece {
    /// The piece that follows what has been `sent`.
    pub(super) fn of(block: &BlockDecisions, sent: Progress) -> Self {
        let BlockDecisions { finality, decisions, requests, frames, entries } = block;
        let memos = entries.memos.iter().skip(sent.memos as usize);
        let extracts = entries.extracts.iter().zip(&entries.leaves).skip(sent.extracts as usize);
        let bytes = &mut 0;
        Self {
            outline: (sent == Progress::default()).then(|| {
                (finality.clone(), entries.roots, entries.salt, Signing::of(frames, requests))
            }),
            decisions: fill(bytes, decisions.iter().skip(sent.decisions as usize).copied()),
            requests: fill(bytes, requests.iter().skip(sent.requests as usize).cloned()),
            frames: fill(bytes, frames.iter().skip(sent.frames as usize).cloned()),
            memos: fill(bytes, memos.map(|(&at, memo)| (at, memo.clone()))),
            extracts: fill(bytes, extracts.map(|(extract, &leaf)| (extract.clone(), leaf))),
        }
    }

    /// Whether another follows it, which may be empty.
    pub(super) fn is_full(&self) -> bool {
        let Self { decisions, requests, frames, memos, extracts, .. } = self;
        let counts_bytes = 5 * size_of::<u32>();
        length(&(decisions, requests, frames, memos, extracts)) - counts_bytes >= PIECE_BYTES
    }
}

/// Takes items until the piece is full.
fn fill<T: BorshSerialize>(bytes: &mut usize, mut items: impl Iterator<Item = T>) -> Vec<T> {
    let mut taken = Vec::new();
    while *bytes < PIECE_BYTES
        && let Some(item) = items.next()
    {
        *bytes += length(taken.push_mut(item));
    }
    taken
}

fn length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting cannot fail")
}

/// A block whose pieces are coming. It must be [checked](BlockDecisions::check) once it is whole.
pub struct Gathering {
    pub block: BlockDecisions,
    /// How many decisions its header says that it has.
    count: u64,
    /// The digests of the requests that have yet to come, the next one last, once the decisions are proved.
    awaited: Vec<Digest>,
    /// How many more entries it can have.
    entries_left: u64,
    /// How many more items its frames have.
    items_left: u64,
}

impl Gathering {
    /// Begins the block whose first decision has this number, if its outline is certified.
    pub fn new(
        (finality, roots, salt, signing): (Finality, Roots, Salt, Signing),
        first_decision: u64,
        most_entries: u64,
        (network, shard): (&Network, ShardId),
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        finality.check_chain().ok()?;
        finality.certified.verify(network, shard, rng).ok()?;
        let count = finality.header().decided.checked_sub(first_decision)?;
        let items_left = roots.frame_items(finality.header(), signing, salt)?;
        let ((decisions, requests, frames), entries) =
            (Default::default(), BlockEntries::empty(roots, salt));
        let block = BlockDecisions { finality, decisions, requests, frames, entries };
        Some(Self { block, count, awaited: Vec::new(), entries_left: most_entries, items_left })
    }

    pub fn progress(&self) -> Progress {
        let BlockDecisions { decisions, requests, frames, entries, .. } = &self.block;
        Progress {
            decisions: decisions.len() as u32,
            requests: requests.len() as u32,
            frames: frames.len() as u32,
            memos: entries.memos.len() as u32,
            extracts: entries.extracts.len() as u32,
        }
    }

    /// Adds the next piece, unless the true block cannot have it.
    pub fn add(&mut self, piece: Piece, (network, shard): (&Network, ShardId)) -> Option<()> {
        let BlockDecisions { finality, decisions, requests, frames, entries } = &mut self.block;
        decisions.extend(&piece.decisions);
        (decisions.len() as u64 <= self.count).then_some(())?;
        if decisions.len() as u64 == self.count && !piece.decisions.is_empty() {
            let tree = entries.roots.tree(decisions, entries.salt);
            (tree.root() == finality.header().decisions).then_some(())?;
            let then = network.at(finality.header().epoch()).ok()?;
            let own = decisions.iter().filter(|it| then.shard_of(it.key.submitter) == Some(shard));
            self.awaited = own.rev().map(|decision| decision.request).collect();
        }

        let digests = Request::digests(network, piece.requests.iter().map(|it| &it.request));
        for (signed, digest) in piece.requests.into_iter().zip(digests) {
            let is_bare = signed.signatures.len() <= signed.request.weight() as usize;
            (is_bare && self.awaited.pop() == Some(digest)).then_some(())?;
            requests.push(signed);
        }
        for frame in piece.frames {
            self.items_left = self.items_left.checked_sub(frame.items.len().max(1) as u64)?;
            frames.push(frame);
        }
        for (at, memo) in piece.memos {
            ((at as usize) < decisions.len() && entries.memos.insert(at, memo).is_none())
                .then_some(())?;
        }
        for (extract, leaf) in piece.extracts {
            let count = extract.movements.len().max(1) as u64;
            self.entries_left = self.entries_left.checked_sub(count)?;
            entries.extracts.push(extract);
            entries.leaves.push(leaf);
        }
        Some(())
    }
}
