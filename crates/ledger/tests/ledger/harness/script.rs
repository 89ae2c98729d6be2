//! Scenarios as text, one step to a line. `#` starts a comment.
//!
//! | Line | Meaning |
//! |---|---|
//! | `sign a 0:0=30 -> 1:0=10 2:0=20` | Signs a transfer, and names it `a`. |
//! | `sign b freeze 1:0` | The same for `open`, `block`, `freeze`, `unfreeze` and `close`. |
//! | `sign r reserve 60 0:0=30 -> 1:0=30` | The same for a reservation of 60 s. |
//! | `sign c accept r 0:0=20 -> 1:0=20` | The same for its acceptance, or with `reject` its rejection. |
//! | `bind a 2` | Signs `a` again, with an id that is bound to the era after two steps back. |
//! | `permit a 1 2` | Cooperative 1 uses up the id of `a`, bound to its shard's era after two steps back. |
//! | `insist a` | Signs `a` again, asking for the full vote. |
//! | `return r a 1:0=10` | Signs a return of that much of the credit that `a` gave the account, and names it `r`. |
//! | `once a rent` | Signs `a` again, with the once-key `rent` for a day. Add any of `line 3`, `also tax`, `tag 7`, `for 5000`, `after b`, `under b` and `of payrolls`. |
//! | `cancel a` | Makes `a` its own cancellation. |
//! | `submit a b` | One block at their home takes these requests. |
//! | `send a ...` | `sign`, then `submit`. |
//! | `preview a` | Each shard other than home that `a` debits takes it in a block. |
//! | `deliver 0>1 1>0` | Shard 1 takes shard 0's slice in a block, then the other way. |
//! | `settle`, `settle 0 2` | Delivers until all shards, or these, have no more to say. |
//! | `record tape 0>1`, `replay tape` | Keeps a slice; puts it in a block later. |
//! | `wait 5000` | Moves the clock, in milliseconds. No shard makes a block. |
//! | `run 60000 0` | The same, but that shard makes a block every 10 s on the way, so that its steady clock counts it all. |
//! | `rewind 5000` | Sets it back. |
//! | `jump 5000` | Sets it ahead, while no time passes. |
//! | `block 0 1` | An empty block on each. |
//! | `restart 0 1` | Restores each from its snapshot. |
//! | `expect a committed` | Or `undecided`, a reason and a leg as in `funds_held at leg 0`, `void: full`, or `void: held by b`. |
//! | `expect 0:0 has 70` | The balance, then any `held 30`, `blocked`, `frozen`, `closed` or `unknown`. |

use tallyport_protocol::{
    Account, AccountChange, AccountStatus, Action, Amount, Era, Leg, Once, OnceName, OnceTable,
    Outcome, Purpose, RequestKey, ShardId, SignedRequest, Transfer, Void,
};

use super::World;

/// Plays a script in the usual world, and checks the aftermath.
pub fn play(script: &str) {
    World::new().play(script).aftermath();
}

impl World {
    /// Plays a script.
    pub fn play(&mut self, script: &str) -> &mut Self {
        for line in script.lines().map(|line| line.split('#').next().unwrap().trim()) {
            // A failing test shows its output, and so how far the script got.
            println!("{line}");
            self.step(&Vec::from_iter(line.split_whitespace()));
        }
        self
    }

    fn step(&mut self, words: &[&str]) {
        match *words {
            [] => {}
            [verb @ ("sign" | "send"), name, ref body @ ..] => {
                let action = action_among(&body.join(" "), |name| self.named[name].request.key);
                let request = self.request(action);
                let signed = self.sign(request);
                self.named.insert(name.to_owned(), signed);
                if verb == "send" {
                    self.step(&["submit", name]);
                }
            }
            ["bind", name, steps] => {
                let era =
                    (0..steps.parse().unwrap()).fold(Era::default(), |era, _: u32| era.next());
                let mut request = self.named[name].request.clone();
                request.key.id = era.bind(request.key.id);
                self.named.insert(name.to_owned(), self.sign(request));
            }
            ["permit", name, payer, steps] => {
                let era =
                    (0..steps.parse().unwrap()).fold(Era::default(), |era, _: u32| era.next());
                let mut permit = self.request(action(&format!("{payer}:0=1 -> {payer}:1=1")));
                permit.key.id = era.bind(self.named[name].request.key.id);
                self.submit(&[self.sign(permit.cancellation())]);
            }
            ["insist", name] => {
                let mut request = self.named[name].request.clone();
                let Action::Transfer(transfer) = &mut request.action else { panic!("no transfer") };
                transfer.full_vote = true;
                self.named.insert(name.to_owned(), self.sign(request));
            }
            ["return", name, of, leg] => {
                let signed = self.returning(self.named[of].request.key, legs(leg)[0]);
                self.named.insert(name.to_owned(), signed);
            }
            ["once", name, key, ref options @ ..] => {
                let once = self.once(key, options);
                let SignedRequest { request, evidence, .. } = self.named[name].clone();
                let signed = SignedRequest { evidence, ..self.sign(request.with_once(once)) };
                self.named.insert(name.to_owned(), signed);
            }
            ["cancel", name] => {
                let cancellation = self.named[name].request.clone().cancellation();
                self.named.insert(name.to_owned(), cancellation.into());
            }
            ["submit", ref names @ ..] => {
                self.submit(&Vec::from_iter(names.iter().map(|name| self.named[*name].clone())));
            }
            ["preview", name] => {
                let signed = self.named[name].clone();
                for shard in signed.request.co_paying_shards(&self.network) {
                    self.preview(shard, vec![signed.clone()]).unwrap();
                }
            }
            ["deliver", ref routes @ ..] => {
                routes.iter().map(|text| route(text)).for_each(|(a, b)| self.deliver(a, b));
            }
            ["settle"] => self.settle(&Vec::from_iter(self.network.shards())),
            ["settle", ref some @ ..] => self.settle(&Vec::from_iter(shards(some))),
            ["record", name, text] => {
                let (source, receiver) = route(text);
                self.tapes.insert(name.to_owned(), (receiver, self.slice(source, receiver)));
            }
            ["replay", ref names @ ..] => {
                for name in names {
                    let (receiver, slice) = self.tapes[*name].clone();
                    self.block(receiver, &[], &[slice]);
                }
            }
            ["rewind", ms] => self.jump(-ms.parse::<i64>().unwrap()),
            ["jump", ms] => self.jump(ms.parse().unwrap()),
            ["wait", ms] => self.now_ms += ms.parse::<u64>().unwrap(),
            ["run", ms, shard] => self.run(ShardId(shard.parse().unwrap()), ms.parse().unwrap()),
            ["block", ref some @ ..] => shards(some).for_each(|shard| self.block(shard, &[], &[])),
            ["restart", ref some @ ..] => shards(some).for_each(|shard| self.restart(shard)),
            ["expect", account, "has", ref state @ ..] => {
                assert_eq!(account_text(self.account(account.parse().unwrap())), state.join(" "));
            }
            ["expect", name, "void:", "held", "by", holder] => {
                let void = Void::Held { holder: self.named[holder].request.key.id };
                assert_eq!(self.outcome(self.named[name].request.key), Some(Outcome::Void(void)));
            }
            ["expect", name, ref outcome @ ..] => {
                let key = self.named[name].request.key;
                assert_eq!(outcome_text(self.outcome(key)), outcome.join(" "));
            }
            _ => panic!("no such step"),
        }
    }

