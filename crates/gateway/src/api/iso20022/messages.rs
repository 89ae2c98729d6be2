//! Reading a pacs.008, a pacs.004 or a pacs.028. This file has all of the subset that is not [passed over](passed_over).
//!
//! What is read depends on no clock and no state, so every gateway makes the same requests of one message.

use std::collections::BTreeSet;

use jiff::{Timestamp, civil::Date, tz::Offset};
use tallyport_client::IdempotencyKey;
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Malformed, Purpose, RequestName, ReturnReason, Transfer,
};

use super::{
    names::Name,
    passed_over,
    reasons::*,
    values::{Currency, NOT_PROVIDED, NOTE, Read, TEXT, date, instant, number},
    xml::{self, Element, File, branch, leaf},
};

/// A message with more transactions is refused whole.
const MAX_TRANSACTIONS: usize = 100;

/// A named clearing system's member ids that are longer than this, such as sort codes and routing numbers, are its own.
const COOPERATIVE_DIGITS: usize = 5;

const PAYMENTS: &str = "pacs.008.001.08";
const RETURNS: &str = "pacs.004.001.09";
const QUESTIONS: &str = "pacs.028.001.03";

pub struct Message {
    pub name: String,
    pub id: String,
    pub created: String,
    pub transactions: Vec<Transaction>,
}

pub struct Transaction {
    pub carried: Carried,
    /// Its `TxId` or `RtrId`, and then its `UETR`, as far as it has them. A question has its id as each of the first two.
    pub names: Vec<Name>,
    /// That `UETR`, or a question's `OrgnlUETR`.
    pub uetr: Option<Name>,
    pub key: Read<IdempotencyKey>,
    pub order: Read<Order>,
    /// A payment's accounts, amount and end-to-end id, whatever else is wrong with its order.
    pub legs: Option<Transfer>,
    /// What else is wrong with it, or with its message.
    pub fault: Option<Fault>,
    /// Its amount as a bare [`number`], whatever its currency and its decimals.
    amount: Option<i128>,
}

/// What the answer repeats.
#[derive(Default)]
pub struct Carried {
    pub id: Option<String>,
    pub time: Option<Timestamp>,
    pub question: Option<String>,
    pub group: Option<Element>,
    pub instruction: Option<String>,
    pub end_to_end: Option<String>,
    pub uetr: Option<String>,
    pub debtor: Option<String>,
    pub creditor: Option<String>,
}

pub enum Order {
    Pay(Transfer),
    Return(Return),
    Ask,
}

pub struct Return {
    pub account: AccountId,
    pub of: RequestName,
    pub credited: Option<Amount>,
    pub amount: Amount,
    pub reason: ReturnReason,
    pub words: String,
}

/// Whose gateway reads a message.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub cooperative: CooperativeId,
    pub currency: Currency<'a>,
}

impl Carried {
    /// Whether a question is about a return or a payment, if it says so.
    pub fn asks_of_return(&self) -> Option<bool> {
        let name = self.group.as_ref().and_then(|it| it.peek("OrgnlMsgNmId")?.get(..8));
        match name {
            Some("pacs.004") => Some(true),
            Some("pacs.008") => Some(false),
            _ => None,
        }
    }
}

impl Message {
    pub fn only_asks(&self) -> bool {
        self.name == QUESTIONS
    }
}

