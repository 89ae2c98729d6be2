//! What counts as *held*: history that no restart or power cut can take back. No I/O.
//!
//! That is what the last finished sync wrote down, and the segments that this replica has itself read
//! in its store and found true. Blocks in memory, files that are not synced, the log's buffer and a
//! store's own word are merely at hand. They serve readers, and nothing may rest on them.
//!
//! | Who relies on it | How |
//! |---|---|
//! | A peer that jumps | [`Custody`] names only what is held, or was until the store lost it |
//! | Seeding | It syncs the history of the disk's own log first |
//! | An operator who replaces disks | Something is missing for as long as a sync is [owed](Held::owe) |
//! | Pruning the log | It waits for a sync |
//! | Dropping a file or a fragment | It waits until the segment has been read in the store |

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rangemap::RangeSet;
use tallyport_protocol::catalog::Summary;

use super::loose::Loose;

/// Peers choose which old segments are verified. Beyond so many runs of them, the short are forgotten.
const MAX_RUNS: usize = 1_024;
const SHORT_RUN: u64 = 1_024;

/// A stretch of history that a replica holds, or that another asks it about.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Custody {
    /// It begins with this segment.
    pub from_segment: u64,
    /// It ends before the decision with this number.
    pub until_decision: u64,
}

/// What a sync writes down, in one atomic write, once the files that it names are durable.
#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Inventory {
    /// The blocks of the segments that have no file.
    pub loose: BTreeMap<u64, Loose>,
    /// The segments whose files are whole and synced.
    pub files: Vec<Range<u64>>,
    /// The segments that were read in the store.
    pub verified: Vec<Range<u64>>,
    /// Those that ever were.
    pub once_verified: Vec<Range<u64>>,
    /// The store was believed to have every segment below this.
    pub archived_below: u64,
    /// The segment that was open, and how far `loose` has it.
    pub open: Custody,
}

#[derive(Default)]
pub struct Held {
    /// The files that the inventory on the disk names.
    named: RangeSet<u64>,
    /// Those of them that have not been discarded since.
    files: RangeSet<u64>,
    /// The decisions of its loose blocks.
    decisions: RangeSet<u64>,
    open: Custody,
    verified: RangeSet<u64>,
    once_verified: RangeSet<u64>,
    /// How often a sync has come to be owed, and how often it had when the last finished one began.
    debts: u64,
    debts_paid: u64,
}

impl Held {
    /// Notes that this inventory is on the disk. It was taken when there had been so many `debts`.
    pub fn synced(&mut self, inventory: &Inventory, debts: u64) {
        let blocks = inventory.loose.values().flat_map(Loose::blocks);
        self.decisions = blocks.map(|block| block.contents.numbers()).collect();
        self.named = inventory.files.iter().cloned().collect();
        self.files.clone_from(&self.named);
        (self.open, self.debts_paid) = (inventory.open, debts);
    }

    /// Notes that something is at hand which the replica must hold before it counts as whole.
    pub fn owe(&mut self) {
        self.debts += 1;
    }

    pub fn debts(&self) -> u64 {
        self.debts
    }

    pub fn is_owing(&self) -> bool {
        self.debts_paid < self.debts
    }

    /// Whether a restart would take a file of this segment to be whole and synced.
    pub fn names(&self, number: u64) -> bool {
        self.named.contains(&number)
    }

    pub fn files(&self) -> &RangeSet<u64> {
        &self.files
    }

    pub fn forget_files(&mut self, numbers: Range<u64>) {
        self.files.remove(numbers);
    }

    pub fn verified(&self) -> &RangeSet<u64> {
        &self.verified
    }

    pub fn verify(&mut self, numbers: Range<u64>) {
        for runs in [&mut self.verified, &mut self.once_verified] {
            if runs.len() >= MAX_RUNS {
                *runs =
                    runs.iter().filter(|run| run.end - run.start >= SHORT_RUN).cloned().collect();
            }
            runs.insert(numbers.clone());
        }
    }

    pub fn once_verified(&self) -> &RangeSet<u64> {
        &self.once_verified
    }

    pub fn doubt(&mut self, numbers: Range<u64>) {
        self.verified.remove(numbers);
    }

    /// The latest stretch, as far as the last sync.
    pub fn custody(&self) -> Custody {
        Custody { from_segment: self.reach_back(self.open.from_segment), ..self.open }
    }

    /// The first of these segments' decisions that is not held, or else their end. The segments
    /// below `from_segment` do not matter.
    pub fn until(&self, summary: &Summary, from_segment: u64) -> u64 {
        let Summary { segments, decisions, .. } = summary;
        if self.reach_back(segments.end) <= segments.start.max(from_segment) {
            return decisions.end;
        }
        let run = self.decisions.get(&decisions.start);
        run.map_or(decisions.start, |run| run.end.min(decisions.end))
    }

    /// The first of the whole segments that are held, without a gap, up to `end`.
    fn reach_back(&self, mut end: u64) -> u64 {
        let run = |number| self.files.get(&number).or_else(|| self.verified.get(&number));
        while let Some(run) = end.checked_sub(1).and_then(run) {
            end = run.start;
        }
        end
    }
}
