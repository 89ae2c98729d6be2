//! What a run of a payroll has to say. It speaks of the whole payroll, earlier runs included, and calls a
//! line unknown until something else is proved.

use std::{
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use indicatif::HumanCount;
use serde_json::{Value, json};
use tallyport_client::unix_ms;
use tallyport_protocol::{Amount, Outcome, Receipt, RequestId};

use super::{
    paying::{Holder, Payment, Progress},
    plan::Occasion,
    sheet::Sheet,
    stop::{DUE_AGAIN, SUPERSEDED, Stop, TO_CORRECT},
};
use crate::{
    answer::{Answer, Verdict, keyword, warn},
    layout::{count, date, table},
    outcome,
    output::Kind,
    session::Session,
};

pub struct Run<'a> {
    session: &'a Session,
    occasion: &'a Occasion,
    payments: Vec<Payment>,
    stop: Option<Stop>,
    /// This run's attempts, at any line.
    sent: HashSet<RequestId>,
}

impl<'a> Run<'a> {
    pub fn new(
        session: &'a Session,
        occasion: &'a Occasion,
        payments: Vec<Payment>,
        stop: Option<Stop>,
    ) -> Self {
        let sent = payments.iter().flat_map(|it| &it.sent).copied().collect();
        Self { session, occasion, payments, stop, sent }
    }

    /// `sheet` is given if each of its lines is a transfer.
    pub fn answer(&self, sheet: Option<&Sheet>, receipts: Option<&Path>) -> Answer {
        let mut answer = sheet.map_or_else(|| self.as_one(), |sheet| self.by_line(sheet));
        if let Some(stop) = self.stop.as_ref().filter(|_| answer.verdict() == Verdict::Unknown) {
            let (doubt, why) = self.describe(stop);
            answer = answer.paragraph(&why).field("doubt", doubt).field("explanation", why);
        }
        match receipts.map(|folder| self.write_receipts(folder, sheet)) {
            None | Some(Ok(None)) => {}
            Some(Ok(Some(folder))) => {
                let folder = folder.display().to_string();
                let news = format!("The receipts are in {folder}.");
                answer = answer.paragraph(news).field("receipts", folder);
            }
            Some(Err(error)) => {
                warn(format!("{error:#}. Running again writes the receipts"));
                answer = answer.field("receipt_error", format!("{error:#}"));
            }
        }
        self.with_earlier_runs(answer)
    }

    /// Its name in JSON, and what it means to whoever runs the payroll.
    fn describe(&self, stop: &Stop) -> (&'static str, String) {
        let (name, why) = match stop {
            Stop::Refusal(it) => return ("refused", it.describe()),
            Stop::Superseded => return ("superseded", SUPERSEDED.to_owned()),
            Stop::Obstacle(name, why) => return (name, why.clone()),
            Stop::Doubt(doubt) => doubt.describe(self.session.timeout),
            Stop::Failure(error) => ("failure", format!("It stopped: {error:#}.")),
        };
        (name, why + "\nRun the same command again to finish. It pays nobody twice.")
    }

