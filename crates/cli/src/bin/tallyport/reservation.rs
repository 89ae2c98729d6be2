//! `tallyport reservation`: holding money for a payee, and the payee's say in it.

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use tallyport_client::{Client, Error, Key, Reservations, cursor_of};
use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Decimal, Exponent, Notice, NoticeKind, Purpose, RequestName,
    Series, Side, Transfer,
};

use crate::{
    answer::{Answer, Verdict, keyword},
    ending,
    layout::{date, table},
    request::{Extras, send_typed},
    searching::{find_and_send, until_deadline},
    session::{self, Session},
};

/// The most notices that one call shows.
const PAGE_NOTICES: usize = 1_000;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Hold a payer's money for a payee. It pays nothing yet
    Make {
        /// The payer, such as 1:7
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The payee
        #[arg(long, value_name = "ACCOUNT")]
        to: AccountId,
        /// The most that the payee may take, such as 12.50
        #[arg(long)]
        amount: Decimal,
        /// For how long, up to the 2592000 seconds of 30 days
        #[arg(long)]
        seconds: u32,
        /// What the payment is for
        #[arg(long, value_name = "TEXT")]
        reference: Option<String>,
        /// Your own id for the payment, a UUID or up to 35 characters
        #[arg(long, value_name = "TEXT")]
        end_to_end: Option<String>,
        #[command(flatten)]
        sending: Sending,
    },
    /// As the payee's cooperative, take all or part of one, and release the rest
    Accept {
        #[command(flatten)]
        which: Which,
        /// How much, if it is less than all
        #[arg(long)]
        amount: Option<Decimal>,
        #[command(flatten)]
        sending: Sending,
    },
    /// As the payee's cooperative, give one up
    Reject {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        sending: Sending,
    },
    /// Show whether one is open, or how it ended
    Show {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        session: session::Args,
    },
    /// List a cooperative's notices of reservations that were made and that ended
    Notices {
        #[arg(value_name = "COOP")]
        cooperative: u32,
        /// Begin after the notice with this number
        #[arg(long, value_name = "N", default_value_t = 0)]
        after: u64,
        #[command(flatten)]
        session: session::Args,
    },
}

