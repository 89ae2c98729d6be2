//! The documents' links lead somewhere, the commits that they cite exist, and the known issues have tests.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

static ROOT: LazyLock<PathBuf> =
    LazyLock::new(|| Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap());

/// The first complete version. A copy of the sources that lacks it has no history to check.
const BASELINE: &str = "8a362eb";

/// It cites another project's commits.
const ABOUT_OTHERS: &str = "journal/decisions/hyperscale.md";

const BUILT: [&str; 4] = ["node_modules", "out", "tallyport-dev", "target"];

#[derive(Default)]
struct Document {
    links: Vec<String>,
    anchors: BTreeSet<String>,
    code: Vec<String>,
}

impl Document {
    fn read(path: &Path) -> Self {
        let (text, mut document, mut heading) =
            (fs::read_to_string(path).unwrap(), Self::default(), None);
        for event in Parser::new_ext(&text, Options::ENABLE_TABLES) {
            if let (Some(heading), Event::Text(words) | Event::Code(words)) = (&mut heading, &event)
            {
                String::push_str(heading, words);
            }
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    document.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => heading = Some(String::new()),
                Event::End(TagEnd::Heading(_)) => {
                    document.anchors.extend(heading.take().map(anchor))
                }
                Event::Code(code) => document.code.push(code.into_string()),
                _ => {}
            }
        }
        document
    }
}

/// The name that GitHub gives a heading.
fn anchor(heading: String) -> String {
    let is_kept = |c: &char| c.is_alphanumeric() || "-_ ".contains(*c);
    heading.to_lowercase().chars().filter(is_kept).collect::<String>().replace(' ', "-")
}

/// The project's files of one kind, but none that a build or a package manager has brought.
fn files(suffix: &str) -> Vec<PathBuf> {
    let (mut unread, mut files) = (vec![ROOT.clone()], Vec::new());
    while let Some(folder) = unread.pop() {
        for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let name = entry.file_name().into_string().unwrap();
            if name.ends_with(suffix) {
                files.push(entry.path());
            } else if entry.file_type().unwrap().is_dir()
                && !name.starts_with('.')
                && !BUILT.contains(&&*name)
            {
                unread.push(entry.path());
            }
        }
    }
    files
}

fn documents() -> Vec<PathBuf> {
    let documents = files(".md");
    assert!(documents.contains(&ROOT.join("docs/protocol.md")));
    documents
}

fn is_in_history(commit: &str) -> bool {
    let mut git = Command::new("git");
    git.current_dir(&*ROOT).args(["merge-base", "--is-ancestor", commit, "HEAD"]);
    git.output().is_ok_and(|output| output.status.success())
}

#[test]
fn every_link_leads_to_a_file_and_a_heading_that_exist() {
    let mut broken = Vec::new();
    for path in documents() {
        for link in Document::read(&path).links.into_iter().filter(|link| !link.contains(':')) {
            let (file, anchor) = link.split_once('#').unwrap_or((&link, ""));
            let target = if file.is_empty() { path.clone() } else { path.with_file_name(file) };
            let has_anchor =
                || anchor.is_empty() || Document::read(&target).anchors.contains(anchor);
            if !(target.exists() && has_anchor()) {
                broken.push(format!("{}: {link}", path.display()));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_journal_entry_has_what_the_index_needs() {
    let made = Command::new(ROOT.join("scripts/journal-index")).arg("--print").output().unwrap();
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));

    let (journal, index) = (ROOT.join("journal"), String::from_utf8(made.stdout).unwrap());
    let is_unlisted = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_str().unwrap();
        path.parent().and_then(Path::parent) == Some(&journal)
            && name != "README.md"
            && !index.contains(&format!("]({name}) |"))
    };
    let unlisted = Vec::from_iter(documents().into_iter().filter(is_unlisted));
    assert!(unlisted.is_empty(), "{unlisted:#?}");
}

/// The ids that follow `mark` at the start of a line.
fn ids_after(mark: &str, paths: Vec<PathBuf>) -> BTreeSet<String> {
    let id = |line: &str| {
        let rest = line.trim_start().strip_prefix(mark)?;
        Some(String::from_iter(rest.chars().take_while(char::is_ascii_alphanumeric)))
    };
    let texts = paths.iter().map(|path| fs::read_to_string(path).unwrap());
    let ids = texts.flat_map(|text| Vec::from_iter(text.lines().filter_map(id)));
    ids.filter(|id| id.get(1..).is_some_and(|number| number.parse::<u32>().is_ok())).collect()
}

#[test]
fn the_known_issues_and_limits_are_those_whose_tests_are_expected_to_fail() {
    let mut marked = ids_after("#[known_issue(", files(".rs"));
    marked.extend(ids_after("@pytest.mark.xfail(reason=\"known issue ", files(".py")));
    let lists = ["README.md", "SECURITY.md"].map(|it| ROOT.join(it));
    assert_eq!(ids_after("- **", lists.into()), marked);
}

#[test]
fn every_test_that_security_md_names_exists() {
    let sources = files(".rs").into_iter().map(|path| fs::read_to_string(path).unwrap());
    let sources = String::from_iter(sources);
    let is_sentence = |code: &String| code.split('_').count() > 4 && !code.contains(' ');
    let named = Document::read(&ROOT.join("SECURITY.md")).code.into_iter().filter(is_sentence);
    let missing = Vec::from_iter(named.filter(|name| !sources.contains(&format!("fn {name}("))));
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn every_cited_commit_is_in_the_history() {
    if !is_in_history(BASELINE) {
        return eprintln!("NOT CHECKED: this copy of the sources has no history");
    }
    let is_commit = |code: &String| {
        code.len() == BASELINE.len()
            && code.bytes().all(|c| c.is_ascii_hexdigit())
            && !code.bytes().all(|c| c.is_ascii_digit())
    };
    let mut missing = Vec::new();
    for path in documents().into_iter().filter(|path| !path.ends_with(ABOUT_OTHERS)) {
        let cited = BTreeSet::from_iter(Document::read(&path).code.into_iter().filter(is_commit));
        let absent = cited.into_iter().filter(|commit| !is_in_history(commit));
        missing.extend(absent.map(|commit| format!("{}: {commit}", path.display())));
    }
    assert!(missing.is_empty(), "{missing:#?}");
}
