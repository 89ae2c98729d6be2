//! Threads beside the gateway's own, which start when they are first needed.
//!
//! They take whole connections: TLS, HTTP and JSON. The dispatcher and the client stay where they are.

use std::{num::NonZero, sync::OnceLock, thread};

use tokio::runtime::{Builder, Handle, Runtime};

/// Dropping it stops them.
pub struct Workers {
    name: &'static str,
    most: usize,
    runtime: OnceLock<Option<Runtime>>,
}

impl Workers {
    /// As many threads as there are spare cores, from one to `most`.
    pub fn new(name: &'static str, most: usize) -> Self {
        Self { name, most, runtime: OnceLock::new() }
    }

    /// Starts them if need be. If they cannot start, it is this thread.
    pub fn handle(&self) -> Handle {
        let runtime = self.runtime.get_or_init(|| self.start()).as_ref();
        runtime.map_or_else(Handle::current, |workers| workers.handle().clone())
    }

    fn start(&self) -> Option<Runtime> {
        // Even on one core, a crowd of callers must not stand between the steps of a transfer.
        let spare_cores = thread::available_parallelism().map_or(1, NonZero::get) - 1;
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(spare_cores.clamp(1, self.most)).thread_name(self.name).enable_all();
        builder
            .build()
            .inspect_err(|error| tracing::warn!(%error, "cannot start more threads"))
            .ok()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.runtime.take().flatten().into_iter().for_each(Runtime::shutdown_background);
    }
}
