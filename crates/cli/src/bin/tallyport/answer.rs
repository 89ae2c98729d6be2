//! How a command ends: what it prints, for people or as JSON, and its exit code.
//!
//! Answers go to standard output. Errors and warnings go to standard error, except that with
//! `--json` an error is one more JSON answer. A reader that has closed its pipe is ignored.
//! An answer that cannot be written for any other reason is no success, unless the command has sent
//! a request: then the exit code still tells the outcome, and any other might have it sent again.

use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

use console::style;
use serde_json::{Value, json};

/// The exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Success = 0,
    /// An abort, an invalid receipt, a violation, a replica that failed.
    Negative = 1,
    /// Nothing was done.
    BadInput = 2,
    Unknown = 3,
}

/// How to print.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Json,
}

/// What a command has to say.
#[derive(Debug)]
#[must_use]
pub struct Answer {
    verdict: Verdict,
    text: String,
    json: Value,
    is_error: bool,
    is_outcome: bool,
}

impl Answer {
    /// The exit code.
    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    /// The same words, with another exit code.
    pub fn with_verdict(self, verdict: Verdict) -> Self {
        Self { verdict, ..self }
    }

    /// An answer that begins with `headline`. `json` is an object that says the same.
    pub fn new(verdict: Verdict, headline: impl Display, json: Value) -> Self {
        Self { verdict, text: headline.to_string(), json, is_error: false, is_outcome: false }
    }

    /// The answer of a command that could not do its work.
    pub fn error(verdict: Verdict, error: impl Display) -> Self {
        let message = format!("{error:#}");
        let text = format!("{} {message}", style("error:").for_stderr().red().bold());
        Self { verdict, text, json: json!({ "error": message }), is_error: true, is_outcome: false }
    }

    /// The answer of a command that has served until it was told to stop.
    pub fn stopped() -> Self {
        Self::new(Verdict::Success, "Stopped.", json!({ "event": "stopped" }))
    }

    /// Puts a paragraph before the text.
    pub fn preface(self, text: impl Display) -> Self {
        Self { text: format!("{text}\n\n{}", self.text), ..self }
    }

    /// Adds a paragraph to the text, unless it is empty.
    pub fn paragraph(mut self, text: impl Display) -> Self {
        let text = text.to_string();
        if !text.is_empty() {
            self.text = format!("{}\n\n{}", self.text, text.trim_end());
        }
        self
    }

    /// Adds a field to the JSON.
    pub fn field(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.json[name] = value.into();
        self
    }

    /// Says that this is the outcome of what the command has sent.
    pub fn of_sending(self) -> Self {
        Self { is_outcome: true, ..self }
    }

    /// Prints the answer and returns its exit code.
    pub fn print(self, format: Format) -> ExitCode {
        let written = match format {
            Format::Json => writeln!(io::stdout(), "{}", self.json),
            Format::Text if self.is_error => writeln!(io::stderr(), "{}", self.text),
            Format::Text => writeln!(io::stdout(), "{}", self.text),
        };
        let mut verdict = self.verdict;
        if let Some(error) = written.err().filter(|it| it.kind() != io::ErrorKind::BrokenPipe) {
            warn(format!("the answer could not be written: {error}"));
            if self.is_outcome {
                note(&self.text);
            } else if verdict == Verdict::Success {
                verdict = Verdict::Unknown;
            }
        }
        ExitCode::from(verdict as u8)
    }
}

/// Tells of trouble that does not change the answer.
pub fn warn(trouble: impl Display) {
    let label = style("warning:").for_stderr().yellow().bold();
    let _ = writeln!(io::stderr(), "{label} {trouble:#}");
}

/// Says something beside the answer.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// The word that an answer opens with, in its verdict's colour.
pub fn keyword(verdict: Verdict, word: &str) -> impl Display {
    match verdict {
        Verdict::Success => style(word).green().bold(),
        Verdict::Negative | Verdict::BadInput => style(word).red().bold(),
        Verdict::Unknown => style(word).yellow().bold(),
    }
}
