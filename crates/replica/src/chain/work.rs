//! What inputs cost a replica, in legs executed. It is their weight, but that a cancellation's legs are only read.

use tallyport_protocol::{Frame, Inputs};

/// A cancellation costs an eighth of a leg for each of its legs, and half a leg for its decision.
/// `journal/decisions/a-lapse-ends-in-an-abort.md` has the measurement.
const PARTS: u32 = 8;
const DECISION_PARTS: u32 = 4;

pub(crate) fn cancels(frame: &Frame) -> bool {
    frame.requests().all(|signed| signed.request.is_cancellation())
}

/// How much of a frame's weight is one leg of work.
pub(crate) fn weight_per_leg(frame: &Frame) -> u32 {
    if !cancels(frame) {
        return 1;
    }
    // An unchecked frame may be empty, or of any weight.
    let weight = frame.weight().clamp(1, Frame::MAX_WEIGHT);
    (PARTS * weight)
        .div_ceil(weight + DECISION_PARTS * frame.items.len().min(Frame::MAX_ITEMS) as u32)
}

pub(crate) fn work_of(inputs: &Inputs) -> u32 {
    let frames = inputs.frames.iter().map(|it| it.weight().div_ceil(weight_per_leg(it)));
    frames.fold(inputs.delivery_weight(), u32::saturating_add)
}
