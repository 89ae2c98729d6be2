//! Which of several equal payments has which key, where their payers or end-to-end ids differ.
//!
//! Their keys only count them, so a correction that adds one can change which is the first. A key that has paid
//! therefore goes to the line that is most like what it paid, and the other keys go to the other lines in order.
//!
//! # Invariant
//!
//! - **Paying a line changes no key's transfer.** Its key is then that line's by the first likeness. No other paid key had
//!   wanted the line, and the rest keep their order. So all runs under one opening agree, however old their lists are,
//!   provided that each has waited for the holders that it found undecided.

use std::collections::{HashMap, HashSet, VecDeque};

use super::{
    paying::Holder,
    plan::{Line, Plan},
    stop::Stop,
};

const UNTOLD: &str = "The file has equal lines with different end-to-end ids. Some are paid, and their \
    receipts are not kept here to show which.\nTake out every line that the statements show paid, \
    and give the rest a new name.";

/// What a line must share with a key's payment: its payers, its end-to-end id, both or nothing.
type Likeness = for<'a> fn(u64, Option<&'a str>) -> Option<(Option<u64>, Option<&'a str>)>;

/// The closest first. An id comes before the payers, since the payee knows a payment by it.
const LIKENESSES: [Likeness; 4] = [
    |tag, id| Some((Some(tag), Some(id?))),
    |_, id| Some((None, Some(id.filter(|it| !it.is_empty())?))),
    |tag, _| Some((Some(tag), None)),
    |_, _| Some((None, None)),
];

/// Each line's key. `paid` has the holders that have committed, by their keys.
pub fn assign(plan: &Plan, paid: &HashMap<u64, Holder>) -> Result<Vec<u64>, Stop> {
    let mut keys = Vec::from_iter(plan.lines.iter().map(|it| it.key));
    for group in &plan.groups {
        check_told(&Vec::from_iter(group.iter().map(|&it| &plan.lines[it])), paid)?;
        let (mut lines, mut left) =
            (group.clone(), Vec::from_iter(group.iter().map(|&it| keys[it])));
        for likeness in LIKENESSES {
            let (mut alike, mut taken) = (HashMap::<_, VecDeque<_>>::new(), HashSet::new());
            for &number in &lines {
                let Line { tag, transfer, .. } = &plan.lines[number];
                if let Some(it) = likeness(*tag, Some(&transfer.end_to_end)) {
                    alike.entry(it).or_default().push_back(number);
                }
            }
            left.retain(|key| {
                let wanted = paid.get(key).and_then(|it| likeness(it.tag, it.end_to_end()));
                let Some(number) = wanted.and_then(|it| alike.get_mut(&it)?.pop_front()) else {
                    return true;
                };
                keys[number] = *key;
                taken.insert(number);
                false
            });
            lines.retain(|it| !taken.contains(it));
        }
        lines.into_iter().zip(left).for_each(|(number, key)| keys[number] = key);
    }
    Ok(keys)
}

/// Stops if something is left to pay, and only a lost receipt could say what.
fn check_told(group: &[&Line], paid: &HashMap<u64, Holder>) -> Result<(), Stop> {
    let holders = Vec::from_iter(group.iter().filter_map(|it| paid.get(&it.key)));
    let payers = HashSet::<_>::from_iter(group.iter().map(|it| it.tag));
    let kinds = HashSet::<_>::from_iter(group.iter().map(|it| (it.tag, &it.transfer.end_to_end)));
    let is_lost = holders.iter().any(|it| it.receipt.is_none());
    if is_lost && holders.len() < group.len() && payers.len() < kinds.len() {
        return Err(Stop::Obstacle("too_old", UNTOLD.to_owned()));
    }
    Ok(())
}
