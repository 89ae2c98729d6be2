//! When a payroll was drawn up. One from before the network's opening may have been paid on an earlier
//! network, of which this one knows nothing. Its key says when. Without one, only its file can.

use std::{fs, path::Path, time::UNIX_EPOCH};

use tallyport_protocol::Network;

use crate::{
    answer::{Answer, Verdict},
    layout::date,
};

/// Some file systems round a file's date down by this much.
const ROUNDING_MS: u64 = 2_000;

/// When a file was last written. A pipe or a descriptor has no such date, and no name of its own either.
pub fn saved_ms(file: &Path) -> Option<u64> {
    let is_descriptor =
        ["-", "/dev/stdin", "/dev/fd", "/proc"].iter().any(|it| file.starts_with(it));
    let metadata = fs::metadata(file).ok().filter(|it| it.is_file() && !is_descriptor)?;
    let saved = metadata.modified().ok()?.duration_since(UNIX_EPOCH).unwrap_or_default();
    Some(saved.as_millis() as u64)
}

/// The answer to a payroll that is not known to be from after the opening. `made_ms` is its key's time.
pub fn before_opening(network: &Network, made_ms: Option<u64>, file: &Path) -> Option<Answer> {
    let drawn_up_ms = made_ms.or_else(|| Some(saved_ms(file)? + ROUNDING_MS));
    let opened_ms = network.manifest().opened_ms.filter(|&it| drawn_up_ms < Some(it))?;
    let evidence = match (made_ms, drawn_up_ms) {
        (Some(_), _) => "the payroll's key is",
        (None, Some(_)) => "the file is",
        (None, None) => "a payroll from a pipe may be",
    };
    let error = format!(
        "{evidence} from before this network opened, at {}, so nothing was sent. It may have been \
         paid on an earlier network, of which this one knows nothing",
        date(opened_ms)
    );
    let advice = "Take out every line that an earlier network's statements show paid. Then give the \
                  rest a new --key, as `tallyport key` prints, and keep that key for every run.";
    let answer = Answer::error(Verdict::Unknown, error).paragraph(advice);
    Some(answer.field("doubt", "before_opening").field("network_opened_ms", opened_ms))
}
