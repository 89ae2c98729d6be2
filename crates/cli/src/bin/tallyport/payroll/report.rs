//! What a run of a payroll has to say. It speaks of the whole payroll, earlier runs included.

use std::path::Path;

use indicatif::HumanCount;
use serde_json::{Value, json};
use tallyport_protocol::{AccountId, Amount, Exponent, Outcome};

use super::{
    record::{Payment, Progress, Record},
    sheet::{Line, Sheet},
    stop::{DUE_AGAIN, Stop},
};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    clearing::line_path,
    ending::Ending,
    layout::{count, date, table},
    output::Kind,
};

pub struct Run<'a> {
    pub record: &'a Record,
    pub ending: &'a Ending,
    /// For each transfer, whether another run is known to have paid it.
    pub paid_before: Vec<bool>,
    /// For each transfer, whether it has read the entries, and found no payment of it.
    pub seem_unpaid: Vec<bool>,
    pub stop: Option<Stop>,
}

impl Run<'_> {
    /// The answer for a payroll that is one transfer.
    pub fn as_one(&self) -> Answer {
        let progress = &self.record.payments[0].progress;
        let answer = match progress {
            Progress::Decided(receipt) if !self.is_cut_short() => self.ending.decided(receipt),
            _ => {
                let headline = keyword(Verdict::Unknown, "Unknown");
                let headline = format!("{headline}  Either everyone is paid, or nobody.");
                let json = json!({ "outcome": "unknown", "id": progress.id() });
                self.unfinished(Answer::new(Verdict::Unknown, headline, json))
            }
        };
        self.with_advice(answer)
    }

    /// The answer for a payroll with a transfer for each line, whose receipts go in `receipts`.
    pub fn by_line(&self, sheet: &Sheet, receipts: Option<&Path>) -> Answer {
        let lines = || {
            let payments = self.record.payments.iter().zip(&self.seem_unpaid);
            sheet.lines.iter().zip(payments).map(|(line, (Payment { progress, .. }, &unpaid))| {
                (line, progress, self.result(progress, unpaid))
            })
        };
        let with = |name| lines().filter(move |&(.., result)| result == name);
        let [committed, aborted, unknown, unsent] = RESULTS.map(|name| with(name).count());
        let paid = with("committed").map(|(line, ..)| line.amount);
        let paid = paid.fold(Amount::ZERO, Amount::saturating_add);
        let exponent = self.ending.session.network().exponent();
        let (verdict, word) = match (unknown + unsent, aborted) {
            (0, 0) => (Verdict::Success, "Paid"),
            (0, _) => (Verdict::Negative, "Incomplete"),
            _ => (Verdict::Unknown, "Unfinished"),
        };
        let summary = format!(
            "{}  {} of {} committed, {} in all. {} aborted, {} unknown, {} unsent.",
            keyword(verdict, word),
            HumanCount(committed as u64),
            count(sheet.lines.len(), "line"),
            exponent.show(paid),
            HumanCount(aborted as u64),
            HumanCount(unknown as u64),
            HumanCount(unsent as u64),
        );
        let json = json!({
            "committed": committed, "aborted": aborted, "unknown": unknown, "unsent": unsent,
            "paid": paid, "lines": Value::from_iter(lines().map(line_json)),
        });
        // The summary comes last, where a long table cannot push it off the screen.
        let rows = table(
            "rllrll",
            &Vec::from_iter(lines().zip(&self.paid_before).map(|it| row(it, exponent))),
        );
        let mut answer = Answer::new(verdict, summary, json).preface(rows);
        if verdict == Verdict::Unknown {
            answer = self.unfinished(answer);
        }
        if let Some(folder) = receipts {
            answer = with_receipts(answer, folder, lines());
        }
        self.with_advice(answer)
    }

    /// The record has only this machine's attempts, so its abort or its silence is not enough.
    fn result(&self, progress: &Progress, seems_unpaid: bool) -> &'static str {
        match (progress.outcome(), progress) {
            (Some(Outcome::Committed), _) => "committed",
            (Some(Outcome::Aborted { .. }), _) if self.stop.is_none() => "aborted",
            (None, Progress::Unsent(_)) if seems_unpaid => "unsent",
            _ => "unknown",
        }
    }

    /// Whether it stopped while something was aborted, which another run may have paid since.
    fn is_cut_short(&self) -> bool {
        self.stop.is_some() && self.record.payments.iter().any(Payment::is_aborted)
    }

    fn unfinished(&self, answer: Answer) -> Answer {
        let timeout = self.ending.session.timeout;
        let (doubt, why) = match &self.stop {
            Some(Stop::Refusal(refusal)) => {
                let why = format!("  It stopped: {refusal}.");
                return answer.paragraph(why).field("doubt", "refused");
            }
            Some(Stop::Obstacle(obstacle)) => ("blocked", format!("It stopped: {obstacle}.")),
            Some(Stop::Failure(error)) => ("failure", format!("It stopped: {error:#}.")),
            Some(Stop::Doubt(doubt)) => doubt.describe(timeout),
            None => unreachable!("a run goes on until it stops or has every outcome"),
        };
        let advice = "Run the same command again to finish. It pays nobody twice.";
        answer.paragraph(format!("  {why}\n  {advice}")).field("doubt", doubt)
    }

    fn with_advice(&self, mut answer: Answer) -> Answer {
        let name = self.record.name.to_string_lossy();
        let payments = || self.record.payments.iter().zip(&self.paid_before);
        let paid_now = payments().filter(|(it, before)| it.is_paid() && !**before).count();
        let earlier = Vec::from_iter(payments().filter(|(_, before)| **before).map(|(it, _)| it));
        let paid_ms = earlier.iter().filter_map(|it| it.paid_ms()).max();
        let is_repeat = earlier.len() == self.paid_before.len();
        if !earlier.is_empty() {
            let when = paid_ms.map(|it| format!(" at {}", date(it))).unwrap_or_default();
            let paid = count(earlier.len(), "transfer");
            let before = format!("An earlier run of {name} paid {paid}{when}.");
            let news = match paid_now {
                0 if is_repeat || self.stop.is_none() => format!("Nothing was paid now. {before}"),
                0 => before,
                _ => format!(
                    "This run did not pay {paid}, which an earlier run of {name} paid{when}. It paid {}.",
                    count(paid_now, "other")
                ),
            };
            // A long table would push the first line off the screen.
            answer = answer.preface(&news).paragraph(if self.paid_before.len() > 1 {
                &news
            } else {
                ""
            });
        }
        // Whoever gave two occasions one name must not take this for the second one's payment.
        if !earlier.is_empty() && self.record.payments.iter().all(Payment::is_paid) {
            answer = answer.paragraph(DUE_AGAIN);
        }
        if self.record.payments.iter().any(Payment::is_aborted) && self.stop.is_none() {
            answer = answer.paragraph(
                "To try again what was aborted, add --retry-declined, or change those lines, keep \
                 the others and add --correction.\nFirst take out any line that you have paid in \
                 another way.",
            );
        }
        answer
            .field("already_paid", is_repeat)
            .field("name", name)
            .field("paid_before", earlier.len())
            .field("paid_before_ms", paid_ms)
            .field("paid_now", paid_now)
    }
}

