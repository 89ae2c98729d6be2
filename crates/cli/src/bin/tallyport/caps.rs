//! `tallyport caps`: positions against their caps, and the settlement agent's orders.

use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use serde_json::{Value, json};
use tallyport_client::{Client, Error, ProvedPosition};
use tallyport_protocol::{
    AccountId, Amount, Cap, CooperativeId, Decimal, Exponent, Instruction, NetPosition, Order,
    SecretKey,
};

use crate::{
    answer::{Answer, Verdict, keyword},
    layout::table,
    session::{self, Session},
};

const NEEDS_FORMAT_3: &str = "caps need format 3, which the council has not switched on";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show caps, positions and headroom
    Show {
        /// The cooperative [default: all, which needs the settlement agent's key or the auditor's]
        #[arg(value_name = "COOP")]
        cooperative: Option<u32>,
        #[command(flatten)]
        session: session::Args,
    },
    /// As the settlement agent, put a cap below the council's at once, or lift one that you have set
    Lower {
        #[arg(value_name = "COOP", help = "The cooperative", requires = "CapFlags")]
        cooperative: u32,
        #[command(flatten)]
        caps: CapFlags,
        #[command(flatten)]
        session: session::Args,
    },
    /// As the settlement agent, record a settlement. Its number applies once, however often it is sent
    Settle {
        #[arg(value_name = "COOP", help = "The cooperative")]
        cooperative: u32,
        /// Its place among the cooperative's settlements, from 1
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
        number: u64,
        #[command(flatten)]
        payment: Payment,
        #[command(flatten)]
        session: session::Args,
    },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Payment {
    /// What the cooperative has paid the agent, which gives it headroom
    #[arg(long, value_name = "AMOUNT", conflicts_with = "paid_out")]
    paid_in: Option<Decimal>,
    /// What the agent has paid the cooperative
    #[arg(long, value_name = "AMOUNT")]
    paid_out: Option<Decimal>,
}

#[derive(clap::Args)]
pub struct CapFlags {
    /// The most that one transfer may pay to one account of another cooperative, or `none`
    #[arg(long, value_name = "AMOUNT")]
    max_payment: Option<TypedCap>,
    /// The most that it may have paid to others or hold for them, less credits and settlements, or `none`
    #[arg(long, value_name = "AMOUNT")]
    net_debit_cap: Option<TypedCap>,
}

/// An amount, or `none`.
#[derive(Clone, Copy)]
struct TypedCap(Option<Decimal>);

