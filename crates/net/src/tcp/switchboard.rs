//! All of an endpoint's open connections and their queues, behind one lock and one epoll.
//!
//! No task, channel or timer stands between a socket and the reader of the events. A send only queues its frame. One
//! *driver* does the system calls, in turns: it [flushes](Switchboard::flush) each link that has frames, with one write,
//! waits, and then [reads](Switchboard::read) each link that has bytes, into one buffer. It is a
//! [task](super::driver) or a [reactor](super::reactor).
//!
//! Opening a connection is left to a task, which then [lends](super::jack::Jack::carry) it to the switchboard until it closes.

use std::{
    cell::RefCell,
    io,
    mem::{self, MaybeUninit},
    net::TcpStream,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{Arc, OnceLock},
    task::Waker,
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{
    PollFlags, Timespec,
    epoll::{self, CreateFlags, EventData, EventFlags},
};
use tallyport_protocol::ShardId;
use tokio::{net::unix::pipe, time::Instant};

use super::{
    inbox::{Inbox, ShareId},
    limits::Limits,
    outbox::Outbox,
    records::BURST_BYTES,
    wire::Wire,
};
use crate::{ClientId, Event, Peer, Setbacks};

/// Beyond this much of a frame, or an eighth of the longest, other links have a turn between reads.
/// Senders that never pause would otherwise each have the thread for a whole frame.
const UNBROKEN_BYTES: usize = 1 << 20;

/// How many sockets one call of the kernel reports.
pub const REPORTS: usize = 256;

/// Each change is reported once, so a link that is not read wakes nobody.
const ARRIVALS: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);
const ENDINGS: EventFlags = EventFlags::RDHUP.union(EventFlags::HUP).union(EventFlags::ERR);

/// Set in the token of a client's socket.
const CLIENT: u64 = 1 << 62;

/// The token of the one file that is no link's.
pub const BELL: u64 = u64::MAX;

thread_local! {
    /// All connections are read into one buffer and written from another, so that a quiet one holds none.
    static READING: RefCell<Vec<u8>> = RefCell::new(vec![0; BURST_BYTES]);
    static WRITING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub struct Switchboard {
    /// Unless a reactor has brought one, it is made for the first connection, whose opening may fail anyway.
    pub epoll: OnceLock<Epoll>,
    pub setbacks: Setbacks,
    board: Mutex<Board>,
}

pub enum Epoll {
    /// A reactor waits on it.
    Own(OwnedFd),
    /// A task does, through its runtime. That only asks whether it is readable, as it would of a pipe.
    Nested(pipe::Receiver),
}

/// What the kernel says of a link's socket, or without a peer of the [`BELL`].
#[derive(Clone, Copy)]
pub struct Report(pub Option<Peer>, EventFlags);

/// What the lock guards.
pub struct Board {
    pub links: HashMap<Peer, Link>,
    pub inbox: Inbox,
    /// The links that have something to write, and may have room for it.
    unflushed: Vec<Peer>,
    /// Those whose frames end a sleep that [coalesces](crate::Links::coalesce_wakeups) wake-ups, and its end.
    pub urgent: Vec<Peer>,
    pub quiet_until: Option<Instant>,
    /// Present while the driver waits.
    pub driver: Option<Waker>,
    /// Whether no more events will come.
    pub has_ended: bool,
    setbacks: Setbacks,
}

/// The link to one peer, open or not.
pub struct Link {
    limits: Limits,
    share: ShareId,
    pub outbox: Outbox,
    wire: Option<Wire>,
    /// Whether it has a turn to be read, now or when its share allows. Likewise to be flushed.
    is_due: bool,
    is_unflushed: bool,
    /// Whether the kernel has said that the connection is over, which no later report will repeat.
    is_ending: bool,
    /// Whether the kernel reports room in the socket too.
    hears_of_room: bool,
    /// What its task has yet to learn, and that task.
    pub is_wanted: bool,
    pub is_hung_up: bool,
    pub task: Option<Waker>,
}

impl AsFd for Epoll {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Self::Own(file) => file.as_fd(),
            Self::Nested(file) => file.as_fd(),
        }
    }
}

impl Link {
    pub fn is_open(&self) -> bool {
        self.wire.is_some()
    }

    /// See [`Links::arriving`](crate::Links::arriving).
    pub fn arriving(&self) -> usize {
        self.wire.as_ref().map_or(0, Wire::arriving)
    }

    pub fn wake_task(&mut self) {
        self.task.take().into_iter().for_each(Waker::wake);
    }
}

impl Switchboard {
    pub fn new() -> Arc<Self> {
        let setbacks = Setbacks::default();
        let (links, unflushed, urgent, quiet_until, driver) = Default::default();
        let board = Mutex::new(Board {
            links,
            inbox: Inbox::new(setbacks.clone()),
            unflushed,
            urgent,
            quiet_until,
            driver,
            has_ended: false,
            setbacks: setbacks.clone(),
        });
        Arc::new(Self { epoll: OnceLock::new(), setbacks, board })
    }

