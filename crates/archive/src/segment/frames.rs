//! One submitter's frames, in its share of a block.
//!
//! ```text
//! frame = key_number start_by signature count item*
//! item  = 0 digest | 1 + the position of a decision
//! ```
//!
//! Most items are the digest of a request that the same block decided, and take a byte or two.

use foldhash::HashMap;
use tallyport_protocol::{CooperativeId, Decision, Digest, KeptFrame};

use super::{
    Flaw,
    compact::{Reader, Writer},
};

/// The position of each of a submitter's decisions that no frame has named yet, by its request's digest.
pub type Unnamed<'a> = HashMap<&'a Digest, u32>;

pub fn write(out: &mut Writer, frames: &[KeptFrame], unnamed: &mut Unnamed<'_>) {
    for frame in frames {
        out.number(frame.key_number);
        out.number(frame.start_by_ms);
        out.value(&frame.signature);
        out.count(frame.items.len());
        for item in &frame.items {
            match unnamed.remove(item) {
                Some(position) => out.number(1 + u64::from(position)),
                None => out.value(&(0u8, item)),
            }
        }
    }
}

/// Reads them. No decision is named twice, so a forger's frames take no more memory than its decisions.
pub fn read(
    submitter: CooperativeId,
    mut from: Reader<'_>,
    decisions: &[Decision],
    is_named: &mut [bool],
) -> Result<Vec<KeptFrame>, Flaw> {
    let mut item = |from: &mut Reader<'_>| {
        let Some(position) = from.number::<usize>()?.checked_sub(1) else { return from.value() };
        *is_named.get_mut(position).filter(|is_named| !**is_named).ok_or(Flaw::Malformed)? = true;
        Ok(decisions[position].request)
    };
    let mut frames = Vec::new();
    while !from.is_done() {
        let (key_number, start_by_ms, signature) = (from.number()?, from.number()?, from.value()?);
        let items = from.list(&mut item)?;
        frames.push(KeptFrame { submitter, key_number, start_by_ms, items, signature });
    }
    Ok(frames)
}
