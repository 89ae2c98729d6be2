//! Following a cooperative's entries.
//!
//! Proofs and numbers leave a liar only silence and slowness. Two rules deal with both, and neither
//! needs to tell a liar from a quiet day:
//!
//! - Whoever brings news is asked again at once, and holds that question until it has more.
//! - Every [`TURN`], news or no news, one more replica is asked, each in turn.
//!
//! So a liar delays an entry only until a correct replica has its turn, and that one then stays for
//! as long as it is first.
//!
//! When even the first is slow, the reader itself may be behind, and copies would only put it further
//! behind. So a turn is at least half as long as the last news took, which two liars cannot lengthen.
//!
//! An answer about the past may be long. Such a read waits for a place on the [line](crate::line), and its turns wait for room in a [`Window`].
//!
//! Entries that a retired key has signed need the word of three. So the first such word has enough others asked at once.
//!
//! A feed that is up to date also has a *standing question* with the client's relay, if there is one.
//! The relay then sends each block's entries unasked, along with that block's decisions. Another
//! replica that brings news is asked again only if the relay has not brought the same within [`HEAD_START`].
//!
//! Entries stay on the shard that made them. The present home's count says which a former home has, and the feed asks that one for them.

use std::{collections::BTreeMap, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tallyport_net::{Window, window::LONG_BYTES};
use tallyport_protocol::{
    CooperativeId, CreditProof, Departure, FAULTS, QUORUM, REPLICAS, ReplicaId, Series, ShardId,
    Unprovable,
    wire::{ENTRIES_WAIT, EntriesRequest},
};

use crate::{
    Client, Error, Statement,
    clock::Moment,
    core::{Answer, Reading},
    line::{IDLE_PLACE, LOOK},
};

/// How often another replica is asked.
const TURN: Duration = Duration::from_secs(1);

/// The same, at most, when answers are slow.
const LONGEST_TURN: Duration = Duration::from_secs(4);

/// The same, for the first answer and for entries of the past, which no replica has any reason to hold back.
const FIRST_TURN: Duration = Duration::from_millis(250);

/// How many answers a standing question gets after its first. They are all that a slow reader keeps in memory.
const SEQUELS: u8 = 100;

/// How far behind another replica the relay may be.
const HEAD_START: Duration = Duration::from_millis(25);

/// So many entries make a long answer.
const LONG_ENTRIES: u64 = 256;

/// How long an answer is awaited. One that is late is still worth more than asking again.
const PATIENCE: Duration = ENTRIES_WAIT.saturating_add(LONGEST_TURN.saturating_mul(2));

/// A cooperative's entries from some number on: each certified, in order, and once.
///
/// It asks for more only while [`Feed::next`] is awaited, so a slow reader costs little memory.
pub struct Feed {
    client: Client,
    series: Series,
    /// The shard that it is asking.
    shard: ShardId,
    /// The latest count that has sent it to a former home.
    count: Option<Statement>,
    cursor: u64,
    /// The last entry that is wanted.
    until: u64,
    /// The greatest count that has been proved, and the newest block that has proved one.
    latest: u64,
    height: u64,
    has_answered: bool,
    /// How often its cooperative's shard had resumed by the first answer.
    resumes: usize,
    /// The replica that brought the last statement, until it has been asked again.
    favourite: Option<ReplicaId>,
    /// When it is asked again, unless the relay catches up first.
    rematch: Moment,
    /// Who has the standing question, and that question's number.
    standing: Option<(ReplicaId, u64)>,
    /// How many standing questions there have been, and when there may be another.
    renewals: (u64, Moment),
    /// Those whose turn has yet to come in this round, the next one last.
    round: Vec<ReplicaId>,
    turn: Duration,
    next_turn: Moment,
    /// How many more may be asked before then, in place of those that are no help.
    spare_turns: usize,
    /// The length of the turns since the shard was last seen to move. It outlives a dropped future.
    fruitless: Duration,
    questions: FuturesUnordered<BoxFuture<'static, (Asked, Option<Reading>)>>,
    /// Who no longer has the entry after the cursor, and the oldest cursor that each would serve.
    gone: BTreeMap<ReplicaId, u64>,
    /// The cursor at which vouchers were last asked for.
    polled: Option<u64>,
    /// The questions that no replica has a reason to hold back.
    window: Window,
    /// Who is asked at the first turn of a feed of the past.
    first_asked: Vec<ReplicaId>,
}

/// Who was asked, for the entries after which, and when.
struct Asked {
    replica: ReplicaId,
    after: u64,
    at: Moment,
    /// Its number, if it is a standing question.
    standing: Option<u64>,
}

impl Client {
    /// Follows a cooperative's entries or [notices](Series::notices), beginning with number `after + 1`. To resume after a
    /// restart, pass the number of the last entry that was dealt with.
    pub fn feed(&self, series: impl Into<Series>, after: u64) -> Result<Feed, Error> {
        let series = series.into();
        let shard = self.readable(series.cooperative())?;
        Ok(Feed {
            client: self.clone(),
            series,
            shard,
            count: None,
            cursor: after,
            until: u64::MAX,
            latest: 0,
            height: self.height_of(series.cooperative()),
            has_answered: false,
            resumes: 0,
            favourite: None,
            rematch: Moment::ZERO,
            standing: None,
            renewals: (0, Moment::ZERO),
            round: Vec::new(),
            turn: TURN,
            next_turn: Moment::ZERO,
            spare_turns: 0,
            fruitless: Duration::ZERO,
            questions: FuturesUnordered::new(),
            gone: BTreeMap::new(),
            polled: None,
            window: self.line.window(),
            first_asked: Vec::new(),
        })
    }

    /// One page of a cooperative's entries, beginning with number `after + 1`, as of a block no
    /// older than any that this client has seen of its shard. After `u64::MAX` there are none, which
    /// is the way to learn only the latest number.
    pub fn statement<S: Into<Series>>(
        &self,
        series: S,
        after: u64,
    ) -> impl Future<Output = Result<Statement, Error>> + Send + 'static + use<S> {
        let feed = self.feed(series, after);
        async move { feed?.next().await }
    }

    /// The proof of the cooperative's entry with this number alone, which anyone can check offline, or else why it has none.
    pub async fn credit(
        &self,
        cooperative: CooperativeId,
        number: u64,
    ) -> Result<Result<CreditProof, Unprovable>, Error> {
        let Some(after) = number.checked_sub(1) else { return Ok(Err(Unprovable::NoSuchEntry)) };
        let mut feed = self.feed(cooperative, after)?;
        feed.until = number;
        let Statement { extracts, .. } = feed.next().await?;
        Ok(extracts.first().map_or(Err(Unprovable::NoSuchEntry), |extract| extract.credit(number)))
    }
}