    pub fn lock(&self) -> MutexGuard<'_, Board> {
        self.board.lock()
    }

    /// Opens a link, unless it has been hung up on meanwhile.
    pub fn connect(&self, peer: Peer, wire: Wire) -> io::Result<()> {
        if self.epoll.get().is_none() {
            let file = epoll::create(CreateFlags::CLOEXEC)?;
            _ = self.epoll.set(Epoll::Nested(pipe::Receiver::from_owned_fd_unchecked(file)?));
        }
        let board = &mut *self.lock();
        let link = board.links.get_mut(&peer).filter(|it| !it.is_hung_up);
        let link = link.ok_or(io::ErrorKind::ConnectionAborted)?;
        epoll::add(self.file(), &wire.socket, token(peer), ARRIVALS)?;
        (link.wire, link.is_wanted) = (Some(wire), false);
        board.mark_unflushed(peer);
        board.wake_driver();
        Ok(())
    }

    /// Closes a link's connection, if it has one. Its queue is kept for the next.
    pub fn disconnect(&self, board: &mut Board, peer: Peer) {
        let Some(link) = board.links.get_mut(&peer) else { return };
        let Some(wire) = link.wire.take() else { return };
        // A child process may have the file for a moment, and so keep it in the epoll.
        _ = epoll::delete(self.file(), &wire.socket);
        (link.is_ending, link.hears_of_room) = (false, false);
        link.is_wanted = link.outbox.end_write();
        link.wake_task();
        if mem::take(&mut link.is_due) {
            board.inbox.forget(peer, link.share);
        }
        // A reactor that sleeps on this socket must let go of it.
        board.wake_driver();
    }

    /// Closes a link's connection and drops its queue.
    pub fn close(&self, board: &mut Board, peer: Peer) {
        self.disconnect(board, peer);
        board.clear(peer);
    }

    /// The same, and has its task give up whatever it is doing.
    pub fn hang_up(&self, peer: Peer) {
        let board = &mut *self.lock();
        self.close(board, peer);
        if let Some(link) = board.links.get_mut(&peer) {
            link.is_hung_up = true;
            link.wake_task();
        }
    }

    /// Writes what each link has queued, as far as its socket has room.
    pub fn flush(&self, board: &mut Board) {
        let mut unflushed = mem::take(&mut board.unflushed);
        for peer in unflushed.drain(..) {
            let Some(link) = board.links.get_mut(&peer) else { continue };
            link.is_unflushed = false;
            if let Err(error) = self.write(peer, link) {
                self.fail(board, peer, &error);
            }
        }
        board.unflushed = unflushed;
    }

    fn write(&self, peer: Peer, link: &mut Link) -> io::Result<()> {
        let Some(wire) = &mut link.wire else { return Ok(()) };
        WRITING.with_borrow_mut(|scratch| wire.write(&mut link.outbox, scratch))?;
        if wire.is_blocked() && !mem::replace(&mut link.hears_of_room, true) {
            epoll::modify(self.file(), &wire.socket, token(peer), ARRIVALS | EventFlags::OUT)?;
        }
        Ok(())
    }

    /// Asks the kernel which sockets are ready, and waits up to `patience` for one. Without that, it waits for ever.
    pub fn wait(&self, patience: Option<Duration>, reports: &mut Vec<Report>) {
        let patience = patience.and_then(|it| Timespec::try_from(it).ok());
        reports.clear();
        let mut events = [MaybeUninit::uninit(); REPORTS];
        // It fails only if it is interrupted, and the caller looks at the time anyway.
        if let Ok((events, _)) = epoll::wait(self.file(), &mut events, patience.as_ref()) {
            reports.extend(events.iter().map(|it| Report(peer_of(it.data.u64()), it.flags)));
        }
    }

    /// Takes what the kernel has reported, and gives each link that is due one turn to be read.
    pub fn read(&self, board: &mut Board, reports: &[Report]) {
        reports.iter().for_each(|&report| board.note(report));
        let now = Instant::now();
        board.inbox.end_rests(now);
        for _ in 0..board.inbox.due_count() {
            let Some(peer) = board.inbox.next_due() else { break };
            if let Err(error) = board.read_link(peer, now) {
                self.fail(board, peer, &error);
            }
        }
    }

    fn fail(&self, board: &mut Board, peer: Peer, error: &io::Error) {
        tracing::debug!(?peer, %error, "a connection has closed");
        self.close(board, peer);
    }

    fn file(&self) -> &Epoll {
        self.epoll.get().expect("it is made before any socket is added")
    }
}

impl Board {
    /// Adds a link that is not open.
    pub fn add(&mut self, peer: Peer, limits: Limits, share: ShareId) {
        let link = Link {
            limits,
            share,
            outbox: Outbox::default(),
            wire: None,
            is_due: false,
            is_unflushed: false,
            is_ending: false,
            hears_of_room: false,
            is_wanted: false,
            is_hung_up: false,
            task: None,
        };
        self.links.insert(peer, link);
    }

