//! `transfer --csv --dry-run`: how the file was read. It needs no network, keys or record.

use serde_json::json;
use tallyport_protocol::Amount;

use super::{plan::Plan, sheet::Line};
use crate::{
    answer::{Answer, Verdict, keyword},
    layout::{count, table},
};

pub fn answer(plan: &Plan) -> Answer {
    let (lines, exponent) = (&plan.sheet.lines, plan.sheet.exponent);
    let total: Amount = lines.iter().map(|line| line.amount).sum();
    let headline = format!(
        "{}  The file has {} of {} in all, as {}. Nothing was sent.",
        keyword(Verdict::Success, "Dry run"),
        count(lines.len(), "payment"),
        exponent.show(total),
        count(plan.transfers.len(), "transfer"),
    );
    let (mut rows, mut json) = (Vec::new(), Vec::new());
    rows.push(["Line", "From", "To", "Amount", "Reference"].map(str::to_owned));
    for Line { number, from, to, amount, reference, end_to_end } in lines {
        let shown = if reference.is_empty() { String::new() } else { format!("{reference:?}") };
        rows.push([
            number.to_string(),
            from.to_string(),
            to.to_string(),
            exponent.show(*amount),
            shown,
        ]);
        json.push(json!({
            "line": number, "from": from, "to": to, "amount": amount, "reference": reference,
            "end_to_end": end_to_end,
        }));
    }
    let json = json!({ "dry_run": true, "count": lines.len(), "total": total, "lines": json });
    Answer::new(Verdict::Success, headline, json).paragraph(table("rllrl", &rows)).paragraph(
        "The ledger was not asked. So this does not show whether the accounts exist, whether the \
         funds suffice, or what has been paid already.",
    )
}
