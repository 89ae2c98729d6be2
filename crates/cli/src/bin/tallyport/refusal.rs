//! Exit code 2, which says that nothing has changed, and that the request as it was typed never applies.
//!
//! A caller who gets it pays again under another key, or takes the network to be as it was. So every failure
//! comes here, and gets that code only with a proof:
//!
//! | The call | Exits 2 |
//! |---|---|
//! | Has [submitted](has_submitted) a motion or a rekey | Never |
//! | Names a request, by a key or an id, that any machine may have sent | Only if the body is [malformed](Malformed), or the id is proved to be another body's |
//! | Is any other | Always, since a command that has sent a request answers, and does not fail |

use std::{
    env,
    fmt::{self, Display},
    process::ExitCode,
};

use clap::{
    ArgMatches, ValueEnum,
    error::{ContextKind, ErrorKind},
};
use parking_lot::Mutex;
use tallyport_client::{Error, IdempotencyKey, Key, KeyError};
use tallyport_protocol::{AccountId, RequestName};

use crate::{
    answer::{Answer, Format, Verdict, warn},
    clearing, ending,
    request::{Change, parse_leg},
};

/// The commands that send a request under a `--key`, and those that ask about one.
const SENDING: [&str; 5] = ["transfer", "return", "account", "amend", "reservation"];
const ASKING: [&str; 2] = ["lookup", "retry"];

/// The last thing that this call has handed to the network.
static SUBMITTED: Mutex<Option<String>> = Mutex::new(None);

/// A body that no replica would take, whoever had sent it.
#[derive(Debug)]
pub struct Malformed(String);

impl Malformed {
    pub fn of(fault: impl Display) -> Self {
        Self(format!("{fault:#}"))
    }
}

impl Display for Malformed {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl std::error::Error for Malformed {}

/// Whether a failure shows that the request can never commit.
pub fn is_proof(error: &anyhow::Error) -> bool {
    error.is::<Malformed>() || matches!(error.downcast_ref(), Some(Error::IdReused(_)))
}

/// Notes that the network is about to get this, such as "amendment 3".
pub fn has_submitted(what: String) {
    *SUBMITTED.lock() = Some(what);
}

/// Whether a command that sends or asks about one request has been given its key or its id.
pub fn names_a_request(verb: &str, flags: &ArgMatches) -> bool {
    ASKING.contains(&verb) || matches!(flags.try_contains_id("key"), Ok(true))
}

/// The answer of a command that has failed.
pub fn of_failure(error: anyhow::Error, names_a_request: bool) -> Answer {
    if let Some(what) = SUBMITTED.lock().take() {
        let advice = format!(
            "This call had submitted {what} by then. `tallyport amend show` lists what is in force, and the same command goes on from there."
        );
        Answer::error(Verdict::Unknown, error).paragraph(advice).field("submitted", what)
    } else if names_a_request && !is_proof(&error) {
        clearing::clear_named(&arguments()).unwrap_or_else(warn);
        ending::left_open(error)
    } else {
        Answer::error(Verdict::BadInput, error)
    }
}

/// Prints help, the version, or what is wrong with the arguments.
pub fn of_arguments(command: &clap::Command, error: &clap::Error) -> ExitCode {
    let arguments = arguments();
    let format =
        if arguments.iter().any(|it| it == "--json") { Format::Json } else { Format::Text };
    let text = error.to_string();
    let message = text.split("\n\n").next().unwrap_or(&text).trim_start_matches("error: ");
    if error.use_stderr() && is_named(command, &arguments, error) {
        clearing::clear_named(&arguments).unwrap_or_else(warn);
        let is_file = arguments.iter().any(|it| it.starts_with("--csv"));
        let hint = if is_file { "A file is paid with `tallyport payroll FILE`." } else { "" };
        return ending::left_open(message).paragraph(hint).print(format);
    }
    if error.use_stderr() && format == Format::Json {
        return Answer::error(Verdict::BadInput, message).print(format);
    }
    let _ = error.print();
    ExitCode::from(if error.use_stderr() { Verdict::BadInput } else { Verdict::Success } as u8)
}

fn arguments() -> Vec<String> {
    Vec::from_iter(env::args_os().skip(1).map(|it| it.to_string_lossy().into_owned()))
}

/// Whether arguments that cannot be parsed still name a request: they have a key, an id or a payroll's
/// file, and the fault is not in the body.
fn is_named(command: &clap::Command, arguments: &[String], error: &clap::Error) -> bool {
    // A flag may have strayed before the verb, with a value that reads like another, as in `--dir dev`.
    let verbs = arguments.iter().filter_map(|it| Some(command.find_subcommand(it)?.get_name()));
    let has_strayed = arguments.first().is_some_and(|it| it.starts_with('-'));
    let mut verbs = verbs.take(if has_strayed { usize::MAX } else { 1 });
    if verbs.clone().any(|it| it == "payroll") {
        // Without a flag that it needs, it has never run.
        return error.kind() != ErrorKind::MissingRequiredArgument;
    }
    // Any word can be the key that these ask about.
    if verbs.clone().any(|it| ASKING.contains(&it)) {
        return error.kind() != ErrorKind::MissingRequiredArgument;
    }
    let may_send =
        verbs.any(|it| SENDING.contains(&it)) || error.kind() == ErrorKind::InvalidSubcommand;
    // Legs beside a file are no payroll that any run can have begun.
    let has_legs = arguments.iter().any(|it| parse_leg(it).is_ok());
    // The flag of the key may be misspelt, and so may the verb of a payroll.
    let is_name = |it: &String| {
        let split = it.split_once('=').filter(|(flag, _)| flag.starts_with('-'));
        let (flag, value) = split.unwrap_or((it, it));
        ((flag == "--csv" || value.ends_with(".csv")) && !has_legs)
            || matches!(value.parse::<IdempotencyKey>(), Ok(_) | Err(KeyError::Misquoted))
            || value.parse::<RequestName>().is_ok()
    };
    let at_fault = error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
    // A flag that lacks its value takes the next word, and one that cannot go with the legs is blamed on them.
    let has_change = arguments.iter().any(|it| Change::from_str(it, false).is_ok())
        && arguments.iter().any(|it| it.parse::<AccountId>().is_ok());
    let is_in_body = !has_change
        && error.kind() != ErrorKind::ArgumentConflict
        && ["<ACCOUNT", "<CHANGE"].iter().any(|value| at_fault.contains(value));
    // Any word can be an undated key, so only its flag shows one, or a flag that is like that.
    let flag = at_fault.trim_start_matches('-').to_lowercase();
    let is_like_key = flag.contains("key") || (flag.len() <= 4 && flag.contains('k'));
    let is_key_at_fault =
        at_fault.starts_with("--key") && error.kind() != ErrorKind::ArgumentConflict;
    let has_key = (error.kind() == ErrorKind::UnknownArgument && is_like_key)
        || arguments.iter().enumerate().any(|(at, it)| {
            let next = arguments.get(at + 1).filter(|_| it == "--key").map(String::as_str);
            let value = it.strip_prefix("--key=").or(next);
            value.is_some_and(|it| it.parse::<Key>().is_ok()) && !is_key_at_fault
        });
    may_send && (has_key || arguments.iter().any(is_name)) && !is_in_body
}
