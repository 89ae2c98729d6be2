//! The mark of a test that is expected to fail, because it shows one of the README's known issues.

use proc_macro::{Delimiter, Group, TokenStream, TokenTree};

/// Runs a test and reports how it ended, but lets it pass either way, since some bugs show only
/// now and then. With `TALLYPORT_STRICT` set, the test counts like any other.
///
/// It goes directly above `fn`, and names the bug: `#[known_issue(H6)]`.
#[proc_macro_attribute]
pub fn known_issue(id: TokenStream, test: TokenStream) -> TokenStream {
    let mut tokens = Vec::from_iter(test);
    let body = tokens.pop().expect("a function ends with its body");
    let mut marked = parse("let test = ||");
    marked.extend([body]);
    // The test harness would swallow what `eprintln!` prints for a test that passes.
    marked.extend(parse(&format!(
        r#";
        if std::env::var_os("TALLYPORT_STRICT").is_some() {{
            return test();
        }}
        let verdict = match std::panic::catch_unwind(test) {{
            Ok(()) => "did not show this time",
            Err(_) => "failed as expected",
        }};
        let thread = std::thread::current();
        let line = format!("KNOWN ISSUE {id}: {{}} {{verdict}}\n", thread.name().unwrap_or("a test"));
        let _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());"#
    )));
    tokens.push(TokenTree::Group(Group::new(Delimiter::Brace, marked)));
    TokenStream::from_iter(tokens)
}

fn parse(code: &str) -> TokenStream {
    code.parse().expect("the mark's own code is valid")
}
