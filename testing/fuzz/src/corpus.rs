//! Writes each target's valid inputs where cargo-fuzz looks for its corpus.

use std::{fs, io, path::Path};

use tallyport_fuzz::seeds::TARGETS;

fn main() -> io::Result<()> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/inputs");
    fs::create_dir_all(&folder)?;
    for (choice, (name, _, seeds)) in (0..).zip(TARGETS) {
        for (number, fields) in seeds().into_iter().enumerate() {
            let input = [vec![choice], fields.concat()].concat();
            fs::write(folder.join(format!("{name}-{number}")), input)?;
        }
    }
    Ok(())
}
