//! Logs go to standard error: as text on a terminal, and otherwise as one JSON object a line.

use std::io::{self, IsTerminal};

use tracing_subscriber::EnvFilter;

/// Starts the log, which `RUST_LOG` filters.
pub fn start() {
    // Any caller can make `h2` warn, as often as it likes.
    let filter =
        EnvFilter::try_from_default_env().unwrap_or_else(|_| "warn,h2=error,tallyport=info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    let log = log.log_internal_errors(false);
    if io::stderr().is_terminal() {
        log.init();
    } else {
        log.json().flatten_event(true).init();
    }
}