    fn once(&self, key: &str, options: &[&str]) -> Once {
        let mut once =
            Once::new(OnceTable::Payments, OnceName::of(&key), 0, self.now_ms + 86_400_000);
        for option in options.chunks(2) {
            match *option {
                ["line", line] => once.line = line.parse().unwrap(),
                ["also", name] => once.also = Some(OnceName::of(&name)),
                ["tag", tag] => once.tag = tag.parse().unwrap(),
                ["for", ms] => once.until_ms = self.now_ms + ms.parse::<u64>().unwrap(),
                ["after", name] => once.after = Some(self.named[name].request.key.id),
                ["under", name] => once.under = Some(self.named[name].request.key.id),
                ["of", "payrolls"] => once.table = OnceTable::Payrolls,
                _ => panic!("no such option"),
            }
        }
        once
    }
}

/// Parses an action that may make a reservation, or answer one whose key `key_of` finds by its name.
pub fn action_among(text: &str, key_of: impl Fn(&str) -> RequestKey) -> Action {
    let (purpose, legs) = match Vec::from_iter(text.splitn(3, ' '))[..] {
        ["reserve", seconds, legs] => {
            (Purpose::Reserve { seconds: seconds.parse().unwrap() }, legs)
        }
        ["accept", name, legs] => (Purpose::Accept { of: key_of(name) }, legs),
        ["reject", name, legs] => (Purpose::Reject { of: key_of(name) }, legs),
        _ => return action(text),
    };
    let Action::Transfer(transfer) = action(legs) else { panic!("no transfer") };
    Action::Transfer(Transfer { purpose, ..transfer })
}

/// Parses `0:0=30 -> 1:0=30` or `freeze 1:0`.
pub fn action(text: &str) -> Action {
    if let Some((debits, credits)) = text.split_once("->") {
        let reference = "invoice 7".to_owned();
        return Action::Transfer(Transfer {
            debits: legs(debits).into(),
            credits: legs(credits).into(),
            reference,
            ..Default::default()
        });
    }
    let (change, account) = text.split_once(' ').unwrap();
    let change = match change {
        "open" => AccountChange::Open,
        "freeze" => AccountChange::Freeze,
        "block" => AccountChange::Block,
        "unfreeze" => AccountChange::Unfreeze,
        "close" => AccountChange::Close,
        _ => panic!("no such change"),
    };
    Action::Account(account.parse().unwrap(), change)
}

fn legs(text: &str) -> Vec<Leg> {
    let leg = |text: &str| {
        let (account, amount) = text.split_once('=').unwrap();
        Leg { account: account.parse().unwrap(), amount: Amount(amount.parse().unwrap()) }
    };
    text.split_whitespace().map(leg).collect()
}

fn shard(text: &str) -> ShardId {
    ShardId(text.parse().unwrap())
}

fn shards(words: &[&str]) -> impl Iterator<Item = ShardId> {
    words.iter().map(|word| shard(word))
}

fn route(text: &str) -> (ShardId, ShardId) {
    let (source, receiver) = text.split_once('>').unwrap();
    (shard(source), shard(receiver))
}

fn outcome_text(outcome: Option<Outcome>) -> String {
    match outcome {
        None => "undecided".to_owned(),
        Some(Outcome::Committed) => "committed".to_owned(),
        Some(Outcome::Aborted { reason, leg }) => format!("{reason} at leg {leg}"),
        Some(Outcome::Void(void)) => format!("void: {void}"),
    }
}

fn account_text(Account { balance, held, status, .. }: Account) -> String {
    let held = if held == Amount::ZERO { String::new() } else { format!(" held {}", held.0) };
    let status = match status {
        AccountStatus::Open => "",
        AccountStatus::Unknown => " unknown",
        AccountStatus::Frozen => " frozen",
        AccountStatus::Blocked => " blocked",
        AccountStatus::Closed => " closed",
    };
    format!("{}{held}{status}", balance.0)
}