#[derive(clap::Args)]
pub struct Sending {
    /// As for `transfer`
    #[arg(long, value_name = "KEY")]
    key: Option<Key>,
    #[command(flatten)]
    ending: ending::Args,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Which {
    /// Your cooperative
    #[arg(value_name = "COOP")]
    cooperative: u32,
    /// The reservation's name, as `make` or `notices` printed it
    name: RequestName,
}

impl Command {
    pub fn is_request(&self) -> bool {
        !matches!(self, Self::Show { .. } | Self::Notices { .. })
    }
}

pub async fn run(command: Command) -> Result<Answer> {
    match command {
        Command::Make { from, to, amount, seconds, reference, end_to_end, sending } => {
            let [reference, end_to_end] = [reference, end_to_end].map(Option::unwrap_or_default);
            send_typed(sending.ending, sending.key, Extras::default(), |network| {
                let legs = Transfer::between(
                    from,
                    to,
                    network.exponent().amount(amount)?,
                    Purpose::Reserve { seconds },
                );
                Ok(Transfer { reference, end_to_end, ..legs })
            })
            .await
        }
        Command::Accept { which, amount, sending } => {
            sending.answer(which, amount, Notice::acceptance).await
        }
        Command::Reject { which, sending } => {
            sending.answer(which, None, |made, _| made.rejection()).await
        }
        Command::Show { which, session } => show(&Session::open(&session)?, which).await,
        Command::Notices { cooperative, after, session } => {
            list(&Session::open(&session)?, cooperative, after).await
        }
    }
}

impl Sending {
    async fn answer(
        self,
        which: Which,
        amount: Option<Decimal>,
        answer: impl FnOnce(&Notice, Option<Amount>) -> Transfer,
    ) -> Result<Answer> {
        let Which { cooperative, name } = which;
        let find = async |session: &Session, client: Client| {
            let amount = amount.map(|it| session.network().exponent().amount(it)).transpose()?;
            let reader = client.reservations(CooperativeId(cooperative))?;
            let mut found =
                until_deadline(session, async || reader.find_to_answer(name).await).await?;
            found.retain(|it| it.payee.cooperative.0 == cooperative);
            let missing =
                || format!("no reservation {name} was made for cooperative {cooperative}");
            Ok(answer(&only(found)?.with_context(missing)?, amount))
        };
        find_and_send(self.ending, self.key, AccountId::new(cooperative, 0), find).await
    }
}

fn only(mut found: Vec<Notice>) -> Result<Option<Notice>> {
    if found.len() > 1 {
        let names = Vec::from_iter(found.iter().map(|it| it.reservation.name().to_string()));
        bail!("several reservations have this id, so say {}", names.join(" or "));
    }
    Ok(found.pop())
}

/// Asks about a cooperative's notices after its shard's pulse, so that none from before this call is missed.
async fn read<T>(
    session: &Session,
    cooperative: u32,
    question: impl AsyncFnOnce(Client, Reservations) -> Result<T, Error>,
) -> Result<Result<T, Error>> {
    let (client, cooperative) =
        (session.connect_to_read(AccountId::new(cooperative, 0))?, CooperativeId(cooperative));
    let shard = session.folder.home_of(cooperative).ok_or(Error::NoSuchCooperative(cooperative))?;
    let asking = async {
        until_deadline(session, async || client.pulse_of(cooperative).await)
            .await
            .or(Err(Error::Unavailable(shard)))?;
        question(client.clone(), client.reservations(cooperative)?).await
    };
    let answer = session.unless_silent(&client, [shard], asking).await;
    Ok(answer)
}

async fn show(session: &Session, Which { cooperative, name }: Which) -> Result<Answer> {
    let question = async |_, reader: Reservations| reader.state(name).await;
    let (found, end) = match read(session, cooperative, question).await? {
        Ok(answer) => answer,
        Err(error) => return session.unanswered(error),
    };
    let Some(made) = only(found)? else {
        let why = format!("cooperative {cooperative} has no notice of a reservation {name}");
        return Ok(Answer::error(Verdict::Negative, why));
    };
    let (word, paid) = match end.as_ref().map(|it| (it.kind, it.amount)) {
        None | Some((NoticeKind::Reserved, _)) => ("Open", Amount::ZERO),
        Some((NoticeKind::Accepted, paid)) => ("Accepted", paid),
        Some((NoticeKind::Rejected, _)) => ("Rejected", Amount::ZERO),
        Some((NoticeKind::Expired, _)) => ("Expired", Amount::ZERO),
    };
    let name = made.reservation.name();
    let exponent = session.network().exponent();
    let [part, all] = [paid, made.amount].map(|it| exponent.show(it));
    let headline = format!("{}  {name} has paid {part} of {all}.", keyword(Verdict::Success, word));
    let json =
        json!({ "name": name, "status": word.to_lowercase(), "amount": made.amount, "paid": paid });
    Ok(with_notices(
        Answer::new(Verdict::Success, headline, json),
        &with_cursors(session, cooperative, [made].into_iter().chain(end)),
        exponent,
    ))
}

async fn list(session: &Session, cooperative: u32, after: u64) -> Result<Answer> {
    let question = async |client: Client, reader: Reservations| {
        let cursors = client.statements(Series::notices(CooperativeId(cooperative)), ())?;
        let latest = cursors.cursor(reader.latest().await?).await?;
        Ok((latest, reader.notices(cursors.number(after).await?, PAGE_NOTICES).await?))
    };
    let (latest, notices) = match read(session, cooperative, question).await? {
        Ok(answer) => answer,
        Err(error @ Error::TooOld { .. }) => return Ok(Answer::error(Verdict::Negative, error)),
        Err(error) => return session.unanswered(error),
    };
    let notices = with_cursors(session, cooperative, notices);
    let next = notices.last().map_or(after, |it| it.number);
    let headline =
        format!("The latest notice of cooperative {cooperative} has the number {latest}.");
    let answer = Answer::new(Verdict::Success, headline, json!({ "next": next, "latest": latest }));
    let again = session.command(&format!("reservation notices {cooperative} --after {next}"));
    let more = if next < latest { format!("For the next:\n  {again}") } else { String::new() };
    Ok(with_notices(answer, &notices, session.network().exponent()).paragraph(more))
}

/// The notices as they are shown, each with its cursor for a number.
fn with_cursors(
    session: &Session,
    cooperative: u32,
    notices: impl IntoIterator<Item = Notice>,
) -> Vec<Notice> {
    let cursor = |it: &Notice| {
        cursor_of(session.network(), CooperativeId(cooperative), it.number, it.height)
    };
    notices.into_iter().map(|it| Notice { number: cursor(&it), ..it }).collect()
}

fn with_notices(answer: Answer, notices: &[Notice], exponent: Exponent) -> Answer {
    let shown = Vec::from_iter(notices.iter().map(|it| {
        json!({
            "number": it.number,
            "kind": it.kind,
            "role": if it.side == Side::Debit { "payer" } else { "payee" },
            "name": it.reservation.name(),
            "payer": it.payer,
            "payee": it.payee,
            "amount": it.amount,
            "reference": it.memo.reference,
            "end_to_end": it.memo.end_to_end,
            "expires_in_s": it.seconds(),
            "transfer": it.transfer(),
            "height": it.height,
            "time_ms": it.time_ms,
        })
    }));
    let row = |(it, json): (&Notice, &Value)| {
        let kind = json["kind"].as_str().unwrap_or_default();
        let cells: [&dyn ToString; 7] = [
            &it.number,
            &date(it.time_ms),
            &kind,
            &it.payer,
            &it.payee,
            &exponent.show(it.amount),
            &it.reservation.name(),
        ];
        cells.map(ToString::to_string)
    };
    let heading =
        ["number", "date", "notice", "payer", "payee", "amount", "reservation"].map(str::to_owned);
    let rows = Vec::from_iter([heading].into_iter().chain(notices.iter().zip(&shown).map(row)));
    answer
        .paragraph(if notices.is_empty() { String::new() } else { table("rllllrl", &rows) })
        .field("notices", shown)
}
