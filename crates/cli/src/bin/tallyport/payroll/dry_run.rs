//! `payroll --dry-run`: how the file was read. It needs no network and no keys.

use serde_json::json;
use tallyport_protocol::{Amount, Exponent};

use super::sheet::{Line, Sheet};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
};

pub fn answer(Sheet { lines, .. }: &Sheet, transfers: usize, exponent: Exponent) -> Answer {
    let total: Amount = lines.iter().map(|line| line.amount).sum();
    let headline = format!(
        "{}  The file has {} of {} in all, as {}. Nothing was sent.",
        keyword(Verdict::Success, "Dry run"),
        count(lines.len(), "payment"),
        exponent.show(total),
        count(transfers, "transfer"),
    );
    let mut rows = vec![["Line", "From", "To", "Amount", "Reference"].map(str::to_owned)];
    for Line { number, from, to, amount, reference, .. } in lines {
        let shown = if reference.is_empty() { String::new() } else { format!("{reference:?}") };
        let amount = exponent.show(*amount).to_string();
        rows.push([number.to_string(), from.to_string(), to.to_string(), amount, shown]);
    }
    let json = json!({ "dry_run": true, "count": lines.len(), "total": total, "lines": lines });
    Answer::new(Verdict::Success, headline, json).paragraph(table("rllrl", &rows)).paragraph(
        "The ledger was not asked. So this does not show whether the accounts exist, whether the \
         funds suffice, or what has been paid already.",
    )
}