impl Reader<'_> {
    /// Fails only if no pacs.002 could answer it. A fault of the group becomes that of each sound transaction.
    pub fn message(self, bytes: &[u8]) -> Read<Message> {
        let File { name, mut document, header } =
            xml::read(bytes).map_err(|why| INVALID_FILE.because(why))?;
        header.map_or(Ok(()), |it| self.business_header(it, &name))?;
        let (body, transaction) = match &*name {
            PAYMENTS => ("FIToFICstmrCdtTrf", "CdtTrfTxInf"),
            RETURNS => ("PmtRtr", "TxInf"),
            QUESTIONS => ("FIToFIPmtStsReq", "TxInf"),
            _ => {
                Err(INVALID_FILE.because(format!("it is no {PAYMENTS}, {RETURNS} or {QUESTIONS}")))?
            }
        };
        let mut body = document.need(body, |it, path| Ok(it.take(path)))?;
        let id = body.need("GrpHdr/MsgId", Element::id)?;
        let created = body.need("GrpHdr/CreDtTm", Element::time)?;
        let elements = body.take_all(transaction);
        let fits = (1..=MAX_TRANSACTIONS).contains(&elements.len());
        COUNT.unless(fits, format_args!("a message has 1 to {MAX_TRANSACTIONS} {transaction}"))?;

        let date = settlement_date(&mut body, "GrpHdr/IntrBkSttlmDt");
        let read = |element| self.transaction(&name, element, date.clone());
        let transactions = elements.into_iter().map(read).collect();
        let mut message = Message { name, id, created, transactions };
        if let Err(fault) = self.group(&mut message, body).and_then(|()| document.finish()) {
            message
                .transactions
                .iter_mut()
                .for_each(|it| _ = it.fault.get_or_insert(fault.clone()));
        }
        Ok(message)
    }

    /// A fault here is no transaction's. Otherwise a copy that is only for information would reject its original.
    fn business_header(self, mut header: Element, name: &str) -> Read<()> {
        header.pass_over(passed_over::BUSINESS_HEADER);
        header.need("MsgDefIdr", |it, path| it.one_of(path, &[name]))?;
        agent(&mut header, "Fr/FIId", [self.cooperative])?;
        header.finish()
    }

    /// Checks what is left of a message without its transactions.
    fn group(self, message: &mut Message, mut body: Element) -> Read<()> {
        body.pass_over(passed_over::GROUP);
        agent(&mut body, "GrpHdr/InstgAgt", [self.cooperative])?;
        let payments = message.transactions.iter().filter_map(|it| it.legs.as_ref());
        agent(&mut body, "GrpHdr/InstdAgt", payments.map(|it| it.credits[0].account.cooperative))?;
        if message.only_asks() {
            let group = original_group(&mut body)?;
            let bare = message.transactions.iter_mut().filter(|it| it.carried.group.is_none());
            bare.for_each(|it| it.carried.group.clone_from(&group));
            return body.finish();
        }
        let all = &message.transactions;
        let count = (COUNT, &*all.len().to_string());
        let is_count = |text: &str| (text.parse() == Ok(all.len())).then_some(());
        body.need("GrpHdr/NbOfTxs", |it, path| it.parsed(path, count, is_count))?;
        let total = match &*message.name {
            PAYMENTS => "GrpHdr/TtlIntrBkSttlmAmt",
            _ => "GrpHdr/TtlRtrdIntrBkSttlmAmt",
        };
        let sum: Option<i128> = all.iter().map(|it| it.amount).sum();
        let control = body.text("GrpHdr/CtrlSum", TEXT)?;
        for stated in [control, body.money_text(total, self.currency)?].into_iter().flatten() {
            CONTROL_SUM
                .unless(sum.is_some(), "the sum cannot be checked: an amount is no decimal")?;
            CONTROL_SUM
                .unless(sum == number(&stated), format!("the amounts' sum is not {stated}"))?;
        }
        let mut ids = BTreeSet::new();
        for id in all.iter().flat_map(|it| &it.carried.id) {
            DUPLICATE_TRANSACTION.unless(ids.insert(id), format!("it has {id} twice"))?;
        }
        body.need("GrpHdr/SttlmInf/SttlmMtd", |it, path| it.one_of(path, &["CLRG"]))?;
        body.one_of("GrpHdr/BtchBookg", &["false", "0"])?;
        body.one_of("GrpHdr/PmtTpInf/LclInstrm/Cd", &["INST"])?;
        body.finish()
    }

    /// Its names, its key and its amount are read whatever else is wrong.
    fn transaction(
        self,
        name: &str,
        mut element: Element,
        date: Read<Option<Date>>,
    ) -> Transaction {
        let (it, mut carried) = (&mut element, Carried::default());
        let (time, id, amount) = match name {
            PAYMENTS => ("AccptncDtTm", "PmtId/TxId", Some("IntrBkSttlmAmt")),
            RETURNS => ("SttlmTmIndctn/DbtDtTm", "RtrId", Some("RtrdIntrBkSttlmAmt")),
            _ => ("AccptncDtTm", "OrgnlTxId", None),
        };
        let uetr = it.peek(if name == PAYMENTS { "PmtId/UETR" } else { "OrgnlUETR" });
        let uetr =
            uetr.filter(|_| name != RETURNS).and_then(|it| it.parse().ok()).map(Name::of_uetr);
        let names = names(name, it.peek(id), uetr.clone());
        let written = amount.and_then(|path| number(it.peek(path)?));
        let key = key(it, time, id, &mut carried);
        let money = amount.map(|path| it.need(path, |it, path| it.money(path, self.currency)));
        let legs = money.clone().and_then(|money| self.legs(it.clone(), money).ok());
        let order = match money {
            Some(money) if name == PAYMENTS => self.payment(it, money, &mut carried),
            Some(money) => self.payment_return(it, money, &mut carried),
            None => question(it, &mut carried),
        };
        let check_rest = || {
            if amount.is_some() {
                // There are no charges, whoever would bear them.
                it.one_of("ChrgBr", &["SLEV", "SHAR", "DEBT", "CRED"])?;
                let dates = [date?, settlement_date(it, "IntrBkSttlmDt")?];
                let is_due = |date| carried.time.is_some_and(|time| is_date_somewhere(date, time));
                let words = format!("IntrBkSttlmDt must be the date of {time}");
                INVALID_DATE.unless(dates.into_iter().flatten().all(is_due), words)?;
            }
            agent(it, "InstgAgt", [self.cooperative])?;
            it.finish()
        };
        let fault = check_rest().err();
        Transaction { carried, names, uetr, key, order, legs, fault, amount: written }
    }

    fn payment(self, it: &mut Element, amount: Read<Amount>, carried: &mut Carried) -> Read<Order> {
        it.pass_over(passed_over::PAYMENT);
        let end_to_end = it.need("PmtId/EndToEndId", Element::id)?;
        carried.end_to_end = Some(end_to_end.clone());
        carried.instruction = it.id("PmtId/InstrId")?;
        carried.uetr = it.uetr("PmtId/UETR")?;
        carried.debtor = only_text(it, "Dbtr", "Nm")?;
        carried.creditor = only_text(it, "Cdtr", "Nm")?;
        let payer = self.own(it.account("DbtrAcct", DEBTOR_ACCOUNT)?)?;
        let payee = it.account("CdtrAcct", CREDITOR_ACCOUNT)?;
        agent(it, "DbtrAgt", [payer.cooperative])?;
        agent(it, "CdtrAgt", [payee.cooperative])?;
        agent(it, "InstdAgt", [payee.cooperative])?;
        it.one_of("PmtTpInf/LclInstrm/Cd", &["INST"])?;
        for path in ["DbtrAcct/Ccy", "CdtrAcct/Ccy"] {
            let is_ours = |code: &str| (code == self.currency.code).then_some(());
            it.parsed(path, (WRONG_CURRENCY, self.currency.code), is_ours)?;
        }
        let transfer = Transfer {
            reference: remittance(it)?,
            end_to_end: if end_to_end == NOT_PROVIDED { String::new() } else { end_to_end },
            ..Transfer::between(payer, payee, amount?, Purpose::Payment)
        };
        transfer.check()?;
        let instructed = it.money("InstdAmt", self.currency)?;
        let is_whole = instructed.is_none_or(|it| it == transfer.credits[0].amount);
        NOT_ADMITTED
            .unless(is_whole, "InstdAmt must be IntrBkSttlmAmt, since there are no charges")?;
        Ok(Order::Pay(transfer))
    }

    fn legs(self, mut it: Element, amount: Read<Amount>) -> Read<Transfer> {
        let end_to_end = it.id("PmtId/EndToEndId")?.filter(|it| it != NOT_PROVIDED);
        let payer = self.own(it.account("DbtrAcct", DEBTOR_ACCOUNT)?)?;
        let payee = it.account("CdtrAcct", CREDITOR_ACCOUNT)?;
        let bare = Transfer::between(payer, payee, amount?, Purpose::Payment);
        Ok(Transfer { end_to_end: end_to_end.unwrap_or_default(), ..bare })
    }

    fn payment_return(
        self,
        it: &mut Element,
        amount: Read<Amount>,
        carried: &mut Carried,
    ) -> Read<Order> {
        carried.end_to_end = it.id("OrgnlEndToEndId")?;
        let (entry, code) = ((NO_ORIGINAL, "an entry's ClrSysRef"), (INVALID_CONTENT, "a code"));
        Ok(Order::Return(Return {
            account: self.own(it.account("OrgnlTxRef/CdtrAcct", CREDITOR_ACCOUNT)?)?,
            of: it.need("OrgnlClrSysRef", |it, at| it.parsed(at, entry, |it| it.parse().ok()))?,
            credited: it.money("OrgnlIntrBkSttlmAmt", self.currency)?,
            amount: amount?,
            reason: it
                .need("RtrRsnInf/Rsn/Cd", |it, at| it.parsed(at, code, |it| it.parse().ok()))?,
            words: it.text("RtrRsnInf/AddtlInf", NOTE)?.unwrap_or_default(),
        }))
    }

    fn own(self, account: AccountId) -> Result<AccountId, Malformed> {
        let is_own = account.cooperative == self.cooperative;
        is_own.then_some(account).ok_or(Malformed::ForeignAccount(account))
    }
}