    /// An abort counts only if the run has finished, since another run may have taken the name over.
    fn holder<'b>(&self, payment: &'b Payment) -> Option<&'b Holder> {
        let Progress::Ended(holder) = &payment.progress else { return None };
        (holder.abort.is_none() || self.stop.is_none()).then_some(holder)
    }

    fn receipt<'b>(&self, payment: &'b Payment) -> Option<&'b Receipt> {
        self.holder(payment)?.receipt.as_deref()
    }

    fn result(&self, payment: &Payment) -> &'static str {
        match (self.holder(payment), &payment.progress) {
            (Some(Holder { abort: None, .. }), _) => "committed",
            (Some(_), _) => "aborted",
            (None, Progress::Unsent) => "unsent",
            (None, _) => "unknown",
        }
    }

    fn id(&self, payment: &Payment) -> Option<RequestId> {
        self.holder(payment).map(|it| it.id).or(commit(payment))
    }

    fn is_earlier(&self, payment: &Payment) -> bool {
        commit(payment).is_some_and(|id| !self.sent.contains(&id))
    }

    fn as_one(&self) -> Answer {
        let payment = &self.payments[0];
        if let Some(receipt) = self.receipt(payment) {
            return outcome::of_receipt(self.session.network(), receipt);
        }
        let abort = self.holder(payment).map(|it| it.abort);
        let (verdict, word, text) = match abort {
            Some(None) => (Verdict::Success, "Committed", "Its receipt is not kept here.".into()),
            Some(Some(reason)) => (Verdict::Negative, "Aborted", reason.to_string()),
            None => (Verdict::Unknown, "Unknown", "Either everyone is paid, or nobody.".into()),
        };
        let (outcome, id) = (word.to_lowercase(), self.id(payment));
        let json = json!({ "outcome": outcome, "id": id, "reason": abort.flatten() });
        Answer::new(verdict, format!("{}  {text}", keyword(verdict, word)), json)
    }

    fn by_line(&self, sheet: &Sheet) -> Answer {
        let exponent = self.session.network().exponent();
        let (mut rows, mut lines, mut paid) = (Vec::new(), Vec::new(), Amount::ZERO);
        for (line, payment) in sheet.lines.iter().zip(&self.payments) {
            let (result, id) = (self.result(payment), self.id(payment));
            let receipt = self.receipt(payment);
            // An earlier file may have paid the line from another account, or with another end-to-end id.
            let from = receipt.and_then(|it| it.request.account_of(0)).unwrap_or(line.from);
            let end_to_end =
                self.holder(payment).map_or(Some(&*line.end_to_end), Holder::end_to_end);
            let mut json = json!({
                "line": line.number, "from": from, "to": line.to, "amount": line.amount,
                "reference": line.reference, "end_to_end": end_to_end, "id": id,
                "outcome": result,
            });
            let mut text = result.to_owned();
            if let Some(reason) = self.holder(payment).and_then(|it| it.abort) {
                json["reason"] = json!(reason);
                text += &format!(": {reason}");
                if let Some(Outcome::Aborted { leg, .. }) =
                    receipt.and_then(Receipt::claimed_outcome)
                {
                    text += &format!(" ({})", if leg == 0 { from } else { line.to });
                }
            } else if result == "committed" {
                paid = paid.saturating_add(line.amount);
                text += if self.is_earlier(payment) { " earlier" } else { "" };
                if let Some(other) = end_to_end.filter(|&it| it != line.end_to_end) {
                    text += &format!(", with the end-to-end id {other:?}");
                }
            }
            let (place, to) = (format!("line {}", line.number), format!("-> {}", line.to));
            let (amount, id) = (exponent.show(line.amount), id.map(|it| it.to_string()));
            rows.push([
                place,
                from.to_string(),
                to,
                amount.to_string(),
                id.unwrap_or_default(),
                text,
            ]);
            lines.push(json);
        }
        let [committed, aborted, unknown, unsent] = ["committed", "aborted", "unknown", "unsent"]
            .map(|name| self.payments.iter().filter(|it| self.result(it) == name).count());
        let (verdict, word) = match (unknown + unsent, aborted) {
            (0, 0) => (Verdict::Success, "Paid"),
            (0, _) => (Verdict::Negative, "Incomplete"),
            _ => (Verdict::Unknown, "Unfinished"),
        };
        let summary = format!(
            "{}  {} of {} committed, {} in all. {} aborted, {} unknown, {} unsent.",
            keyword(verdict, word),
            HumanCount(committed as u64),
            count(lines.len(), "line"),
            exponent.show(paid),
            HumanCount(aborted as u64),
            HumanCount(unknown as u64),
            HumanCount(unsent as u64),
        );
        let json = json!({
            "committed": committed, "aborted": aborted, "unknown": unknown, "unsent": unsent,
            "paid": paid, "lines": Value::Array(lines),
        });
        // The summary comes last, where a long table cannot push it off the screen.
        Answer::new(verdict, summary, json).preface(table("rllrll", &rows))
    }

    /// No folder is used twice, so no receipt of another run can pass for this one's. The ledger has them
    /// all, so these copies need not survive a power cut.
    fn write_receipts(&self, folder: &Path, sheet: Option<&Sheet>) -> Result<Option<PathBuf>> {
        if self.payments.iter().all(|it| self.receipt(it).is_none()) {
            return Ok(None);
        }
        let (now, random) = (date(unix_ms()).replace(':', ""), rand::random::<u32>());
        let own = folder.join(format!("{now}-{random:08x}"));
        fs::create_dir(&own).with_context(|| format!("cannot make {}", own.display()))?;
        for (number, payment) in self.payments.iter().enumerate() {
            let name = sheet.map_or("payroll".to_owned(), |it| it.lines[number].number.to_string());
            if let Some(receipt) = self.receipt(payment) {
                Kind::Receipt.write_copy(&own.join(name + ".receipt"), &receipt.to_file())?;
            }
        }
        Ok(Some(own))
    }

    fn with_earlier_runs(&self, mut answer: Answer) -> Answer {
        let (name, payments) = (&self.occasion.name, &self.payments);
        let earlier = Vec::from_iter(payments.iter().filter(|it| self.is_earlier(it)));
        let paid_now = payments.iter().filter_map(commit).count() - earlier.len();
        let dates = |it: &Receipt| it.proofs.iter().map(|it| it.finality.header().time_ms).min();
        let paid_ms = earlier.iter().filter_map(|it| dates(self.receipt(it)?)).max();
        let is_repeat = earlier.len() == payments.len();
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
            answer = answer.preface(&news).paragraph(if payments.len() > 1 { &news } else { "" });
        }
        let advice = match answer.verdict() {
            // Whoever gave two occasions one name must not take this for the second one's payment.
            Verdict::Success if !earlier.is_empty() => DUE_AGAIN.to_owned(),
            Verdict::Negative => {
                format!("To try again what was aborted, add --retry-declined.\n{TO_CORRECT}")
            }
            _ => String::new(),
        };
        answer
            .paragraph(advice)
            .field("already_paid", is_repeat)
            .field("employer", json!(self.occasion.employer))
            .field("name", name.as_str())
            .field("paid_before", earlier.len())
            .field("paid_before_ms", paid_ms)
            .field("paid_now", paid_now)
    }
}

/// The request that home has committed for a line.
fn commit(payment: &Payment) -> Option<RequestId> {
    match payment.progress {
        Progress::InFlight(id) | Progress::Ended(Holder { id, abort: None, .. }) => Some(id),
        _ => None,
    }
}

/// Makes the folder of `--receipts`, and fails if nothing can be written there.
pub fn check_folder(folder: &Path) -> Result<()> {
    let created = fs::create_dir_all(folder).and_then(|()| tempfile::tempfile_in(folder));
    created.map(drop).with_context(|| format!("cannot write receipts in {}", folder.display()))
}

/// The answer of a run that cannot begin. Whoever took that for a final no would pay again under a new name.
pub fn failure(error: anyhow::Error) -> Answer {
    Answer::error(Verdict::Unknown, error).paragraph(
        "This is not an outcome: another run of this payroll may have paid, or may yet.\n\
         Put it right, and run the same command again. Do not give it a new name.",
    )
}
