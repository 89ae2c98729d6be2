//! An object that can be read is not yet one that a power cut leaves.

use std::{
    env, fs,
    path::Path,
    process::Command,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tallyport_archive::open_store;

use crate::rig::{Rig, pass};

#[tokio::test(start_paused = true)]
async fn no_file_is_dropped_while_the_store_cannot_sync_its_segment() {
    let rig = Rig::new(5);
    rig.stores[0].fails_syncs.store(true, Relaxed);
    let rig = rig.run(0..1).await;
    pass(30).await;
    assert_eq!(Vec::from_iter(rig.archive(0).list().await.unwrap()), vec![0..5; 1]);
    assert_eq!(rig.files(0), 5);

    rig.stores[0].fails_syncs.store(false, Relaxed);
    pass(30).await;
    assert_eq!(rig.files(0), 0);
}

/// Fails each sync of the file or folder that `$FAILING` names.
const FAILING_SYNCS: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int fd) {
    struct stat own, failing;
    if (!fstat(fd, &own) && !stat(getenv("FAILING"), &failing) && own.st_ino == failing.st_ino) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_fsync, fd);
}
"#;

/// The test runs itself again for each sync that is to fail, with a library that fails it.
#[tokio::test]
async fn a_folder_syncs_every_name_that_leads_to_an_object_that_it_has_found() {
    const OBJECT: &str = "shard/segments/1";
    if let Ok(root) = env::var("STORE_WITH_FAILING_SYNCS") {
        let store = open_store(&root).unwrap();
        store.sync(OBJECT).await.unwrap_err();
        if Path::new(&env::var("FAILING").unwrap()).is_dir() {
            store.put(OBJECT, Bytes::new()).await.unwrap_err();
            // A replica's own folder is there at the second try, and no more durable.
            let data = env::var("FAILING").unwrap() + "/data";
            assert!((0..2).all(|_| tallyport_store::FileDisk::open(&data).is_err()));
        }
        return;
    }
    let scratch = tempfile::tempdir().unwrap();
    let [source, library, root] =
        ["syncs.c", "syncs.so", "store"].map(|it| scratch.path().join(it));
    fs::write(&source, FAILING_SYNCS).unwrap();
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(built.unwrap().success());
    let store = open_store(root.to_str().unwrap()).unwrap();
    store.put(OBJECT, Bytes::new()).await.unwrap();
    store.sync(OBJECT).await.unwrap();

    for failing in root.join(OBJECT).ancestors().take(5) {
        let mut again = Command::new(env::current_exe().unwrap());
        again.arg("a_folder_syncs_every_name").env("LD_PRELOAD", &library);
        let ran = again.env("STORE_WITH_FAILING_SYNCS", &root).env("FAILING", failing).output();
        let said = String::from_utf8(ran.unwrap().stdout).unwrap();
        assert!(said.contains("ok. 1 passed"), "{}: {said}", failing.display());
    }
}

#[tokio::test]
async fn a_write_that_is_under_way_is_not_swept_by_a_machine_whose_date_is_ahead() {
    let root = tempfile::tempdir().unwrap();
    let store = open_store(root.path().to_str().unwrap()).unwrap();
    store.put("backup/old", Bytes::new()).await.unwrap();
    let draft = root.path().join("backup/new#1");
    fs::write(&draft, "").unwrap();
    let stores_date = SystemTime::UNIX_EPOCH + Duration::from_secs(1);
    for path in draft.ancestors().take(2) {
        fs::File::open(path).unwrap().set_modified(stores_date).unwrap();
    }
    store.delete("backup/old").await.unwrap();
    assert!(draft.exists());
}