fn question(it: &mut Element, carried: &mut Carried) -> Read<Order> {
    carried.question = it.id("StsReqId")?;
    carried.group = original_group(it)?;
    carried.instruction = it.id("OrgnlInstrId")?;
    carried.end_to_end = it.id("OrgnlEndToEndId")?;
    carried.uetr = it.uetr("OrgnlUETR")?;
    Ok(Order::Ask)
}

/// `TIME/ID`, of the transaction's own elements, which a new envelope does not change. Changing this would let
/// a message that has paid pay again.
fn key(it: &mut Element, time: &str, id: &str, carried: &mut Carried) -> Read<IdempotencyKey> {
    let zoned = (INVALID_DATE, "a time since 1970, with its zone");
    let parse = |text: &str| instant(text).filter(|&it| it >= Timestamp::UNIX_EPOCH);
    let time = it.need(time, |it, path| it.parsed(path, zoned, parse));
    let name = it.need(id, Element::id);
    (carried.time, carried.id) = (time.clone().ok(), name.clone().ok());
    let unprintable = |_| INVALID_CONTENT.because(format!("{id} must be ASCII, without spaces"));
    format!("{}/{}", time?, name?).parse().map_err(unprintable)
}

/// They are read however they are spelled, since a faulty copy must still be known for one.
fn names(message: &str, id: Option<&str>, uetr: Option<Name>) -> Vec<Name> {
    let id = id.filter(|id| !id.is_empty());
    let names = match message {
        PAYMENTS => [id.map(Name::of_payment), uetr],
        RETURNS => [id.map(Name::of_return), None],
        _ => [id.map(Name::of_payment), id.map(Name::of_return)],
    };
    names.into_iter().flatten().collect()
}

