//! A gateway's caller, and a gateway in a process of its own.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::Mutex,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tallyport::ports::Ports;
use tallyport_client::{IdempotencyKey, unix_ms};
use tallyport_protocol::{CooperativeId, RequestKey};

use crate::harness::{BINARY, Scratch};

/// When each test first used each name, by its scratch folder.
static NAMES: Mutex<BTreeMap<(PathBuf, String), u64>> = Mutex::new(BTreeMap::new());

/// Someone who has a gateway's address, and perhaps a token.
#[derive(Clone)]
pub struct Caller {
    pub url: String,
    pub token: Option<String>,
    /// More arguments for `curl`.
    pub flags: Vec<String>,
    pub scratch: PathBuf,
}

impl Caller {
    /// With the spending token of a cooperative's gateway, which has been started.
    pub fn spending(scratch: &Scratch, cooperative: u32) -> Self {
        Self::with(scratch, "tallyport-dev", cooperative, "spend.token")
    }

    pub fn reading(scratch: &Scratch, cooperative: u32) -> Self {
        Self::with(scratch, "tallyport-dev", cooperative, "read.token")
    }

    /// With a token of the gateway that was started with `--dir DIR`.
    pub fn with(scratch: &Scratch, dir: &str, cooperative: u32, token: &str) -> Self {
        let folder = scratch.path(&format!("{dir}/gateways/{cooperative}"));
        let read = |name| fs::read_to_string(folder.join(name)).unwrap().trim().to_owned();
        Self {
            url: read("url"),
            token: Some(read(token)),
            flags: Vec::new(),
            scratch: scratch.path(""),
        }
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Reply {
        Reply::to(&mut self.curl(path)).expect("the gateway did not answer")
    }

    #[track_caller]
    pub fn post(&self, path: &str, key: &str, body: &Value) -> Reply {
        self.try_post(path, key, body).expect("the gateway did not answer")
    }

    /// An empty key is left out. A bare name is given the time at which this test first used it.
    pub fn try_post(&self, path: &str, key: &str, body: &Value) -> Option<Reply> {
        if key.is_empty() || key.parse::<IdempotencyKey>().is_ok() {
            return self.post_verbatim(path, key, body);
        }
        let name = (self.scratch.clone(), key.to_owned());
        let made_ms = *NAMES.lock().unwrap().entry(name).or_insert_with(unix_ms);
        self.post_verbatim(path, &format!("{made_ms}/{key}"), body)
    }

    pub fn post_verbatim(&self, path: &str, key: &str, body: &Value) -> Option<Reply> {
        let key = format!("Idempotency-Key: {key}");
        Reply::to(self.curl(path).args(["--header", &key, "--data", &body.to_string()]))
    }

    #[track_caller]
    pub fn pay(&self, key: &str, from: &str, to: &str, amount: u64) -> Reply {
        self.post("/v1/transfers", key, &payment(from, to, amount))
    }

    #[track_caller]
    pub fn balance(&self, account: &str) -> u64 {
        self.get(&format!("/v1/accounts/{account}")).is(200)["balance"].as_u64().unwrap()
    }

    pub fn curl(&self, path: &str) -> Command {
        let mut curl = Command::new("curl");
        curl.args(["--silent", "--noproxy", "*", "--max-time", "120"]).args(&self.flags);
        if let Some(token) = &self.token {
            curl.args(["--header", &format!("Authorization: Bearer {token}")]);
        }
        curl.arg(format!("{}{path}", self.url));
        curl
    }
}

/// What another cooperative's entries call the transfer that `submitter` knows by this id.
pub fn alias(submitter: u32, id: &Value) -> Value {
    let id = id.as_str().unwrap().parse().unwrap();
    json!(RequestKey { submitter: CooperativeId(submitter), id }.alias())
}

pub fn payment(from: &str, to: &str, amount: u64) -> Value {
    json!({ "debits": [leg(from, amount)], "credits": [leg(to, amount)] })
}

pub fn leg(account: &str, amount: u64) -> Value {
    json!({ "account": account, "amount": amount })
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    /// In lower case.
    pub head: String,
    pub body: Vec<u8>,
}

impl Reply {
    pub fn to(curl: &mut Command) -> Option<Self> {
        let output = curl.arg("--include").output().expect("curl is not installed");
        let whole = Some(output.stdout).filter(|_| output.status.success())?;
        let end = whole.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
        let head = String::from_utf8_lossy(&whole[..end]).to_lowercase();
        let status = head.split(' ').nth(1).unwrap().parse().unwrap();
        Some(Self { status, head, body: whole[end + 4..].to_vec() })
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    /// Its JSON, provided that it has this status.
    #[track_caller]
    pub fn is(&self, status: u16) -> Value {
        assert_eq!(self.status, status, "{}", self.text());
        serde_json::from_slice(&self.body).unwrap()
    }

    /// Its document, provided that it is this problem and says what to do next.
    #[track_caller]
    pub fn is_problem(&self, status: u16, code: &str) -> Value {
        let problem = self.is(status);
        assert!(self.head.contains("content-type: application/problem+json"), "{}", self.head);
        assert_eq!((&problem["code"], &problem["status"]), (&json!(code), &json!(status)));
        assert!(problem["next"].as_str().is_some_and(|next| !next.is_empty()), "{problem}");
        problem
    }
}

/// `tallyport gateway`, which keeps its port across restarts. Dropping it kills it.
pub struct Process {
    command: Command,
    child: Child,
    _port: Ports,
}

impl Process {
    pub fn start(scratch: &Scratch, flags: &str) -> Self {
        let port = Ports::reserve(1).unwrap();
        let mut command =
            scratch.command(&format!("gateway --listen 127.0.0.1:{} {flags}", port.first()));
        Self { child: spawn(&mut command), command, _port: port }
    }

    /// One whose clock is wrong by this much, such as `-3m`.
    pub fn start_with_clock(scratch: &Scratch, flags: &str, error: &str) -> Self {
        let port = Ports::reserve(1).unwrap();
        let gateway = format!("gateway --listen 127.0.0.1:{} {flags}", port.first());
        let mut command = scratch.command_with_clock(&gateway, error);
        Self { child: spawn(&mut command), command, _port: port }
    }

    /// One that may have only so many files open.
    pub fn start_with_files(scratch: &Scratch, flags: &str, files: u32) -> Self {
        Self::start_after(scratch, flags, &format!("ulimit -n {files}"))
    }

    /// One that a shell starts after this line.
    pub fn start_after(scratch: &Scratch, flags: &str, line: &str) -> Self {
        let port = Ports::reserve(1).unwrap();
        let gateway = format!("gateway --listen 127.0.0.1:{} {flags}", port.first());
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{line} && exec \"$0\" {gateway}"), BINARY]);
        command.current_dir(scratch.path("."));
        Self { child: spawn(&mut command), command, _port: port }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(self.pid(), signal).unwrap();
    }

    /// Sends it SIGKILL.
    pub fn kill(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }

    pub fn restart(&mut self) {
        self.kill();
        self.child = spawn(&mut self.command);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

fn spawn(command: &mut Command) -> Child {
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    assert!(line.contains("ready"), "the gateway did not start");
    child
}
