//! A real S3 server, Garage, behind a relay that can make it slow.

use std::{
    fs::{self, File},
    io::{Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    path::PathBuf,
    process::{Child, Command},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use tallyport::ports::Ports;

use super::verify::flip_a_bit;
use crate::harness::{Scratch, eventually};

pub const ACCESS_KEY: &str = "GK0123456789abcdef01234567";
pub const SECRET_KEY: &str = "5ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2e75ec2";
pub const BUCKET: &str = "ledger";
pub const REGION: &str = "garage";

pub struct Garage {
    folder: PathBuf,
    /// For S3, for Garage's own use, and for the relay.
    ports: Ports,
    server: Option<Child>,
    relay: Arc<Relay>,
}

#[derive(Default)]
struct Relay {
    /// How long it holds each read of up to 64 KiB, either way.
    delay_ms: AtomicU64,
    has_ended: AtomicBool,
}

impl Garage {
    /// Starts a server with one empty bucket.
    pub fn start(scratch: &Scratch, name: &str) -> Self {
        let (folder, ports) = (scratch.path(name), Ports::reserve(3).unwrap());
        let (s3, rpc) = (ports.first(), ports.first() + 1);
        fs::create_dir(&folder).unwrap();
        let settings = format!(
            "metadata_dir = 'meta'\ndata_dir = 'data'\ndb_engine = 'sqlite'\n\
             replication_factor = 1\ncompression_level = 'none'\n\
             rpc_bind_addr = '127.0.0.1:{rpc}'\nrpc_public_addr = '127.0.0.1:{rpc}'\n\
             rpc_secret = '{SECRET_KEY}'\n\
             [s3_api]\ns3_region = '{REGION}'\napi_bind_addr = '127.0.0.1:{s3}'\n"
        );
        fs::write(folder.join("garage.toml"), settings).unwrap();
        let relay = Arc::new(Relay::default());
        let listener = TcpListener::bind(("127.0.0.1", s3 + 2)).unwrap();
        thread::spawn({
            let relay = relay.clone();
            move || relay.run(&listener, s3)
        });
        let mut garage = Self { folder, ports, server: None, relay };
        garage.restart();
        garage
    }

    /// The relay's address.
    pub fn endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.ports.first() + 2)
    }

    pub fn restart(&mut self) {
        let log = File::create(self.folder.join("log")).unwrap();
        let server = Command::new("garage")
            .args(["--config", "garage.toml", "server", "--single-node", "--default-bucket"])
            .env("GARAGE_DEFAULT_ACCESS_KEY", ACCESS_KEY)
            .env("GARAGE_DEFAULT_SECRET_KEY", SECRET_KEY)
            .env("GARAGE_DEFAULT_BUCKET", BUCKET)
            .env("RUST_LOG", "garage=warn")
            .current_dir(&self.folder)
            .stderr(log)
            .spawn()
            .expect(
                "garage is not on the path; ./test.sh builds it, and links it in target/venv/bin",
            );
        let server = self.server.insert(server);
        eventually("Garage listens", || {
            let log = || fs::read_to_string(self.folder.join("log")).unwrap();
            assert!(server.try_wait().unwrap().is_none(), "Garage ended: {}", log());
            TcpStream::connect(("127.0.0.1", self.ports.first())).is_ok()
        });
    }

    pub fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            server.kill().unwrap();
            server.wait().unwrap();
        }
    }

    /// `STOP` makes it take connections and never answer, until `CONT`.
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.server.as_ref().unwrap()), signal).unwrap();
    }

    /// Flips a bit in each file of its own whose contents start like this.
    pub fn rot(&self, start: &[u8]) -> usize {
        let (mut pending, mut rotted) = (vec![self.folder.join("data")], 0);
        while let Some(path) = pending.pop() {
            pending.extend(path.read_dir().into_iter().flatten().map(|it| it.unwrap().path()));
            if fs::read(&path).is_ok_and(|bytes| bytes.starts_with(start)) {
                flip_a_bit(&path);
                rotted += 1;
            }
        }
        rotted
    }

    pub fn slow_down(&self, delay: Duration) {
        self.relay.delay_ms.store(delay.as_millis() as u64, Relaxed);
    }
}

impl Drop for Garage {
    fn drop(&mut self) {
        self.kill();
        self.relay.has_ended.store(true, Relaxed);
        _ = TcpStream::connect(("127.0.0.1", self.ports.first() + 2));
    }
}

impl Relay {
    fn run(self: Arc<Self>, listener: &TcpListener, port: u16) {
        for near in listener.incoming().take_while(|_| !self.has_ended.load(Relaxed)).flatten() {
            let Ok(far) = TcpStream::connect(("127.0.0.1", port)) else { continue };
            let outward = (near.try_clone().unwrap(), far.try_clone().unwrap());
            for (from, to) in [outward, (far, near)] {
                let relay = self.clone();
                thread::spawn(move || relay.copy(from, to));
            }
        }
    }

    fn copy(&self, mut from: TcpStream, mut to: TcpStream) {
        let mut buffer = vec![0; 64 << 10];
        _ = to.set_nodelay(true);
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            thread::sleep(Duration::from_millis(self.delay_ms.load(Relaxed)));
            if to.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        _ = to.shutdown(Shutdown::Both);
    }
}
