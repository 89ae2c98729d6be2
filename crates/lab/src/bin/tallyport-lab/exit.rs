//! How the command ends.

use tallyport_lab::{check::Verdict, history::Outcome, service::Service};

#[derive(Clone, Copy)]
pub enum Exit {
    /// Every promise was kept.
    Clean = 0,
    Violation = 1,
    BadInput = 2,
    /// There is no telling: a run was cut short, or some of its outcomes are unknown because
    /// quorums never came back, or it was too short for its drill.
    Unknown = 3,
}

impl Exit {
    /// That of a run which was played to its end.
    pub fn of_run(verdict: &Verdict, service: &Service) -> Self {
        match (verdict.is_clean(), service.outcomes[&Outcome::Unknown]) {
            (false, _) => Self::Violation,
            (true, 0) => Self::Clean,
            (true, _) => Self::Unknown,
        }
    }
}

/// An error, and the exit that it calls for.
pub type Failure = (Exit, anyhow::Error);

/// Says which exit an error calls for.
pub trait OrExit<T> {
    fn or_exit(self, exit: Exit) -> Result<T, Failure>;
}

impl<T, E: Into<anyhow::Error>> OrExit<T> for Result<T, E> {
    fn or_exit(self, exit: Exit) -> Result<T, Failure> {
        self.map_err(|error| (exit, error.into()))
    }
}
