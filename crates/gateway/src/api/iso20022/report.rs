//! Writing a pacs.002: a status for each transaction of a message, in its order.

use tallyport_protocol::{Parties, RequestKey, Transfer};

use super::{
    messages::{Carried, Message},
    reasons::Fault,
    values::{NOTE, account, header, money, reference},
    xml::{self, Element, branch, leaf},
};

/// How many `AddtlInf` a reason may have.
const MAX_NOTES: usize = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Status {
    Settled,
    Rejected,
    #[default]
    Pending,
}

/// How one transaction stands.
#[derive(Default)]
pub struct Verdict {
    pub status: Status,
    pub reason: Option<Fault>,
    /// The request that has its key, if there is one.
    pub request: Option<RequestKey>,
    pub transfer: Option<Transfer>,
}

impl Status {
    pub fn because(self, fault: Fault) -> Verdict {
        Verdict { status: self, reason: Some(fault), ..Verdict::default() }
    }

    fn code(self) -> &'static str {
        match self {
            Self::Settled => "ACSC",
            Self::Rejected => "RJCT",
            Self::Pending => "PDNG",
        }
    }
}

pub fn write(message: &Message, verdicts: &[Verdict], currency: &str) -> Vec<u8> {
    let has = |status| verdicts.iter().any(|it| it.status == status);
    let status = match [Status::Pending, Status::Settled, Status::Rejected].map(has) {
        [true, _, _] => Status::Pending.code(),
        [_, true, true] => "PART",
        _ => verdicts[0].status.code(),
    };
    let group = [
        leaf("OrgnlMsgId", &message.id),
        leaf("OrgnlMsgNmId", &message.name),
        leaf("OrgnlCreDtTm", &message.created),
        leaf("GrpSts", status).filter(|_| !message.only_asks()),
    ];
    let each = message.transactions.iter().zip(verdicts);
    let each = each.map(|(it, verdict)| transaction(&it.carried, verdict, currency));
    let parts = [header(), branch("OrgnlGrpInfAndSts", group)].into_iter().chain(each);
    xml::write("pacs.002.001.10", branch("FIToFIPmtStsRpt", parts))
}

fn transaction(carried: &Carried, verdict: &Verdict, currency: &str) -> Option<Element> {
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
        carried.group.clone(),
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