impl Feed {
    /// The number of the last entry that has been returned, or the one that the feed began after.
    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    /// The next entries. The first call returns what there is, even if that is nothing; later calls
    /// wait until there is something. Dropping the future loses no entry.
    ///
    /// It fails with [`Error::Unavailable`] if no newer block is proved within the client's deadline,
    /// and with [`Error::TooOld`] if the next entry is no longer kept. Neither moves the cursor, and
    /// it may be called again. Once its shard has resumed, it fails with [`Error::Resumed`] for good.
    pub async fn next(&mut self) -> Result<Statement, Error> {
        let (shared, line) = (self.client.shared.clone(), self.client.line.clone());
        let (called, mut place) = (shared.clock.elapsed(), None);
        if self.is_in_bulk() {
            place =
                Some(line.place(Some((self.series.cooperative(), self.until == u64::MAX))).await);
            self.next_turn += shared.clock.elapsed() - called;
        }
        let (placed, mut arriving) = (shared.clock.elapsed(), BTreeMap::new());
        loop {
            let now = shared.clock.elapsed();
            self.follow_entries();
            for replica in std::mem::take(&mut self.first_asked) {
                (self.next_turn, self.spare_turns) = (now + FIRST_TURN, REPLICAS - 1);
                self.ask(replica, None);
            }
            line.look(&mut self.window, now);
            for replica in self.shard.replicas().filter(|&it| self.window.is_arriving(it, now)) {
                arriving.entry(replica).or_insert(now.saturating_sub(LOOK).max(placed));
            }
            let is_held = !self.window.has_room(now) && !self.questions.is_empty();
            if is_held {
                self.next_turn = self.next_turn.max(now + LOOK);
            }
            let is_idle = placed + IDLE_PLACE <= now
                && self.shard.replicas().all(|it| !self.window.is_arriving(it, now));
            place.take_if(|_| is_idle).into_iter().for_each(|it| it.leave(Duration::ZERO));
            if let Some(favourite) = self.favourite.take_if(|_| self.rematch <= now) {
                self.ask(favourite, None);
            }
            self.renew_standing_question(now);
            if self.next_turn <= now && self.fruitless >= self.client.deadline {
                self.fruitless = Duration::ZERO;
                return Err(Error::Unavailable(self.shard));
            }
            self.take_turn(now);
            let wake = self.favourite.map_or(self.next_turn, |_| self.rematch.min(self.next_turn));
            let wake = if place.is_some() { wake.min(now + LOOK) } else { wake };
            let (Asked { replica, after, at, standing }, mut reading) = tokio::select! {
                biased;
                Some(answer) = self.questions.next() => answer,
                () = shared.clock.sleep_until(wake) => continue,
            };
            let is_long = matches!(&reading, Some(Reading::Proved(Statement { entries, .. }, _) | Reading::Former(entries, _)) if entries.len() as u64 >= LONG_ENTRIES);
            self.window.answered(
                replica,
                if is_long { LONG_BYTES } else { 0 },
                shared.clock.elapsed(),
            );
            let id = self.series.cooperative();
            let resumes = self.client.network.resumes_of(id).count();
            if !self.has_answered {
                (self.resumes, self.height) = (resumes, self.height.min(self.client.height_of(id)));
            } else if self.resumes != resumes {
                return Err(Error::Resumed);
            }
            let stands = standing.is_some_and(|number| self.await_sequel(number, &mut reading));
            // The count covers only the entries of former homes.
            if let Some(count) = self.count.as_ref().filter(|it| self.stay_in(it).is_some())
                && let Some(Reading::Former(entries, extracts)) =
                    reading.take_if(|it| matches!(it, Reading::Former(..)))
            {
                reading =
                    Some(Reading::Proved(Statement { entries, extracts, ..count.clone() }, None));
            }
            match reading {
                Some(Reading::Proved(statement, _)) => {
                    let now = shared.clock.elapsed();
                    let turn = ((now - at) / 2).clamp(TURN, LONGEST_TURN);
                    if stands && statement.latest >= self.cursor {
                        self.favourite = None;
                    }
                    if let Some(statement) = self.news_in(statement) {
                        let has_rival = self.standing.is_some() && self.is_up_to_date();
                        self.rematch = if has_rival { now + HEAD_START } else { now };
                        (self.favourite, self.turn) = ((!stands).then_some(replica), turn);
                        self.window.give_up(now);
                        let since = arriving.get(&replica).copied().unwrap_or(now);
                        place.into_iter().for_each(|it| it.leave(now - since));
                        return Ok(statement);
                    }
                    self.turn = self.turn.min(turn);
                }
                Some(Reading::Gone(kept_after))
                    if (after, replica.shard) == (self.cursor, self.shard) =>
                {
                    self.note_gone(replica, kept_after)?;
                }
                Some(Reading::Vouched) if after == self.cursor => self.ask_vouchers(replica),
                Some(_) | None => {}
            }
        }
    }

