//! No error repeats a secret, however its file is damaged or misplaced.

use std::fs;

use crate::harness::Scratch;

/// Runs a command that must refuse its input, and not print `secret` as text or as a list of bytes.
fn refuses(scratch: &Scratch, command: &str, secret: &str, words: &str) {
    let ran = scratch.run(command).exits(2).says(words);
    let bytes = format!("{:?}", secret.as_bytes());
    for spelling in [secret, bytes.trim_matches(['[', ']'])] {
        assert!(!(ran.stdout.contains(spelling) || ran.stderr.contains(spelling)), "{ran:#?}");
    }
}

#[test]
fn a_private_key_in_pem_is_neither_printed_nor_copied() {
    let scratch = Scratch::new();
    scratch.create();
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, key) = (made.cert.pem(), made.signing_key.serialize_pem());
    let secret = key.lines().nth(1).unwrap();
    fs::write(scratch.path("cert.pem"), &certificate).unwrap();
    for line_end in [" ", "\\n"] {
        fs::write(scratch.path("key.pem"), key.replace('\n', line_end)).unwrap();
        for chain in ["cert.pem", "key.pem"] {
            let command =
                format!("gateway --as 1 --listen 127.0.0.1:0 --tls-cert {chain} --tls-key key.pem");
            refuses(&scratch, &command, secret, "key.pem");
        }
    }

    fs::write(scratch.path("both.pem"), format!("{key}{certificate}{key}")).unwrap();
    scratch.run("webhook set https://127.0.0.1/ --as 1 --ca both.pem").exits(0);
    let saved = fs::read_to_string(scratch.path("tallyport-dev/gateways/1/webhook.toml")).unwrap();
    assert!(!saved.contains(secret) && saved.contains(certificate.lines().nth(1).unwrap()));
}

#[test]
fn a_key_in_place_of_a_file_of_settings_is_not_printed() {
    let scratch = Scratch::new();
    scratch.create();
    let key = fs::read_to_string(scratch.path("tallyport-dev/auditor.key")).unwrap();
    fs::create_dir_all(scratch.path("tallyport-dev/gateways/1")).unwrap();
    let settings = format!("url = ''\nbatch = '{}'", key.trim());
    fs::write(scratch.path("tallyport-dev/gateways/1/webhook.toml"), settings).unwrap();
    refuses(&scratch, "webhook set http://127.0.0.1/ --as 1", key.trim(), "line 2");
    fs::write(scratch.path("tallyport-dev/network.toml"), &key).unwrap();
    refuses(&scratch, "balance 1:1", key.trim(), "line 1");
}

#[test]
fn a_store_whose_url_has_keys_is_refused_without_them() {
    let scratch = Scratch::new();
    scratch.create();
    let secret = "wJalr/XUtnFEMI";
    let bucket = format!(
        "url = 's3://b/p'\nskip_signature = true\nendpoint = 'http://id:{secret}@127.0.0.1:{}'",
        scratch.port()
    );
    fs::write(scratch.path("bucket.toml"), bucket).unwrap();
    refuses(&scratch, "archive verify --archive bucket.toml", secret, "may have no keys");
    refuses(&scratch, &format!("dev --archive s3://id:{secret}@b/p"), secret, "@b/p");
    refuses(&scratch, &format!("archive verify --archive ftp://id:{secret}@b/p"), secret, "@b/p");
}
