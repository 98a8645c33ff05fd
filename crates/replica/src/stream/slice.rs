//! How much is applied before local calls get their turn.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use crate::Config;

/// The work in a slice, in units of one stub, if the driver does not say who waits.
const FIXED: usize = 96;
/// If it does: with somebody waiting, and with nobody. Every slice costs a commit.
const SHORT: usize = 32;
const LONG: usize = 1024;

#[derive(Debug)]
pub(super) struct Slice {
    pub spent: usize,
    waiting: Option<Arc<AtomicUsize>>,
}

impl Slice {
    pub fn new(config: &Config) -> Self {
        Self { spent: 0, waiting: config.waiting.clone() }
    }

    pub fn lasts(&self) -> bool {
        match &self.waiting {
            None => self.spent < FIXED,
            Some(waiting) => self.spent < if waiting.load(Ordering::Relaxed) > 0 { SHORT } else { LONG },
        }
    }
}
