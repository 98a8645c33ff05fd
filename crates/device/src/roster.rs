//! Keeping just the objects that a roster lists, such as a crew's work orders.
//!
//! The roster decides on all pins in its types, so nothing is stored for it.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use serde_json::Value;

use crate::{Error, Event, Query, Result, Space, State, TreeId, TypeName};

/// How long a stop can take, and the pause after a failure.
const SLICE: Duration = Duration::from_millis(500);

/// Follows a roster until it is dropped, or the space is left or closed. The pins then stay as they are.
#[derive(Debug)]
pub struct Roster {
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

struct Follower {
    space: Space,
    roster: TreeId,
    types: BTreeSet<TypeName>,
    pinned: BTreeSet<TreeId>,
    /// The roster, and the listed objects that could not be pinned yet.
    awaited: BTreeSet<TreeId>,
}

impl Space {
    /// Keeps those objects of these skipped or on-demand `types` pinned that the object `roster` lists, and unpins all others of them.
    ///
    /// The roster's value is `{"objects": {"<id>": true, …}}`, so that each move is one edit that conflicts with no other. It need
    /// not have arrived yet.
    pub fn follow_roster(&self, roster: TreeId, types: &[impl AsRef<str>]) -> Result<Roster> {
        let types = types.iter().map(|name| TypeName::new(name.as_ref())).collect::<Result<BTreeSet<_>, _>>()?;
        let pinned = self.pinned_of(&types)?;
        let follower = Follower { space: self.clone(), roster, types, pinned, awaited: BTreeSet::new() };
        let is_stopped = Arc::new(AtomicBool::new(false));
        let flag = is_stopped.clone();
        let thread = thread::Builder::new().name("instep-roster".into()).spawn(move || follower.run(&flag))?;
        Ok(Roster { is_stopped, thread: Some(thread) })
    }

    fn pinned_of(&self, types: &BTreeSet<TypeName>) -> Result<BTreeSet<TreeId>> {
        let mut pinned = BTreeSet::new();
        for (ty, state) in types.iter().flat_map(|ty| [(ty, State::Pending), (ty, State::Present)]) {
            let mut query = Query { ty: Some(ty.clone()), state: Some(state), ..Query::default() };
            loop {
                let page = self.list_with_deleted(&query)?;
                pinned.extend(page.items.iter().filter(|(entry, _)| entry.pinned).map(|(entry, _)| entry.id));
                query.after = page.next;
                if query.after.is_none() {
                    break;
                }
            }
        }
        Ok(pinned)
    }
}

impl Follower {
    fn run(mut self, is_stopped: &AtomicBool) {
        while !is_stopped.load(Ordering::Relaxed) {
            match self.follow(is_stopped) {
                Ok(()) | Err(Error::EventsMissed) => {}
                Err(Error::Closed | Error::NotJoined(_)) => return,
                Err(error) => {
                    tracing::warn!(%error, "cannot follow a roster");
                    thread::sleep(SLICE);
                }
            }
        }
    }

    /// Sets the pins, and waits until they may be due again.
    fn follow(&mut self, is_stopped: &AtomicBool) -> Result<()> {
        let mut cursor = self.space.event_cursor();
        self.set_pins()?;
        while !is_stopped.load(Ordering::Relaxed) {
            for (at, event) in self.space.events(cursor, SLICE)? {
                cursor = at;
                match event {
                    Event::Changed { objects, .. } if objects.iter().any(|it| self.awaited.contains(it)) => {
                        return Ok(());
                    }
                    Event::InStep { in_step: true } if self.awaited.len() > 1 => return Ok(()),
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn set_pins(&mut self) -> Result<()> {
        self.awaited = [self.roster].into();
        let Some(listed) = self.listed()? else { return Ok(()) };
        for object in &(&self.pinned - &listed) - &self.awaited {
            unless_absent(self.space.unpin(object))?;
            self.pinned.remove(&object);
        }
        for object in listed {
            match unless_absent(self.space.entry(object))? {
                Some(entry) if !self.types.contains(&entry.ty) => {}
                Some(entry) if entry.pinned || self.pin(object, &entry.ty)? => _ = self.pinned.insert(object),
                _ => _ = self.awaited.insert(object),
            }
        }
        Ok(())
    }

    /// Says whether it could.
    fn pin(&self, object: TreeId, ty: &TypeName) -> Result<bool> {
        Ok(!self.space.status()?.forbidden.contains(ty) && unless_absent(self.space.pin(object))?.is_some())
    }

    /// `None` while the roster is not on the device.
    fn listed(&self) -> Result<Option<BTreeSet<TreeId>>> {
        let Some(entry) = unless_absent(self.space.entry(self.roster))? else { return Ok(None) };
        if entry.state == State::Skipped {
            self.pin(self.roster, &entry.ty)?;
        }
        let roster = unless_absent(self.space.get(self.roster))?.filter(|it| !it.entry.held_heads.is_empty());
        Ok(roster.map(|roster| {
            let value: Value = roster.value.to_string().parse().unwrap_or_default();
            let objects = value["objects"].as_object().filter(|_| !roster.deleted).into_iter().flatten();
            objects.filter(|(_, is_listed)| **is_listed != false).filter_map(|(id, _)| id.parse().ok()).collect()
        }))
    }
}

fn unless_absent<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::NotFound(_) | Error::NotHeld(_) | Error::NotPermitted(_) | Error::Erased(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Drop for Roster {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
