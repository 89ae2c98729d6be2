//! The README's commands do what it says.

use crate::harness::{BINARY, Scratch};

const README: &str = include_str!("../../../../README.md");

#[test]
fn the_quick_start_prints_what_the_readme_shows() {
    let start = README.lines().find_map(|line| line.strip_prefix("cargo run --release -- dev"));
    let scratch = Scratch::new();
    let _dev = scratch.dev(start.unwrap());

    let mut codes = Vec::new();
    for (command, shown) in steps("console") {
        let ran = scratch.shell(command);
        assert!(matches(shown, &ran.stdout), "the README shows\n{shown}\nbut {ran:#?}");
        codes.push(ran.code.unwrap());
    }
    // Pay, verify, copy, alter, fail to verify, abort, read twice, audit.
    assert_eq!(codes, [0, 0, 0, 0, 1, 1, 0, 0, 0]);
}

#[test]
fn the_commands_that_dev_suggests_work() {
    let scratch = Scratch::new();
    let dev = scratch.dev("--shards 1 --dir 'my network'");
    let output = dev.output();
    let suggested = Vec::from_iter(output.lines().filter(|line| line.contains(BINARY)));
    assert_eq!(suggested.len(), 5, "{output}");
    for command in suggested {
        scratch.shell(command).exits(0);
    }
}

/// Each command of the README's blocks in `language`, with the output shown under it.
pub fn steps(language: &str) -> impl Iterator<Item = (&'static str, &'static str)> {
    steps_of(README, language)
}

/// The same for any document.
pub fn steps_of(
    document: &'static str,
    language: &str,
) -> impl Iterator<Item = (&'static str, &'static str)> {
    let blocks = document.split("```").filter_map(move |block| block.strip_prefix(language));
    let steps = blocks.flat_map(|block| block.trim_end().split("\n$ ").skip(1));
    steps.map(|step| {
        // A command goes on over the lines that are indented.
        let mut ends =
            step.match_indices('\n').filter(|&(at, _)| !step[at + 1..].starts_with("    "));
        ends.next().map_or((step, ""), |(at, _)| (&step[..at], &step[at + 1..]))
    })
}

/// Whether `text` is `pattern`, in which `...` stands for anything.
pub fn matches(pattern: &str, text: &str) -> bool {
    match pattern.split_once("...") {
        None => pattern == text.trim_end(),
        Some((start, pattern)) => text.strip_prefix(start).is_some_and(|text| {
            (0..=text.len()).filter_map(|skip| text.get(skip..)).any(|rest| matches(pattern, rest))
        }),
    }
}
