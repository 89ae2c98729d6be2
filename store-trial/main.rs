//! Whether redb or SQLite keeps answered writes without help. Run it in an empty folder.
use redb::{ReadableDatabase, ReadableTable};
use std::{collections::BTreeMap, fs, panic, path::Path, time::Instant};
type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;
const TABLE: redb::TableDefinition<u64, &[u8]> = redb::TableDefinition::new("t");
const ANSWERED: u64 = 60;
enum Store {
    Redb(redb::Database, bool),
    Sqlite(rusqlite::Connection),
}
fn value(id: u64) -> Vec<u8> {
    vec![id as u8 + 1; if id % 20 == 7 { 12_000 } else { 200 }]
}
impl Store {
    fn open(kind: &str, folder: &str) -> Result<Self> {
        let path = Path::new(folder).join("db");
        if kind.starts_with("redb") {
            return Ok(Self::Redb(redb::Database::create(path)?, kind == "redb2"));
        }
        let db = rusqlite::Connection::open(path)?;
        db.execute_batch(&format!("pragma locking_mode=exclusive; pragma journal_mode={kind}; pragma synchronous=extra; create table if not exists t(id integer primary key, v blob)"))?;
        Ok(Self::Sqlite(db))
    }
    fn put(&self, id: u64) -> Result<()> {
        match self {
            Self::Redb(db, two) => {
                let mut w = db.begin_write()?;
                w.set_two_phase_commit(*two);
                w.open_table(TABLE)?.insert(id, &value(id)[..])?;
                w.commit()?
            }
            Self::Sqlite(db) => {
                _ = db.execute("insert into t values(?,?)", (id as i64, value(id)))?
            }
        }
        Ok(())
    }
    fn all(&self) -> Result<BTreeMap<u64, Vec<u8>>> {
        match self {
            Self::Redb(db, _) => db
                .begin_read()?
                .open_table(TABLE)?
                .iter()?
                .map(|row| {
                    let (k, v) = row?;
                    Ok((k.value(), v.value().to_vec()))
                })
                .collect(),
            Self::Sqlite(db) => Ok(db
                .prepare("select * from t")?
                .query_map((), |r| Ok((r.get::<_, i64>(0)? as u64, r.get(1)?)))?
                .collect::<rusqlite::Result<_>>()?),
        }
    }
}
fn image() -> BTreeMap<String, Vec<u8>> {
    fs::read_dir("a")
        .unwrap()
        .flatten()
        .map(|f| (f.file_name().into_string().unwrap(), fs::read(f.path()).unwrap()))
        .collect()
}
fn fresh(folder: &str) {
    _ = fs::remove_dir_all(folder);
    fs::create_dir(folder).unwrap();
}
fn main() -> Result<()> {
    panic::set_hook(Box::new(|_| ()));
    for kind in ["redb", "redb2", "wal", "truncate"] {
        fresh("a");
        let store = Store::open(kind, "a")?;
        let began = Instant::now();
        (0..ANSWERED).try_for_each(|id| store.put(id))?;
        let (each, before) = (began.elapsed() / ANSWERED as u32, image());
        store.put(ANSWERED)?;
        let (after, mut tally) = (image(), BTreeMap::<_, u32>::new());
        for (fault, files) in [("power cut", &after), ("damage", &before)] {
            // The rollback journal that a power cut would leave is gone from this image.
            if (fault, kind) == ("power cut", "truncate") {
                continue;
            }
            for (name, bytes) in files {
                for (index, sector) in bytes.chunks(4096).enumerate() {
                    let is_same = before[name].chunks(4096).nth(index) == Some(sector);
                    if sector.iter().all(|&b| b == 0) || (fault == "power cut" && is_same) {
                        continue;
                    }
                    fresh("b");
                    let mut files = files.clone();
                    files.get_mut(name).unwrap()[index * 4096..][..sector.len()].fill(0xa5);
                    files.iter().try_for_each(|(name, bytes)| {
                        fs::write(Path::new("b").join(name), bytes)
                    })?;
                    let result = match panic::catch_unwind(|| Store::open(kind, "b")?.all()) {
                        Err(_) => "panics",
                        Ok(Err(_)) => "refuses",
                        Ok(Ok(all)) if (0..ANSWERED).all(|id| all.get(&id) == Some(&value(id))) => {
                            "whole"
                        }
                        Ok(Ok(_)) => "silently wrong",
                    };
                    *tally.entry((fault, result)).or_default() += 1;
                }
            }
        }
        println!("{kind}: {each:.1?} a write, {tally:?}");
    }
    Ok(())
}
