//! The calls that wait for an fsync, and what each is told if that fails.
//!
//! A failed fsync may have stored all, some or nothing, so no call can be said to have failed by it. The next one writes
//! everything again. If that succeeds, the calls are done. If it fails too, nobody can know what the next opening finds,
//! and the calls are told so.

use std::{collections::VecDeque, io};

use instep_replica::Commit;

use crate::{Error, Result};

/// Is told, once, whether a commit became durable.
pub(crate) type OnDurable = Box<dyn FnOnce(Result<()>) + Send>;
/// A call that is over, and what to tell it.
pub(crate) type Ended = (OnDurable, Result<()>);

/// What a call has done in its commit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    /// It has written, or changed what the device keeps. That stays after a failed fsync.
    Change,
    /// It only waits for the commits of others.
    Nothing,
}

/// Why commits have not become durable.
#[derive(Debug, Clone)]
pub(crate) enum Setback {
    Full,
    Disk(String),
    Closed,
}

impl Setback {
    fn error(&self) -> Error {
        match self {
            Self::Full => Error::StorageFull,
            Self::Disk(reason) => Error::Io(io::Error::other(reason.clone())),
            Self::Closed => Error::Closed,
        }
    }
}

struct Call {
    commit: Commit,
    effect: Effect,
    has_met_setback: bool,
    then: OnDurable,
}

impl Call {
    fn give_up(self, setback: &Setback) -> Ended {
        let error = match self.effect {
            Effect::Nothing => setback.error(),
            Effect::Change => Error::Unconfirmed(format!(
                "the disk has not confirmed this, so it may or may not have been done: {}",
                setback.error()
            )),
        };
        (self.then, Err(error))
    }
}

/// In order of commit.
#[derive(Default)]
pub(crate) struct Commits(VecDeque<Call>);

impl Commits {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, commit: Commit, effect: Effect, then: OnDurable) {
        self.0.push_back(Call { commit, effect, has_met_setback: false, then });
    }

    pub fn note_durable(&mut self, durable: Commit) -> Vec<Ended> {
        let ended = std::iter::from_fn(|| self.0.pop_front_if(|call| call.commit <= durable));
        ended.map(|call| (call.then, Ok(()))).collect()
    }

    /// Takes in that an fsync has failed.
    pub fn note_setback(&mut self, setback: &Setback) -> Vec<Ended> {
        let mut ended = Vec::new();
        for call in std::mem::take(&mut self.0) {
            if call.effect == Effect::Nothing || call.has_met_setback {
                ended.push(call.give_up(setback));
            } else {
                self.0.push_back(Call { has_met_setback: true, ..call });
            }
        }
        ended
    }

    /// Ends all calls, since no further fsync will be made.
    pub fn give_up(&mut self) -> Vec<Ended> {
        self.0.drain(..).map(|call| call.give_up(&Setback::Closed)).collect()
    }
}
