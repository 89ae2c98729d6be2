//! How noisy the machine is: how long a small write takes to sync while a run is on.

use std::{
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::Result;
use procfs::{Current, LoadAverage};

const INTERVAL: Duration = Duration::from_millis(20);

pub struct Probe {
    stop: mpsc::Sender<()>,
    times: JoinHandle<io::Result<Vec<Duration>>>,
}

impl Probe {
    pub fn start(folder: &Path) -> io::Result<Self> {
        let (file, (stop, stopped)) = (tempfile::tempfile_in(folder)?, mpsc::channel());
        let times = thread::spawn(move || {
            let mut times = Vec::new();
            while stopped.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let began = Instant::now();
                file.write_all_at(&[1; 4_096], 0).and_then(|()| file.sync_data())?;
                times.push(began.elapsed());
            }
            Ok(times)
        });
        Ok(Self { stop, times })
    }

    pub fn print(self) -> Result<()> {
        drop(self.stop);
        let mut times = self.times.join().expect("it does not panic")?;
        times.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        let load = LoadAverage::current()?.one;
        println!(
            "  A sync took p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}; the load average is {load}."
        );
        Ok(())
    }
}