impl FromStr for TypedCap {
    type Err = <Decimal as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

impl CapFlags {
    /// The caps that are named, each with what an amendment or an order states for it.
    pub fn stated(&self, exponent: Exponent) -> Result<Vec<(Cap, Amount)>> {
        let typed = Cap::ALL.into_iter().zip([self.max_payment, self.net_debit_cap]);
        let named = typed.filter_map(|(cap, it)| Some((cap, it?.0)));
        let state = |(cap, typed): (Cap, Option<Decimal>)| {
            let Some(typed) = typed else { return Ok((cap, Cap::NONE)) };
            let amount = Cap::stated(exponent.amount(typed)?).with_context(|| {
                format!("a {cap} is below {}: to lift it, give `none`", exponent.show(Cap::NONE))
            })?;
            Ok((cap, amount))
        };
        named.map(state).collect()
    }
}

pub async fn run(command: Command) -> Result<Answer> {
    match command {
        Command::Show { cooperative, session } => {
            show(&open(&session)?, cooperative.map(CooperativeId)).await
        }
        Command::Lower { cooperative, caps, session } => {
            let session = open(&session)?;
            let caps = caps.stated(session.network().exponent())?;
            Agent::new(&session, cooperative)?.lower(&caps).await
        }
        Command::Settle { cooperative, number, payment, session } => {
            let session = open(&session)?;
            let typed = payment.paid_in.or(payment.paid_out).expect("one of them is required");
            let amount = session.network().exponent().amount(typed)?.0.cast_signed();
            let amount = if payment.paid_in.is_some() { amount } else { -amount };
            Agent::new(&session, cooperative)?.settle(number, amount).await
        }
    }
}

fn open(args: &session::Args) -> Result<Session> {
    let session = Session::open(args)?;
    // A network that does not answer may have switched.
    if !session.network().has_format_3() && session.is_current()? {
        ensure!(session.network().has_format_3(), NEEDS_FORMAT_3);
    }
    Ok(session)
}

async fn read(client: &Client, id: CooperativeId) -> Result<ProvedPosition, Error> {
    let home = client.network().shard_of(id).ok_or(Error::NoSuchCooperative(id))?;
    // A shard may be a block behind the switch.
    client.present_position(id).await?.ok_or(Error::Unavailable(home))
}

async fn show(session: &Session, only: Option<CooperativeId>) -> Result<Answer> {
    let only = only.or(session.only);
    let client = match (session.only.is_none().then(|| session.folder.agent_key()), only) {
        (Some(Ok(key)), _) => session.connect_as_agent(&key)?,
        (_, Some(cooperative)) => session.connect_to_read(AccountId { cooperative, member: 0 })?,
        (_, None) => session.connect_as_auditor().context(
            "without the settlement agent's key or the auditor's, name your cooperative",
        )?,
    };
    let all = (0..session.network().manifest().cooperatives.len() as u32).map(CooperativeId);
    let ids = only.map_or_else(|| all.collect(), |it| vec![it]);
    let (mut rows, mut unread) = (Vec::new(), Vec::new());
    for (&id, found) in ids.iter().zip(join_all(ids.iter().map(|&it| read(&client, it))).await) {
        match found {
            Ok(proved) => rows.push((id, proved)),
            Err(error) if only.is_some() => return session.unanswered(error),
            Err(_) => unread.push(id.0),
        }
    }
    let verdict = if unread.is_empty() { Verdict::Success } else { Verdict::Unknown };
    let json = json!({ "data": Value::from_iter(rows.iter().map(to_json)), "unread": unread });
    let missing =
        unread.iter().map(|it| format!("The shard of cooperative {it} does not answer.\n"));
    Ok(Answer::new(verdict, to_text(&rows, session.network().exponent()), json)
        .paragraph(String::from_iter(missing)))
}

fn to_json(&(id, ProvedPosition { position, height }): &(CooperativeId, ProvedPosition)) -> Value {
    let named = |[max_payment, net_debit_cap]: [Option<Amount>; 2]| json!({ "max_payment": max_payment, "net_debit_cap": net_debit_cap });
    let NetPosition { paid, held, settled, settlements, last_settlement, .. } = position;
    let (net_debit, headroom) = position.for_json();
    json!({
        "cooperative": id.0, "max_payment": position.cap(Cap::MaxPayment),
        "net_debit_cap": position.cap(Cap::NetDebitCap), "headroom": headroom,
        "net_debit": net_debit, "paid": paid, "held": held, "settled": settled,
        "settlements": settlements, "last_settlement": last_settlement,
        "council": named(position.caps), "agent": named(position.agents_caps), "height": height,
    })
}

fn to_text(rows: &[(CooperativeId, ProvedPosition)], exponent: Exponent) -> String {
    let heading = [
        "cooperative",
        "net debit",
        "held",
        "cap",
        "headroom",
        "used",
        "max payment",
        "settlements",
    ];
    let or_none = |it: Option<String>| it.unwrap_or("none".to_owned());
    let row = |&(id, ProvedPosition { position, .. }): &(CooperativeId, ProvedPosition)| {
        let cap = |cap: Cap| {
            let amount = position.cap(cap);
            let mark = if amount == position.caps[cap.index()] { "" } else { " (agent)" };
            or_none(amount.map(|it| format!("{}{mark}", exponent.show(it))))
        };
        [
            id.to_string(),
            exponent.show(position.net_debit()),
            exponent.show(position.held),
            cap(Cap::NetDebitCap),
            position.headroom().map_or("-".to_owned(), |it| exponent.show(it)),
            position.used().map_or("-".to_owned(), |it| format!("{}%", (100.0 * it).floor())),
            cap(Cap::MaxPayment),
            position.settlements.to_string(),
        ]
    };
    let rows = [heading.map(str::to_owned)].into_iter().chain(rows.iter().map(row));
    table("rrrrrrrr", &Vec::from_iter(rows))
}

/// The settlement agent, at work on one cooperative.
struct Agent<'a> {
    session: &'a Session,
    client: Client,
    key: SecretKey,
    cooperative: CooperativeId,
}