    /// Makes this new feed one of the past. It ends at entry `until`, and takes an answer from a
    /// block of any age. The first turn goes to `replicas`, if there are any.
    pub(crate) fn look_back(&mut self, until: u64, replicas: Vec<ReplicaId>) {
        (self.until, self.height) = (until, 0);
        self.first_asked = replicas.into_iter().filter(|it| it.shard == self.shard).collect();
    }

    /// Whether its next answer is likely to be long.
    fn is_in_bulk(&self) -> bool {
        self.until != u64::MAX || self.latest.saturating_sub(self.cursor) >= LONG_ENTRIES
    }

    /// The replica that brought the last statement.
    pub(crate) fn favourite(&self) -> Option<ReplicaId> {
        self.favourite
    }

    /// The former stay that has the next entry, by a count.
    fn stay_in(&self, count: &Statement) -> Option<usize> {
        Some(Departure::find(&count.departures, self.series, self.cursor)?.0)
    }

    /// Turns to the shard that has the next entry, or will have it.
    fn follow_entries(&mut self) {
        let stay = self.count.as_ref().and_then(|count| self.stay_in(count));
        let stays = self.client.network.stays(self.series.cooperative());
        let shard = stays[stay.unwrap_or(stays.len() - 1)].shard;
        if std::mem::replace(&mut self.shard, shard) != shard {
            (self.standing, self.polled, self.next_turn) = (None, None, Moment::ZERO);
            self.round.clear();
            self.gone.clear();
            self.questions.clear();
            self.first_asked.clear();
            self.window = self.client.line.window();
        }
        self.favourite.take_if(|it| it.shard != shard);
    }

    /// Asks the next replica, if its time has come or nobody else is being asked.
    fn take_turn(&mut self, now: Moment) {
        if self.next_turn <= now {
            let is_former = self.count.as_ref().is_some_and(|it| self.stay_in(it).is_some());
            let is_live = self.has_answered && self.until == u64::MAX && !is_former;
            let turn = if is_live { self.turn } else { FIRST_TURN };
            (self.next_turn, self.fruitless) = (now + turn, self.fruitless + turn);
            self.spare_turns = REPLICAS - 1;
        } else if self.questions.is_empty() && self.spare_turns > 0 {
            self.spare_turns -= 1;
        } else {
            return;
        }
        if self.round.is_empty() {
            let ranked = self.client.shared.with_core(|core, now| core.ranked(now, self.shard));
            self.round.extend(ranked.into_iter().rev());
            if self.is_in_bulk() {
                let passed_over = self.client.line.passed_over().min(self.round.len());
                self.round.rotate_right(passed_over);
            }
        }
        self.round.pop().into_iter().for_each(|replica| self.ask(replica, None));
    }

