//! More threads, for a gateway that has more callers than one thread can serve.
//!
//! Waking another thread costs more than any step of a transfer, so most gateways never start these.
//! They take over whole connections: TLS, HTTP and JSON. The dispatcher and the client stay where they are.

use std::{num::NonZero, sync::OnceLock, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// With more than this, the gateway's own thread would be the limit.
const MAX_WORKERS: usize = 3;

/// Dropping it stops them.
#[derive(Default)]
pub struct Workers(OnceLock<Option<Runtime>>);

impl Workers {
    /// Starts them if need be. If they cannot start, it is this thread.
    pub fn handle(&self) -> Handle {
        self.0
            .get_or_init(start)
            .as_ref()
            .map_or_else(Handle::current, |workers| workers.handle().clone())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.0.take().flatten().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn start() -> Option<Runtime> {
    // Even on one core, a crowd of callers must not stand between the steps of a transfer.
    let spare_cores = thread::available_parallelism().map_or(1, NonZero::get) - 1;
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(spare_cores.clamp(1, MAX_WORKERS)).thread_name("worker").enable_all();
    builder.build().inspect_err(|error| tracing::warn!(%error, "cannot start more threads")).ok()
}
