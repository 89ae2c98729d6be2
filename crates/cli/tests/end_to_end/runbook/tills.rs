//! A light load through each gateway, with a record of what every payment was told.

use std::{
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::Duration,
};

use serde_json::json;
use tallyport_client::unix_ms;

use super::step::{Cooperative, Shard};
use crate::{
    gateway::caller::{Caller, payment},
    harness::eventually,
};

const REST: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Trade {
    #[default]
    All,
    WithinShards,
    None,
    /// For good.
    Closed,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Told {
    /// Its call is under way.
    Nothing,
    /// No outcome, in these words.
    Unknown(String),
    /// In this block of its home.
    Committed(u64),
    Aborted,
    /// It was committed in a block that a resume has undone.
    Undone,
}

#[derive(Clone, Debug)]
pub struct Payment {
    /// Also its reference.
    pub key: String,
    pub payer: Cooperative,
    pub payee: Cooperative,
    pub told: Told,
    /// Whether it was sent while a shard was about to lose its disks.
    is_at_risk: bool,
}

impl Payment {
    fn send(&self, caller: &Caller) -> Told {
        let mut body = payment(&format!("{}:1", self.payer), &format!("{}:2", self.payee), 1);
        body["reference"] = json!(self.key);
        match caller.post_verbatim("/v1/transfers", &self.key, &body) {
            Some(reply) if reply.status == 200 => {
                let height = reply.is(200)["heights"][self.payer.to_string()].as_u64();
                Told::Committed(height.unwrap_or_else(|| panic!("{}", reply.text())))
            }
            Some(reply) if reply.status == 402 => Told::Aborted,
            reply => Told::Unknown(reply.map(|it| it.text()).unwrap_or_default()),
        }
    }
}

#[derive(Default)]
struct Book {
    trade: Trade,
    payments: Vec<Payment>,
}

#[derive(Default)]
pub struct Tills {
    book: Arc<Mutex<Book>>,
    callers: Vec<Caller>,
    threads: Vec<JoinHandle<()>>,
}

impl Tills {
    /// Opens that of the next cooperative, which pays each of so many in turn.
    pub fn open(&mut self, caller: Caller, cooperatives: usize) {
        let (payer, book) = (self.callers.len(), self.book.clone());
        self.callers.push(caller.clone());
        self.threads.push(thread::spawn(move || {
            for payee in (0..cooperatives).cycle() {
                thread::sleep(REST);
                let mut open = book.lock().unwrap();
                let is_at_risk = match open.trade {
                    Trade::All => false,
                    Trade::WithinShards if payee == payer => true,
                    Trade::WithinShards | Trade::None => continue,
                    Trade::Closed => return,
                };
                let number = open.payments.len();
                let key = format!("{}/till-{number}", unix_ms());
                let payment = Payment { key, payer, payee, told: Told::Nothing, is_at_risk };
                open.payments.push(payment.clone());
                drop(open);
                let told = payment.send(&caller);
                book.lock().unwrap().payments[number].told = told;
            }
        }));
    }

    fn payments(&self) -> Vec<Payment> {
        self.book.lock().unwrap().payments.clone()
    }

    /// If that is less than all, it also waits for the calls that are under way.
    pub fn limit_to(&self, trade: Trade) {
        self.book.lock().unwrap().trade = trade;
        let sent = self.payments().len();
        eventually("the gateways have answered", || {
            trade == Trade::All || self.payments()[..sent].iter().all(|it| it.told != Told::Nothing)
        });
    }

    /// Notes that a shard will go on from this block.
    pub fn undo_after(&self, shard: Shard, last: u64) {
        let mut undone = Vec::new();
        for it in &mut self.book.lock().unwrap().payments {
            if it.payer == shard && matches!(it.told, Told::Committed(height) if height > last) {
                undone.push(it.clone());
                it.told = Told::Undone;
            }
        }
        assert!(undone.iter().all(|it| it.is_at_risk), "block {last} is before {undone:?}");
    }

    /// Waits until every gateway has confirmed a new payment to every cooperative that has one.
    pub fn wait_for_commits(&self) {
        let (sent, all) = (self.payments().len(), 0..self.callers.len());
        for pair in itertools::iproduct!(all.clone(), all) {
            eventually(&format!("a gateway's payment commits, from and to {pair:?}"), || {
                let mut new = self.payments().into_iter().skip(sent);
                new.any(|it| (it.payer, it.payee) == pair && matches!(it.told, Told::Committed(_)))
            });
        }
    }

    /// Repeats each payment that had no outcome until it has one, and returns them all.
    pub fn close(&mut self) -> Vec<Payment> {
        self.limit_to(Trade::Closed);
        self.threads.drain(..).for_each(|it| it.join().unwrap());
        let mut payments = self.payments();
        for it in &mut payments {
            eventually(&format!("this has an outcome: {it:?}"), || {
                if matches!(it.told, Told::Unknown(_)) {
                    it.told = it.send(&self.callers[it.payer]);
                }
                !matches!(it.told, Told::Unknown(_))
            });
        }
        payments
    }
}

impl Drop for Tills {
    fn drop(&mut self) {
        self.book.lock().unwrap().trade = Trade::Closed;
        if thread::panicking() {
            self.payments().iter().rev().take(6).for_each(|it| println!("{it:?}"));
        }
    }
}
