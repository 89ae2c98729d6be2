//! Signing that attempts have lapsed.
//!
//! A question waits until the final block's clock has passed its time. The replica then signs which of its ids
//! are unused in that block, and looks the others up. So a client learns a used id's decision, and that
//! a forgotten id was never decided, just as from a lookup.

use tallyport_net::ClientId;
use tallyport_protocol::{
    Frame, LapseAnswer, LapseQuestion, Places,
    wire::{Serial, ToClient},
};

use super::{Bodies, Context, Service};
use crate::admission::Account;

/// How many questions a client may have waiting, for each cooperative that it acts for.
const WAITING_QUESTIONS: usize = 64;

impl Service {
    /// Takes a question, and answers it if its time has passed. `date_ms` is the replica's date.
    pub fn ask_lapse(
        &mut self,
        cx: &mut Context<'_>,
        (client, serial): (ClientId, Serial),
        question: LapseQuestion,
        date_ms: u64,
    ) {
        let Some(session) = self.sessions.get_mut(&client) else { return };
        let (settled, me) = (cx.chain.ledger().settled(), cx.host.me.shard);
        if !session.rights.cooperatives.contains(&question.submitter) {
            cx.decline(client, serial, "not_permitted");
        } else if question.home != me
            || cx.host.network.shard_of(question.submitter) != Some(me)
            || question.ids.len() > LapseQuestion::MAX_IDS
            || question.until_ms > settled.elapsed_ms(date_ms) + Frame::MAX_LEAD_MS
        {
            cx.decline(client, serial, "malformed");
        } else if is_due(cx, &question) {
            self.answer_lapse(cx, (client, serial), &question);
        } else if session.lapses.len() < WAITING_QUESTIONS * session.rights.cooperatives.len() {
            session.lapses.insert(serial, question);
        } else if !session.lapses.contains_key(&serial) {
            cx.decline(client, serial, "too_many_questions");
        }
    }

    /// The earliest time that a question waits for the clock to pass.
    pub fn awaited_clock_ms(&self) -> Option<u64> {
        self.sessions.values().flat_map(|it| it.lapses.values()).map(|it| it.until_ms).min()
    }

    /// Answers the questions whose time has passed, but for those of a cooperative that has had its share of our time.
    pub(super) fn answer_waiting_lapses(&mut self, cx: &mut Context<'_>) {
        let waiting = self.sessions.iter().flat_map(|(&client, session)| {
            let due = session.lapses.iter().filter(|(_, question)| is_due(cx, question));
            due.map(move |(&serial, question)| (client, serial, question.submitter))
        });
        for (client, serial, submitter) in Vec::from_iter(waiting) {
            cx.metered(Account::Cooperative(submitter), |cx| {
                let question =
                    self.sessions.get_mut(&client).and_then(|it| it.lapses.remove(&serial));
                self.answer_lapse(cx, (client, serial), &question.expect("it was waiting"));
            });
        }
    }

    fn answer_lapse(
        &mut self,
        cx: &mut Context<'_>,
        (client, serial): (ClientId, Serial),
        question: &LapseQuestion,
    ) {
        let (settled, mut unused, mut others) =
            (cx.chain.ledger().settled(), Places::default(), Vec::new());
        for (place, key) in question.keys().enumerate() {
            if settled.is_unused(key) { unused.insert(place) } else { others.push(key) }
        }
        let signature = self.signer.sign_lapse(&cx.host.network, question, &unused);
        cx.post.to_client(client, &ToClient::Lapsed(serial, LapseAnswer { unused, signature }));
        self.look_up(cx, client, others, Bodies::Known);
    }
}

/// Whether no block can start an attempt that the question means.
fn is_due(cx: &Context<'_>, question: &LapseQuestion) -> bool {
    cx.is_voting && cx.chain.ledger().settled().has_passed(question.until_ms)
}
