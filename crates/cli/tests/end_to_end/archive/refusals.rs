//! An object that a bucket has, and refuses or fails to send, is not spoiled.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{TcpListener, TcpStream},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
};

use super::past::{Past, days_ago};
use crate::harness::Scratch;

/// A `GET` of a name with the first in it gets the second as its status, and the third as its body.
type Refusal = (&'static str, u16, &'static str);

/// Serves a folder as a bucket that can only be read, and writes `bucket.toml`.
fn serve(scratch: &Scratch, root: PathBuf) -> Arc<Mutex<Option<Refusal>>> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = format!(
        "url = 's3://b'\nendpoint = 'http://{}'\nallow_http = true\nregion = 'x'\n\
         access_key_id = 'dummy'\nsecret_access_key = 'dummy'\n",
        listener.local_addr().unwrap()
    );
    fs::write(scratch.path("bucket.toml"), settings).unwrap();
    let refusal = Arc::new(Mutex::new(None));
    let shared = refusal.clone();
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| answer(it, &root, *shared.lock().unwrap()));
    });
    refusal
}

fn answer(mut stream: TcpStream, root: &Path, refusal: Option<Refusal>) {
    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let Some((method, rest)) = head.first().and_then(|line| line.split_once(" /b")) else { return };
    let target = rest.split(' ').next().unwrap().replace("%2F", "/");
    let refusal = refusal.filter(|(part, ..)| method == "GET" && target.contains(part));
    let (status, body, promised) = match (target.split_once("prefix="), refusal) {
        (Some((_, prefix)), _) => {
            let items = list(root, &root.join(prefix));
            (200, format!("<ListBucketResult>{items}</ListBucketResult>").into_bytes(), None)
        }
        _ if !root.join(&target[1..]).is_file() => (404, Vec::new(), None),
        (None, Some((_, status, words))) => (status, words.into(), (status == 200).then_some(99)),
        (None, None) => (200, fs::read(root.join(&target[1..])).unwrap(), None),
    };
    let length = promised.unwrap_or(body.len());
    _ = write!(
        stream,
        "HTTP/1.1 {status} X\r\nContent-Length: {length}\r\nETag: \"1\"\r\nConnection: close\r\n\
         Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r\n\r\n"
    );
    _ = stream.write_all(if method == "GET" { &body } else { &[] });
}

fn list(root: &Path, path: &Path) -> String {
    if !path.is_file() {
        return path
            .read_dir()
            .into_iter()
            .flatten()
            .map(|it| list(root, &it.unwrap().path()))
            .collect();
    }
    let (name, size) = (path.strip_prefix(root).unwrap().display(), path.metadata().unwrap().len());
    format!(
        "<Contents><Key>{name}</Key><Size>{size}</Size>\
         <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
    )
}

#[test]
fn every_command_exits_3_with_the_stores_own_words() {
    let scratch = Scratch::new();
    let mut past = Past::new(&scratch);
    past.pay_at([4, 3].map(days_ago));
    past.snapshot();
    past.pay_at([days_ago(2)]);
    let refusal = serve(&scratch, scratch.path("tallyport-dev/archive"));
    scratch.run("archive verify --archive bucket.toml").exits(0);

    let (verify, export, rebuild) = ("verify", "export --out out", "rebuild --shard 0 --out out");
    let readers: [(_, &[_]); 3] = [
        ("snapshot", &[verify, export, rebuild, "prune --network-ended", "seed 0-0"]),
        ("segments/000000/000/000", &[verify, export]),
        ("segments/000000/000/002", &[verify, rebuild]),
    ];
    for (object, commands) in readers {
        for (status, body, words) in [
            (403, "<Error><Code>InvalidObjectState</Code></Error>", "InvalidObjectState"),
            (503, "<Error><Code>SlowDown</Code></Error>", "SlowDown"),
            (200, "cut short", "breaking off"),
        ] {
            *refusal.lock().unwrap() = Some((object, status, body));
            for command in commands {
                let ran = scratch.run(&format!("archive {command} --archive bucket.toml"));
                let said = ran.exits(3).says(words).says(object).stderr;
                assert!(!said.contains("spoiled") && !said.contains("delete"), "{said}");
            }
        }
    }
}
