//! The machines' lines, on a [`Ground`](super::Ground) where they have a width.
//!
//! The replicas that have one index share a machine, and each client has its own. A line carries so many bytes
//! each way in a [`STEP`], and its busy links get equal shares of them, as TCP's connections do.
//! Some liars *trickle*: each of their long frames is always arriving, and takes many seconds.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::hosts::{Host, Hosts};

const STEP: Duration = Duration::from_millis(2);

/// A link that has this much waiting drops what is sent, as a real one does.
const QUEUE_BYTES: usize = 24 << 20;

/// What a frame costs beyond its own bytes.
const HEADER_BYTES: usize = 64;

/// The shortest frame that is trickled, and how much of it goes in each round of a step.
const TRICKLED_BYTES: usize = 4 << 10;
const TRICKLE_BYTES: usize = 1;

/// A sender and a recipient.
type Link = (Host, Host);

pub struct Lines<T> {
    step_bytes: usize,
    /// The machine of each replica's host. Any later host is a machine by itself.
    machines: Vec<usize>,
    tricklers: Hosts,
    /// Only the busy links have one.
    queues: BTreeMap<Link, Queue<T>>,
    next_step: Duration,
}

struct Queue<T> {
    frames: VecDeque<(usize, T)>,
    bytes: usize,
    /// How much of the first frame has been carried.
    carried: usize,
}

impl<T> Lines<T> {
    pub fn new(mbit_s: usize, machines: Vec<usize>, tricklers: Hosts) -> Self {
        let step_bytes = mbit_s * STEP.as_micros() as usize / 8;
        Self { step_bytes, machines, tricklers, queues: BTreeMap::new(), next_step: Duration::ZERO }
    }

    pub fn push(&mut self, now: Duration, link: Link, bytes: usize, frame: T) {
        if self.queues.is_empty() {
            self.next_step = now + STEP;
        }
        let empty = || Queue { frames: VecDeque::new(), bytes: 0, carried: 0 };
        let queue = self.queues.entry(link).or_insert_with(empty);
        if queue.bytes < QUEUE_BYTES {
            queue.bytes += bytes + HEADER_BYTES;
            queue.frames.push_back((bytes + HEADER_BYTES, frame));
        }
    }

    /// Drops what waits for a link.
    pub fn clear(&mut self, link: Link) {
        self.queues.remove(&link);
    }

    /// How much a link has carried of a frame that is not whole.
    pub fn arriving(&self, link: Link) -> usize {
        self.queues.get(&link).map_or(0, |it| it.carried)
    }

    pub fn due(&self) -> Option<Duration> {
        (!self.queues.is_empty()).then_some(self.next_step)
    }

    /// Takes the step that is due, if one is. Returns the frames that are then whole.
    pub fn step(&mut self, now: Duration) -> Vec<T> {
        let mut whole = Vec::new();
        if self.due().is_none_or(|due| now < due) {
            return whole;
        }
        self.next_step = now + STEP;
        let machine = |host: Host| self.machines.get(host).copied().unwrap_or(host);
        // A line's way out, and then its way in.
        let ways = |&(from, to): &Link| [machine(from), Hosts::LIMIT + machine(to)];
        let mut spare = [self.step_bytes; 2 * Hosts::LIMIT];
        // Later rounds share out what short frames, and links that are held up elsewhere, have left.
        for _ in 0..3 {
            let mut users = [0; 2 * Hosts::LIMIT];
            self.queues.keys().flat_map(ways).for_each(|way| users[way] += 1);
            let before = spare;
            self.queues.retain(|link, queue| {
                let [out, into] = ways(link).map(|way| before[way] / users[way]);
                let share = out.min(into).min(queue.bytes - queue.carried);
                let is_trickled =
                    self.tricklers.contains(link.0) && queue.frames[0].0 >= TRICKLED_BYTES;
                let share = if is_trickled { share.min(TRICKLE_BYTES) } else { share };
                ways(link).into_iter().for_each(|way| spare[way] -= share);
                queue.carried += share;
                while let Some((bytes, frame)) =
                    queue.frames.pop_front_if(|it| it.0 <= queue.carried)
                {
                    (queue.carried, queue.bytes) = (queue.carried - bytes, queue.bytes - bytes);
                    whole.push(frame);
                }
                !queue.frames.is_empty()
            });
        }
        whole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_replicas_of_a_machine_share_its_line_and_a_short_frame_passes_on_another_link() {
        let mut lines = Lines::new(8, vec![0, 1, 2, 0], !Hosts::ALL);
        let frames = [((1, 0), 500_000), ((2, 3), 500_000), ((2, 0), 100), ((1, 0), 100)];
        for (number, (link, bytes)) in frames.into_iter().enumerate() {
            lines.push(Duration::ZERO, link, bytes, number);
        }
        let mut arrivals_ms = [0; 4];
        while let Some(now) = lines.due() {
            lines.step(now).into_iter().for_each(|it| arrivals_ms[it] = now.as_millis());
        }
        assert_eq!(arrivals_ms, [1_002, 1_002, 2, 1_002]);
    }
}