impl<'a> Agent<'a> {
    fn new(session: &'a Session, cooperative: u32) -> Result<Self> {
        ensure!(
            session.only.is_none(),
            "this needs the settlement agent's key, which --as rules out"
        );
        let key = session.folder.agent_key()?;
        let client = session.connect_as_agent(&key)?;
        Ok(Self { session, client, key, cooperative: CooperativeId(cooperative) })
    }

    async fn order(&self, number: u64, instruction: Instruction) -> Result<ProvedPosition, Error> {
        let network = self.session.network();
        self.client
            .give_order(&Order::sign(network, self.cooperative, number, instruction, &self.key))
            .await
    }

    async fn lower(&self, caps: &[(Cap, Amount)]) -> Result<Answer> {
        let lower = async {
            let mut now = read(&self.client, self.cooperative).await?;
            for &(cap, amount) in caps {
                let instruction = Instruction::Cap(cap, amount);
                // It uses a number even if the figure stands, which ends any order of an earlier call that is still about.
                loop {
                    now = self.order(now.position.next_number(instruction), instruction).await?;
                    if now.position.agents_caps[cap.index()] == Cap::stated(amount) {
                        break;
                    }
                }
            }
            Ok(now)
        };
        match lower.await {
            Ok(now) => Ok(self.answer(
                Verdict::Success,
                "Set",
                "The lower of the council's cap and yours is in force.",
                now,
            )),
            Err(error) => self.in_doubt(error),
        }
    }

    async fn settle(&self, number: u64, amount: i64) -> Result<Answer> {
        let (id, instruction) = (self.cooperative, Instruction::Settle(amount));
        let mut now = match read(&self.client, id).await {
            Ok(now) => now,
            Err(error) => return self.in_doubt(error),
        };
        let next = now.position.next_number(instruction);
        if number > next {
            bail!(
                "the next settlement of cooperative {id} is number {next}, so this call sent nothing"
            );
        } else if number == next {
            ensure!(
                now.position.after(number, instruction).is_some(),
                "a cooperative's settlements add up to at most 2^53 - 1 minor units"
            );
            now = match self.order(number, instruction).await {
                Ok(now) => now,
                Err(error) => return self.in_doubt(error),
            };
        }
        let NetPosition { settlements, last_settlement, settled, .. } = now.position;
        let words = |amount: i64| {
            let way = if amount < 0 { "out" } else { "in" };
            format!("{} paid {way}", self.session.network().exponent().show(amount.abs()))
        };
        let recorded = format!("Settlement {number} of cooperative {id}");
        let (verdict, word, text) = if settlements > number {
            let text = format!(
                "{recorded} has been recorded, and the ledger no longer has its amount. All {settlements} add up to {}: compare that with your books.",
                words(settled)
            );
            (Verdict::Unknown, "Used", text)
        } else if last_settlement == amount {
            (Verdict::Success, "Recorded", format!("{recorded} is {}.", words(amount)))
        } else {
            let text =
                format!("{recorded} is {}, so this one never applies.", words(last_settlement));
            (Verdict::Negative, "Used", text)
        };
        Ok(self.answer(verdict, word, &text, now))
    }

    fn answer(&self, verdict: Verdict, word: &str, text: &str, now: ProvedPosition) -> Answer {
        let row = (self.cooperative, now);
        Answer::new(verdict, format!("{}  {text}", keyword(verdict, word)), to_json(&row))
            .paragraph(to_text(&[row], self.session.network().exponent()))
    }

    fn in_doubt(&self, error: Error) -> Result<Answer> {
        Ok(self
            .session
            .unanswered(error)?
            .paragraph("The order may still apply. Run the same command again."))
    }
}
