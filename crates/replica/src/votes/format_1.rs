//! Reads the vote journal of format 1, whose engine was commonware's.
//!
//! That engine kept a file for each view. A file is pages of 244 bytes, each followed by two lengths with a checksum, of
//! which the greater counts. The log has checksums of its own. The pages hold items: a length, a kind, and a vote or
//! a certificate as on the [wire](super::wire).

use std::collections::BTreeMap;

use tallyport_protocol::{ShardId, SignedVote};

use super::{
    Entries, Entry, Phase,
    wire::{read_after, varint},
};

/// Some of the files, by name.
pub(crate) type Files = BTreeMap<Vec<u8>, Vec<u8>>;

const PAGE_BYTES: usize = 244;
const FOOTER_BYTES: usize = 12;

/// Adds what these files hold. `None` if they are no such files.
pub(crate) fn read(shard: ShardId, files: &Files, entries: &mut Entries) -> Option<()> {
    for file in files.values() {
        let contents = contents(file)?;
        let mut rest = &contents[..];
        // An item that is cut short was never synced.
        while let Some([kind, item @ ..]) =
            varint(&mut rest).and_then(|length| rest.split_off(..length as usize))
        {
            let cast = |phase| {
                let (vote, (_, signature)) = read_after::<(u8, _)>(shard, phase, item)?;
                Some(Entry::Cast(SignedVote { vote, signature }))
            };
            let quorum = |phase| read_after(shard, phase, item).map(|it| Entry::Quorum(it.0, it.1));
            entries.add(match kind {
                0 => cast(Phase::Notarize)?,
                1 => quorum(Phase::Notarize)?,
                // A block was certified. That is found out again.
                2 => continue,
                3 => cast(Phase::Nullify)?,
                4 => quorum(Phase::Nullify)?,
                5 => cast(Phase::Finalize)?,
                6 => quorum(Phase::Finalize)?,
                _ => return None,
            });
        }
    }
    Some(())
}

fn contents(file: &[u8]) -> Option<Vec<u8>> {
    let mut contents = Vec::new();
    for page in file.chunks(PAGE_BYTES + FOOTER_BYTES) {
        let (page, &[a, b, _, _, _, _, c, d, ..]) = page.split_last_chunk::<FOOTER_BYTES>()?;
        contents.extend(page.get(..u16::from_be_bytes([a, b].max([c, d])).into())?);
    }
    Some(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The file is that of view 1 in a log that release 0.1.0 wrote.
    #[test]
    fn a_journal_of_format_1_gives_its_votes_and_certificates() {
        let files = [(1_u64.to_be_bytes().into(), include_bytes!("format_1.bin").into())].into();
        let mut entries = Entries::default();
        read(ShardId(0), &files, &mut entries).unwrap();
        let describe = |entry| match entry {
            Entry::Cast(SignedVote { vote, .. }) => (vote.view, Phase::of(&vote), 1),
            Entry::Quorum(vote, it) => (vote.view, Phase::of(&vote), it.signers.count_ones()),
        };
        assert_eq!(
            Vec::from_iter(entries.all().map(describe)),
            [
                (1, Phase::Notarize, 5),
                (1, Phase::Finalize, 5),
                (1, Phase::Notarize, 1),
                (1, Phase::Finalize, 1)
            ]
        );
    }
}