fn original_group(it: &mut Element) -> Read<Option<Element>> {
    let Some(mut group) = it.take("OrgnlGrpInf") else { return Ok(None) };
    let mut copy = |name| group.need(name, Element::id).map(|id| leaf(name, id));
    let (id, name) = (copy("OrgnlMsgId")?, copy("OrgnlMsgNmId")?);
    let created = group.time("OrgnlCreDtTm")?.and_then(|time| leaf("OrgnlCreDtTm", time));
    group.finish().map(|()| branch("OrgnlGrpInf", [id, name, created]))
}

/// The text of the one child that an element may have.
fn only_text(it: &mut Element, path: &str, child: &str) -> Read<Option<String>> {
    let mut element = it.take(path).unwrap_or_default();
    let text = element.text(child, TEXT)?;
    element.finish().map(|()| text)
}

/// A transfer's reference: the creditor's own, and then the text.
fn remittance(it: &mut Element) -> Read<String> {
    let mut element = it.take("RmtInf").unwrap_or_default();
    let parts = [element.id("Strd/CdtrRefInf/Ref")?, element.text("Ustrd", TEXT)?];
    element.finish().map(|()| Vec::from_iter(parts.into_iter().flatten()).join(" "))
}

/// Checks that an agent is each of these cooperatives, or has no cooperative's number.
fn agent(
    it: &mut Element,
    path: &str,
    cooperatives: impl IntoIterator<Item = CooperativeId>,
) -> Read<()> {
    let Some(mut agent) = it.take(path) else { return Ok(()) };
    agent.pass_over(passed_over::AGENT);
    let mut institution = agent.take("FinInstnId").unwrap_or_default();
    let has_system = institution.take("ClrSysMmbId/ClrSysId").is_some();
    let member = institution.id("ClrSysMmbId/MmbId")?;
    if let Some(member) = member.filter(|it| !has_system || it.len() <= COOPERATIVE_DIGITS) {
        for cooperative in cooperatives {
            let words = format_args!("{path} must be cooperative {cooperative}");
            WRONG_AGENT.unless(member.parse() == Ok(cooperative.0), words)?;
        }
    }
    institution.finish().and(agent.finish())
}

fn settlement_date(it: &mut Element, path: &str) -> Read<Option<Date>> {
    it.parsed(path, (INVALID_DATE, "a date"), date)
}

/// Whether some time zone has this date at this time.
fn is_date_somewhere(date: Date, time: Timestamp) -> bool {
    let [first, last] = [-12, 14].map(|hours| Offset::constant(hours).to_datetime(time).date());
    (first..=last).contains(&date)
}
