//! Turns at objects, for calls that read an object and then write to it. Calls with no object in common do not wait for each other.

use std::{
    collections::{BTreeMap, HashSet},
    future::poll_fn,
    sync::Mutex,
    task::{Poll, Waker},
};

use instep_model::TreeId;

use crate::locked;

/// The calls that have their turn or wait for it.
#[derive(Default)]
pub struct Turns {
    /// In order of arrival.
    line: Mutex<BTreeMap<u64, Call>>,
}

struct Call {
    objects: HashSet<TreeId>,
    /// Set while it waits.
    waker: Option<Waker>,
}

/// A place in the line, which is given up when this is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    ticket: u64,
}

impl Turns {
    /// Waits until every earlier call with one of these `objects` has ended.
    pub(crate) async fn take(&self, objects: HashSet<TreeId>) -> Turn<'_> {
        let turn = self.line_up(objects);
        poll_fn(|context| {
            let mut line = locked(&self.line);
            let own = &line[&turn.ticket].objects;
            if line.range(..turn.ticket).all(|(_, earlier)| earlier.objects.is_disjoint(own)) {
                return Poll::Ready(());
            }
            line.entry(turn.ticket).and_modify(|call| call.waker = Some(context.waker().clone()));
            Poll::Pending
        })
        .await;
        turn
    }

    fn line_up(&self, objects: HashSet<TreeId>) -> Turn<'_> {
        let mut line = locked(&self.line);
        let ticket = line.last_key_value().map_or(0, |(last, _)| last + 1);
        line.insert(ticket, Call { objects, waker: None });
        Turn { turns: self, ticket }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut line = locked(&self.turns.line);
        line.remove(&self.ticket);
        let waiting = Vec::from_iter(line.values_mut().filter_map(|call| call.waker.take()));
        drop(line);
        waiting.into_iter().for_each(Waker::wake);
    }
}
