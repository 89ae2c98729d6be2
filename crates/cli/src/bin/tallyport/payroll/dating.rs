//! When a payroll was drawn up. One from before the network's opening may have been paid on an earlier
//! network, of which this one knows nothing. Only its key can show that it is later, so a successor
//! takes no payroll without one.
//!
//! A deployed network may be a successor that was not planned as one. There an old file is a last warning.

use std::{fs, path::Path, time::UNIX_EPOCH};

use tallyport_protocol::Network;

use super::{KEY_MARGIN_MS, sheet::is_pipe};
use crate::{
    answer::{Answer, Verdict},
    layout::date,
};

/// Some file systems round a file's date down by this much.
const ROUNDING_MS: u64 = 2_000;

/// When a file was last written. A pipe has no such date.
fn saved_ms(file: &Path) -> Option<u64> {
    let metadata = fs::metadata(file).ok().filter(|_| !is_pipe(file))?;
    let saved = metadata.modified().ok()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    Some(saved.as_millis() as u64)
}

/// The answer to a payroll that may be from before the opening. `made_ms` is its key's time.
pub fn before_opening(network: &Network, made_ms: Option<u64>, file: &Path) -> Option<Answer> {
    let manifest = network.manifest();
    let opened_ms = manifest.opened_ms?;
    // An earlier network may have paid a payroll ahead of its key's time.
    let safe_ms = opened_ms + if manifest.successor { KEY_MARGIN_MS } else { 0 };
    let (is_doubted, evidence) = match made_ms {
        Some(made_ms) => (made_ms < safe_ms, "the payroll's key may be"),
        None if manifest.successor => (true, "a payroll without a key may be"),
        None if manifest.deployment_plan().is_none() => return None,
        None => (saved_ms(file).is_none_or(|it| it + ROUNDING_MS < opened_ms), "the file may be"),
    };
    let error = format!(
        "{evidence} from before this network opened, at {}, so nothing was sent. It may have been \
         paid on an earlier network, of which this one knows nothing",
        date(opened_ms)
    );
    let advice = format!(
        "If it has been run on this network under a key, give that --key again.\nIf not, take out \
         every line that the statements show paid for this occasion, here or on an earlier network. \
         Then give the rest a new --key, as `tallyport key` prints after {}, and keep that key for \
         every run.",
        date(safe_ms)
    );
    let answer = Answer::error(Verdict::Unknown, error).paragraph(advice);
    is_doubted
        .then(|| answer.field("doubt", "before_opening").field("network_opened_ms", opened_ms))
}