const RESULTS: [&str; 4] = ["committed", "aborted", "unknown", "unsent"];

/// A line, how far it has come, and which of the [`RESULTS`] that is.
type Row<'a> = (&'a Line, &'a Progress, &'static str);

/// An earlier file may have paid the line from another account.
fn payer(line: &Line, progress: &Progress) -> AccountId {
    progress.request().and_then(|it| it.transfer()).map_or(line.from, |it| it.debits[0].account)
}

fn row(((line, progress, result), &was_paid): (Row, &bool), exponent: Exponent) -> [String; 6] {
    let result = match progress.outcome() {
        Some(Outcome::Aborted { reason, leg }) if result == "aborted" => {
            format!("aborted: {reason} ({})", if leg == 0 { line.from } else { line.to })
        }
        Some(Outcome::Committed) if was_paid => format!("{result} earlier"),
        _ => result.to_owned(),
    };
    let id = progress.id().map(|id| id.to_string()).unwrap_or_default();
    let (Line { number, to, amount, .. }, from) = (line, payer(line, progress));
    [
        format!("line {number}"),
        from.to_string(),
        format!("-> {to}"),
        exponent.show(*amount),
        id,
        result,
    ]
}

fn line_json((line, progress, result): Row) -> Value {
    let (Line { number, to, amount, reference, .. }, from) = (line, payer(line, progress));
    let mut json = json!({
        "line": number, "from": from, "to": to, "amount": amount, "reference": reference,
        "id": progress.id(), "outcome": result,
    });
    if let Some(Outcome::Aborted { reason, .. }) = progress.outcome()
        && result == "aborted"
    {
        json["reason"] = json!(reason);
    }
    json
}

/// The record keeps every receipt, so these copies need not survive a power cut.
fn with_receipts<'a>(
    answer: Answer,
    folder: &Path,
    mut lines: impl Iterator<Item = Row<'a>>,
) -> Answer {
    let written = lines.try_for_each(|(line, progress, result)| match (progress, result) {
        (Progress::Decided(receipt), "committed" | "aborted") => {
            Kind::Receipt.write_copy(&line_path(folder, line.number), &receipt.to_file())
        }
        _ => Ok(()),
    });
    let folder = folder.display().to_string();
    match written {
        Ok(()) => {
            answer.paragraph(format!("The receipts are in {folder}.")).field("receipts", folder)
        }
        Err(error) => {
            warn(format!("{error:#}. Running again writes the receipts"));
            answer.field("receipt_error", format!("{error:#}"))
        }
    }
}
