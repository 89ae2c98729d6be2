//! Which of several equal payments has which key, where their payers or end-to-end ids differ.
//!
//! Their keys only count them, so a correction that adds one can change which is the first. A key that has paid
//! therefore goes to the line that is most like what it paid, and the other keys go to the other lines in order.
//! A key's record has its holder's payers and id, and outlives the receipt. So each attempt's id is [stamped](stamp) with its
//! end-to-end id. Where neither a receipt nor a stamp shows which line a key has paid, the others are not sent.
//!
//! # Invariant
//!
//! - **Paying a line changes no key's transfer.** Its key is then that line's by the first likeness. No other paid key had
//!   wanted the line, and the rest keep their order. So all runs under one opening agree, however old their lists are,
//!   provided that each has waited for the holders that it found undecided.

use std::collections::{HashMap, HashSet, VecDeque};

use tallyport_protocol::{Once, RequestId};

use super::{
    paying::Holder,
    plan::{Line, Plan},
    stop::Stop,
};

const UNTOLD: &str = "The unknown lines include equal ones with different end-to-end ids. Some of those are \
    paid, and their receipts are not kept here to show which.\nNo run will send them. Pay those that \
    the statements do not show paid as a file of their own, under a new name.";

/// How many of an id's last bits are its stamp. That leaves 34 random bits to the attempts at one key in one millisecond.
const STAMP_MASK: u64 = (1 << 40) - 1;

fn digest(end_to_end: &str) -> u64 {
    Once::hash(&end_to_end) & STAMP_MASK
}

/// The digest of the end-to-end id that a key's holder was stamped with. Release 0.3.0 left these bits random.
fn stamp_of(id: RequestId, key: u64) -> u64 {
    (u128::from_be_bytes(id.0) as u64 ^ key) & STAMP_MASK
}

/// Makes the id of an attempt at a key show its end-to-end id.
pub fn stamp(id: &mut RequestId, key: u64, end_to_end: &str) {
    let change = stamp_of(*id, key) ^ digest(end_to_end);
    id.0 = (u128::from_be_bytes(id.0) ^ u128::from(change)).to_be_bytes();
}

/// What a line must share with a key's payment: its payers, its end-to-end id, both or nothing.
type Likeness = for<'a> fn(u64, Option<&'a str>) -> Option<(Option<u64>, Option<&'a str>)>;

/// The closest first. An id comes before the payers, since the payee knows a payment by it.
const LIKENESSES: [Likeness; 4] = [
    |tag, id| Some((Some(tag), Some(id?))),
    |_, id| Some((None, Some(id.filter(|it| !it.is_empty())?))),
    |tag, _| Some((Some(tag), None)),
    |_, _| Some((None, None)),
];

/// Gives each payment the line that is most like it, by their tags and end-to-end ids, and returns that line's place if there
/// is one left. All must be equal payments.
pub fn pair(lines: &[&Line], paid: &[(u64, Option<&str>)]) -> Vec<Option<usize>> {
    let (mut places, mut taken) = (vec![None; paid.len()], HashSet::new());
    for likeness in LIKENESSES {
        let mut alike = HashMap::<_, VecDeque<_>>::new();
        for (place, line) in lines.iter().enumerate().filter(|it| !taken.contains(&it.0)) {
            if let Some(it) = likeness(line.tag, Some(&line.transfer.end_to_end)) {
                alike.entry(it).or_default().push_back(place);
            }
        }
        for (place, &(tag, id)) in places.iter_mut().zip(paid).filter(|it| it.0.is_none()) {
            *place = likeness(tag, id).and_then(|it| alike.get_mut(&it)?.pop_front());
            taken.extend(*place);
        }
    }
    places
}

/// Each line's key, unless only a lost receipt could say whether it is paid. `paid` has the holders that have committed,
/// by their keys.
pub fn assign(plan: &Plan, paid: &HashMap<u64, Holder>) -> Vec<Option<u64>> {
    let mut keys = Vec::from_iter(plan.lines.iter().map(|it| Some(it.key)));
    for group in &plan.groups {
        let lines = Vec::from_iter(group.iter().map(|&it| &plan.lines[it]));
        let ids = lines.iter().map(|it| &*it.transfer.end_to_end);
        let ids = HashMap::<_, _>::from_iter(ids.map(|it| (digest(it), it)));
        let (mut held, mut payments, mut free) = (Vec::new(), Vec::new(), Vec::new());
        for Line { key, .. } in &lines {
            let Some(holder) = paid.get(key) else {
                free.push(*key);
                continue;
            };
            let stamped = ids.get(&stamp_of(holder.id, *key)).copied();
            held.push(*key);
            payments.push((holder.tag, holder.end_to_end().or(stamped)));
        }
        group.iter().for_each(|&it| keys[it] = None);
        let is_lost = payments.iter().any(|it| it.1.is_none());
        if is_lost && !free.is_empty() && ids.len() > 1 {
            continue;
        }
        for (place, key) in pair(&lines, &payments).into_iter().flatten().zip(held) {
            keys[group[place]] = Some(key);
        }
        let mut free = free.into_iter();
        group.iter().for_each(|&it| keys[it] = keys[it].or_else(|| free.next()));
    }
    keys
}

/// Stops a run that has ended every line which has a key, if any has none.
pub fn check_told(keys: &[Option<u64>]) -> Result<(), Stop> {
    if keys.contains(&None) { Err(Stop::Obstacle("too_old", UNTOLD.to_owned())) } else { Ok(()) }
}
