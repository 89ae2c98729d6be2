//! Shells complete the commands.

use std::fs;

use crate::harness::Scratch;

#[test]
fn bash_completes_commands_and_flags() {
    let scratch = Scratch::new();
    let script = r#"source <(tallyport completions bash)
        COMP_WORDS=(tallyport "$@") COMP_CWORD=$#
        _tallyport tallyport "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"
        echo "${COMPREPLY[@]}""#;
    fs::write(scratch.path("complete"), script).unwrap();
    let complete = |words| scratch.shell(&format!("bash complete {words}")).exits(0).stdout;
    assert_eq!(complete("tra"), "transfer\n");
    assert_eq!(complete("payroll --line"), "--line-by-line\n");
    assert_eq!(complete("account fr"), "freeze\n");
}

#[test]
fn other_shells_get_a_script_that_knows_the_flags() {
    let scratch = Scratch::new();
    for shell in ["zsh", "fish", "elvish", "powershell"] {
        scratch.run(&format!("completions {shell}")).exits(0).says("line-by-line");
    }
    scratch.run("completions cmd").exits(2).says("bash");
}
