//! One device, and the calls on it that have yet to end.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, OnceLock},
};

use instep_calls::locked;
use instep_device::{Background, Device, Error, Result, SpaceId, Upload};

use crate::{
    call::{Opening, Request},
    reply::{Answer, Caller, Sink, answer},
};

/// Starts and cancels calls. Neither blocks, and the replies may come on any thread.
pub struct Session(Arc<Shared>);

pub(crate) struct Shared {
    pub background: Background,
    open: fn(Opening) -> Result<Device>,
    device: OnceLock<Device>,
    sink: Sink,
    calls: Mutex<HashMap<String, Held>>,
}

/// Dropping it cancels its call.
enum Held {
    Running(#[expect(dead_code, reason = "held to be dropped")] Box<dyn Send>),
    /// `None` at first, and while it is in use.
    Upload(Option<Upload>),
}

impl Session {
    /// `reply` takes a call's id, some JSON, and the bytes that go with that.
    pub fn new(
        open: fn(Opening) -> Result<Device>,
        reply: impl Fn(&str, String, Option<Vec<u8>>) + Send + Sync + 'static,
    ) -> Result<Self> {
        let (background, (device, calls)) = (Background::new()?, Default::default());
        Ok(Self(Arc::new(Shared { background, open, device, sink: Arc::new(reply), calls })))
    }

    /// The device, once a call has opened it.
    pub fn device(&self) -> Option<&Device> {
        self.0.device.get()
    }

    /// Starts a call. No other may have had its `id`.
    pub fn call(&self, id: String, json: &str, bytes: Vec<u8>) {
        let (shared, caller) = (self.0.clone(), || Caller::new(id.clone(), self.0.sink.clone()));
        let request = match serde_json::from_str(json) {
            Ok(Request::Upload {}) => return drop(locked(&shared.calls).insert(id, Held::Upload(None))),
            Ok(request) => request,
            Err(error) => {
                let cause = error.to_string();
                let cause = cause.rsplit_once(" at line ").map_or(&*cause, |(cause, _place)| cause);
                return caller().end(Err(Error::Invalid(format!("an argument is wrong: {cause}"))));
            }
        };
        let (is_wait, own_id, mut caller) = (request.is_wait(), id.clone(), caller());
        let run = async move || {
            let outcome = shared.perform(request, bytes, &caller).await;
            let _ended = locked(&shared.calls).remove(&own_id);
            caller.end(outcome);
            Ok(())
        };
        // The call may end at once, and must find itself listed then.
        let (mut calls, background) = (locked(&self.0.calls), &self.0.background);
        let running: Box<dyn Send> =
            if is_wait { Box::new(background.wait(run)) } else { Box::new(background.work(run)) };
        calls.insert(id, Held::Running(running));
    }

    /// Ends a call at its next wait.
    pub fn cancel(&self, id: &str) {
        let _cancelled = locked(&self.0.calls).remove(id);
    }
}

/// Each open call keeps the device open, and its folder locked. A worker thread of Node.js can end with some.
impl Drop for Session {
    fn drop(&mut self) {
        let _cancelled = std::mem::take(&mut *locked(&self.0.calls));
    }
}

impl Shared {
    async fn perform(&self, request: Request, bytes: Vec<u8>, caller: &Caller) -> Result<Answer> {
        let device = || self.device.get().ok_or(Error::Closed);
        match request {
            // Each tab of a browser asks.
            Request::Open(opening) => match self.device.get() {
                Some(device) if device.space_id("") == SpaceId::named(&opening.cluster()?.admin, "") => {
                    answer(device.id())
                }
                Some(_) => Err(Error::Invalid("the device with this name belongs to another cluster".into())),
                None => {
                    let opened = (self.open)(opening)?;
                    answer(self.device.get_or_init(|| opened).id())
                }
            },
            Request::Upload {} => answer(()),
            Request::Device(call) => call.perform(device()?),
            Request::Space(space, call) => call.perform(&device()?.space(space)?, bytes, self, caller).await,
        }
    }

    pub fn take_upload(&self, id: &str) -> Result<Option<Upload>> {
        match locked(&self.calls).get_mut(id) {
            Some(Held::Upload(upload)) => Ok(upload.take()),
            _ => Err(Error::Closed),
        }
    }

    /// Drops it if it has been cancelled meanwhile.
    pub fn give_back(&self, id: &str, upload: Upload) {
        if let Some(Held::Upload(slot)) = locked(&self.calls).get_mut(id) {
            *slot = Some(upload);
        }
    }
}
