//! Writing a pacs.002: a status for each transaction of a message, in its order.
//!
//! The message has rules that no XSD checks. A pending group has no rejected transaction, so a group with both has no
//! status. A transaction names its original group only if the report lists several, and then every transaction does.

use tallyport_protocol::Parties;

use super::{
    messages::{Carried, Message},
    reasons::Fault,
    values::{Currency, NOTE, account, header, money, reference},
    verdict::{Status, Verdict},
    xml::{self, Element, branch, leaf},
};

/// How many `AddtlInf` a reason may have.
const MAX_NOTES: usize = 3;

impl Status {
    fn code(self) -> &'static str {
        match self {
            Self::Settled => "ACSC",
            Self::Rejected => "RJCT",
            Self::Pending => "PDNG",
        }
    }
}

pub fn write(message: &Message, verdicts: &[Verdict], currency: Currency) -> Vec<u8> {
    let ids = [
        leaf("OrgnlMsgId", &message.id),
        leaf("OrgnlMsgNmId", &message.name),
        leaf("OrgnlCreDtTm", &message.created),
    ];
    let status = group_status(verdicts).filter(|_| !message.only_asks());
    let own = ids.iter().cloned().chain([status.and_then(|it| leaf("GrpSts", it))]);
    let mut groups = vec![branch("OrgnlGrpInfAndSts", own)];
    for asked_about in message.transactions.iter().flat_map(|it| &it.carried.group) {
        let group = Some(Element { name: "OrgnlGrpInfAndSts".to_owned(), ..asked_about.clone() });
        if !groups.contains(&group) {
            groups.push(group);
        }
    }
    let has_several = groups.len() > 1;
    let each = message.transactions.iter().zip(verdicts).map(|(it, verdict)| {
        let group = it.carried.group.clone().or_else(|| branch("OrgnlGrpInf", ids.clone()));
        transaction(&it.carried, group.filter(|_| has_several), verdict, currency)
    });
    let parts = [header()].into_iter().chain(groups).chain(each);
    xml::write("pacs.002.001.10", branch("FIToFIPmtStsRpt", parts))
}

fn group_status(verdicts: &[Verdict]) -> Option<&'static str> {
    let has = |status| verdicts.iter().any(|it| it.status == status);
    match [Status::Pending, Status::Settled, Status::Rejected].map(has) {
        [true, _, true] => None,
        [true, _, false] => Some(Status::Pending.code()),
        [false, true, true] => Some("PART"),
        _ => Some(verdicts[0].status.code()),
    }
}

fn transaction(
    carried: &Carried,
    group: Option<Element>,
    verdict: &Verdict,
    currency: Currency,
) -> Option<Element> {
    let copy = |path, text: &Option<String>| leaf(path, text.as_ref()?);
    let transfer = verdict.transfer.as_ref();
    let Parties { payer, payee } = transfer.map(Parties::of).unwrap_or_default();
    let amount = transfer.map(|it| it.credits.iter().map(|leg| leg.amount).sum());
    let original = [
        amount.and_then(|amount| money("IntrBkSttlmAmt", amount, currency)),
        copy("Dbtr/Pty/Nm", &carried.debtor),
        account("DbtrAcct", payer),
        copy("Cdtr/Pty/Nm", &carried.creditor),
        account("CdtrAcct", payee),
    ];
    let parts = [
        copy("StsId", &carried.question),
        group,
        copy("OrgnlInstrId", &carried.instruction),
        copy("OrgnlEndToEndId", &carried.end_to_end),
        copy("OrgnlTxId", &carried.id),
        copy("OrgnlUETR", &carried.uetr),
        leaf("TxSts", verdict.status.code()),
        verdict.reason.as_ref().and_then(reason),
        carried.time.and_then(|time| leaf("AccptncDtTm", time)),
        verdict.request.and_then(|key| reference("AcctSvcrRef", key.id)),
        verdict.request.and_then(|key| reference("ClrSysRef", key.alias())),
        branch("OrgnlTxRef", original),
    ];
    branch("TxInfAndSts", parts)
}

fn reason(Fault { code, words }: &Fault) -> Option<Element> {
    let words = Vec::from_iter(words.chars().take(MAX_NOTES * NOTE));
    let notes = words.chunks(NOTE).map(|note| leaf("AddtlInf", String::from_iter(note)));
    branch("StsRsnInf", [leaf("Rsn/Cd", code.0)].into_iter().chain(notes))
}