    /// Asks so many that with `first` three are correct, once for each cursor.
    fn ask_vouchers(&mut self, first: ReplicaId) {
        if self.polled.replace(self.cursor) != Some(self.cursor) {
            let ranked = self.client.shared.with_core(|core, now| core.ranked(now, self.shard));
            let others = ranked.into_iter().filter(|&it| it != first).take(QUORUM - 1);
            others.for_each(|replica| self.ask(replica, None));
        }
    }

    fn is_up_to_date(&self) -> bool {
        self.has_answered && self.until == u64::MAX && self.cursor >= self.latest
    }

    /// Gives the relay a standing question if it has none, at most once a turn.
    fn renew_standing_question(&mut self, now: Moment) {
        if self.renewals.1 <= now
            && self.is_up_to_date()
            && let Some(relay) = self.client.shared.with_core(|core, _| core.relay(self.shard))
            && self.standing.is_none_or(|(replica, _)| replica != relay)
        {
            self.renewals = (self.renewals.0 + 1, now + TURN);
            self.standing = Some((relay, self.renewals.0));
            self.ask(relay, Some(self.renewals.0));
        }
    }

    /// Awaits the next answer to the standing question with this number. Returns whether there is one to await.
    fn await_sequel(&mut self, number: u64, reading: &mut Option<Reading>) -> bool {
        let Some((replica, _)) = self.standing.take_if(|(_, its)| *its == number) else {
            return false;
        };
        let Some(Reading::Proved(statement, sequel)) = reading else { return false };
        let Some(answer) = sequel.take() else { return false };
        self.standing = Some((replica, number));
        self.expect(replica, statement.latest, Some(number), answer);
        true
    }

    fn ask(&mut self, replica: ReplicaId, standing: Option<u64>) {
        let (series, after, until) = (self.series, self.cursor, self.until);
        let sequels = if standing.is_some() { SEQUELS } else { 0 };
        let request = EntriesRequest { series, after, until, wait: self.has_answered, sequels };
        let answer =
            self.client.start(|core, now| core.entries(now, replica, request, now + PATIENCE));
        if self.is_in_bulk() || (!self.has_answered && after != u64::MAX) {
            self.window.asked(replica, self.client.shared.clock.elapsed());
        }
        self.expect(replica, after, standing, answer);
    }

    fn expect(
        &mut self,
        replica: ReplicaId,
        after: u64,
        standing: Option<u64>,
        answer: Answer<Reading>,
    ) {
        let asked = Asked { replica, after, at: self.client.shared.clock.elapsed(), standing };
        let (is_first, kept) = (!self.has_answered, self.client.once_kept(async {}));
        let reading = async move {
            let reading = answer.await.ok();
            // A later answer without entries is never passed on, so a quiet feed costs no write.
            if matches!(&reading, Some(Reading::Proved(it, _)) if is_first || !it.entries.is_empty())
            {
                kept.await;
            }
            (asked, reading)
        };
        self.questions.push(reading.boxed());
    }

    /// What the reader should be given of an answer, if anything. Every question names a cursor that
    /// the feed has reached, so an answer can overlap what is known but never leave a gap.
    fn news_in(&mut self, mut statement: Statement) -> Option<Statement> {
        if !self.has_answered && statement.height < self.height {
            return None;
        }
        statement.entries.retain(|entry| entry.number > self.cursor);
        if statement.height > self.height || !statement.entries.is_empty() {
            self.fruitless = Duration::ZERO;
        }
        self.latest = self.latest.max(statement.latest);
        self.height = self.height.max(statement.height);
        match statement.entries.last() {
            Some(last) => self.cursor = last.number,
            None if self.stay_in(&statement).is_some() => {
                self.count = Some(Statement { extracts: Vec::new(), ..statement });
                return None;
            }
            None if self.has_answered => return None,
            None => {}
        }
        self.has_answered = true;
        self.gone.clear();
        Some(Statement { latest: self.latest, height: self.height, ..statement })
    }

    /// Fails once a quorum has pruned the next entry, or more than f have and the rest bring nothing, as when too few
    /// are left to vouch for it. Some correct replica has pruned as far as the offer that is taken.
    fn note_gone(&mut self, replica: ReplicaId, kept_after: u64) -> Result<(), Error> {
        self.gone.insert(replica, kept_after);
        let needed = if self.fruitless < LONGEST_TURN { QUORUM } else { FAULTS + 1 };
        if self.gone.len() < needed {
            return Ok(());
        }
        let mut offers = Vec::from_iter(std::mem::take(&mut self.gone).into_values());
        offers.sort_unstable();
        Err(Error::TooOld {
            cooperative: self.series.cooperative(),
            resume_after: offers[offers.len() - 1 - FAULTS].max(self.cursor.saturating_add(1)),
        })
    }
}
