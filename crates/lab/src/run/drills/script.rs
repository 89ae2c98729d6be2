//! The operations that a drill has sent, and their records. They have numbers of their own until they
//! join the run's evidence.

use std::cell::RefCell;

use crate::{
    history::Record,
    run::cues::Cue,
    trace::{Action, Op, Operation},
};

#[derive(Default)]
pub struct Script {
    operations: RefCell<Vec<Operation>>,
    history: RefCell<Vec<Record>>,
}

impl Script {
    /// Adds a read, or a transfer that can be repeated.
    pub fn add(&self, at_us: u64, action: Action) -> Cue {
        let op = self.push(at_us, action.clone());
        Cue { op, at_us, action, repeats: Some(op) }
    }

    /// Adds a repeat of a transfer, with the same key.
    pub fn repeat(&self, at_us: u64, of: Op) -> Cue {
        let action = self.operations.borrow()[of as usize].action.clone();
        Cue { op: self.push(at_us, Action::Retry { of }), at_us, action, repeats: Some(of) }
    }

    pub fn keep(&self, record: Record) {
        self.history.borrow_mut().push(record);
    }

    /// The transfers that were first due before this time.
    pub fn transfers_before(&self, until_us: u64) -> Vec<Op> {
        let is_wanted =
            |it: &Operation| matches!(it.action, Action::Transfer(_)) && it.at_us < until_us;
        let operations = self.operations.borrow();
        (0..).zip(&*operations).filter(|(_, it)| is_wanted(it)).map(|(op, _)| op).collect()
    }

    pub fn history(&self) -> Vec<Record> {
        self.history.borrow().clone()
    }

    /// Every operation with its record. Each must have one by now.
    pub fn finish(self) -> Vec<(Operation, Record)> {
        let (operations, mut history) = (self.operations.into_inner(), self.history.into_inner());
        assert_eq!(operations.len(), history.len(), "every operation has one record");
        history.sort_unstable_by_key(|record| record.op);
        operations.into_iter().zip(history).collect()
    }

    fn push(&self, at_us: u64, action: Action) -> Op {
        let mut operations = self.operations.borrow_mut();
        operations.push(Operation { at_us, action });
        (operations.len() - 1) as Op
    }
}
