//! The replica's folders import each other in one direction only.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

/// The folders in the order of the table in `lib.rs`.
fn layers(lib: &str) -> Vec<&str> {
    lib.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('`').next()).collect()
}

fn without_comments(source: &str) -> String {
    Vec::from_iter(source.lines().filter_map(|line| line.split("//").next())).join("\n")
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The first name of each path that begins at the crate's root. `supers` lead there too.
fn named_at_root<'a>(code: &'a str, supers: &str) -> BTreeSet<&'a str> {
    let mut names = BTreeSet::new();
    for path in code.split("crate::").skip(1).chain(code.split(supers).skip(1)) {
        names.extend(words(path).next());
        let mut depth = 0;
        for (at, c) in path.char_indices() {
            depth += i32::from(c == '{') - i32::from(c == '}');
            match (depth, c) {
                (0, _) => break,
                (1, ',') if !path[at + 1..].trim_start().starts_with('}') => {
                    names.extend(words(&path[at..]).next());
                }
                _ => {}
            }
        }
    }
    names
}

fn sources(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] });
    paths.filter(|path| path.extension().is_some_and(|it| it == "rs")).collect()
}

#[test]
fn each_folder_imports_only_those_above_it_in_the_crates_table() {
    let src = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let lib = fs::read_to_string(src.join("lib.rs")).unwrap();
    let (layers, lib_code) = (layers(&lib), without_comments(&lib));
    let exports = lib_code.split("pub use ").skip(1).filter_map(|it| it.split(';').next());
    // A name that the root exports belongs to the folder that it comes from.
    let rank = |name: &str| {
        let place = |folder| layers.iter().position(|it| *it == folder);
        let export = || exports.clone().find(|it| words(it).any(|word| word == name));
        place(name).or_else(|| place(words(export()?).next()?))
    };

    let (mut imports, mut upward) = (0, Vec::new());
    for path in sources(&src).into_iter().filter(|path| *path != src.join("lib.rs")) {
        let file = path.strip_prefix(&src).unwrap();
        let folder = file.iter().next().unwrap().to_str().unwrap();
        let own = layers.iter().position(|it| *it == folder).expect("every folder is listed");
        let supers = "super::".repeat(file.iter().count() - usize::from(file.ends_with("mod.rs")));
        let code = without_comments(&fs::read_to_string(&path).unwrap());
        for name in named_at_root(&code, &supers) {
            imports += usize::from(rank(name).is_some());
            if rank(name) > Some(own) {
                upward.push(format!("{} imports {name}", file.display()));
            }
        }
    }
    assert!(imports > 200, "only {imports} imports were found");
    assert!(upward.is_empty(), "{upward:#?}");
}