    /// Queues a frame, or without one only asks for the link.
    pub fn send(&mut self, peer: Peer, frame: Option<Bytes>) {
        let Some(link) = self.links.get_mut(&peer) else { return };
        if frame.is_some_and(|frame| !link.outbox.push(frame, link.limits, &self.setbacks)) {
            return;
        }
        match &link.wire {
            None if !mem::replace(&mut link.is_wanted, true) => link.wake_task(),
            Some(wire) if !wire.is_blocked() && !mem::replace(&mut link.is_unflushed, true) => {
                self.unflushed.push(peer);
                self.wake_driver();
            }
            _ => {}
        }
    }

    /// Drops a link's queue.
    pub fn clear(&mut self, peer: Peer) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.outbox.clear(&self.setbacks);
            link.is_wanted = false;
        }
    }

    /// The next event.
    pub fn pop(&mut self) -> Option<Event> {
        let event = self.inbox.pop();
        if self.inbox.due_count() > 0 {
            self.wake_driver();
        }
        event
    }

    /// Whether the driver has something to do without waiting.
    pub fn has_work(&self) -> bool {
        !self.unflushed.is_empty() || self.inbox.due_count() > 0
    }

    pub fn wake_driver(&mut self) {
        self.driver.take().into_iter().for_each(Waker::wake);
    }

    /// The urgent links' sockets, each with what it is waited on for.
    pub fn urgent_sockets(&self) -> impl Iterator<Item = (Arc<TcpStream>, PollFlags)> {
        self.urgent.iter().filter_map(|peer| {
            let link = self.links.get(peer)?;
            let (wire, mut flags) = (link.wire.as_ref()?, PollFlags::empty());
            flags.set(PollFlags::IN, !link.is_due);
            flags.set(PollFlags::OUT, wire.is_blocked());
            (!flags.is_empty()).then(|| (wire.socket.clone(), flags))
        })
    }

    fn mark_unflushed(&mut self, peer: Peer) {
        if self.links.get_mut(&peer).is_some_and(|it| !mem::replace(&mut it.is_unflushed, true)) {
            self.unflushed.push(peer);
        }
    }

    /// A report may be of a connection that has since been replaced. Its successor is then read once for nothing.
    fn note(&mut self, Report(peer, flags): Report) {
        let Some(peer) = peer else { return };
        let Some(link) = self.links.get_mut(&peer) else { return };
        let Some(wire) = &link.wire else { return };
        link.is_ending |= flags.intersects(ENDINGS);
        if flags.intersects(EventFlags::IN | ENDINGS) && !mem::replace(&mut link.is_due, true) {
            self.inbox.make_due(peer);
        }
        if wire.is_blocked() && flags.intersects(EventFlags::OUT | ENDINGS) {
            self.mark_unflushed(peer);
        }
    }

    fn read_link(&mut self, peer: Peer, now: Instant) -> io::Result<()> {
        let Self { links, inbox, .. } = self;
        let Some(link) = links.get_mut(&peer) else { return Ok(()) };
        let Some(wire) = &mut link.wire else { return Ok(()) };
        // An idle connection that ends gives up its seat at once, even while its sender must wait.
        let is_over = link.is_ending && rustix::io::ioctl_fionread(&wire.socket)? == 0;
        if !is_over && !inbox.admits(peer, link.share, now) {
            return Ok(());
        }
        let (share, max_bytes) = (link.share, link.limits.receive_bytes);
        loop {
            let (began, mut is_whole) = (Instant::now(), false);
            let arrived = READING.with_borrow_mut(|scratch| {
                wire.read(scratch, max_bytes, |frame| {
                    is_whole = true;
                    inbox.push(share, Event::Frame(peer, frame));
                })
            })?;
            inbox.rate_limit(share).pay(arrived.bytes, began);
            link.is_ending &= arrived.bytes > 0;
            if !arrived.has_more && !link.is_ending {
                link.is_due = false;
                return Ok(());
            }
            if is_whole || !(1..=UNBROKEN_BYTES.min(max_bytes / 8)).contains(&wire.partial_bytes())
            {
                inbox.make_due(peer);
                return Ok(());
            }
        }
    }
}

fn token(peer: Peer) -> EventData {
    EventData::new_u64(match peer {
        Peer::Replica(id) => u64::from(id.shard.0) << 8 | u64::from(id.index),
        Peer::Client(ClientId(number)) => CLIENT | number,
    })
}

fn peer_of(token: u64) -> Option<Peer> {
    match token {
        BELL => None,
        CLIENT.. => Some(Peer::Client(ClientId(token - CLIENT))),
        _ => Some(Peer::Replica(ShardId((token >> 8) as u16).replica(token as u8))),
    }
}
