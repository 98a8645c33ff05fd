//! The module for a browser's worker. `src/browser/engine.ts` in the package gives it files and sockets, and its turns.

use std::{cell::OnceCell, fmt, io, sync::Arc};

use instep_device::{Device, Heard, Result, Sockets};
use instep_disk::{File, Volume};
use wasm_bindgen::prelude::*;

use crate::{Opening, Session};

#[wasm_bindgen]
extern "C" {
    /// What the worker does for the module.
    pub type Host;

    #[wasm_bindgen(method)]
    fn reply(host: &Host, id: &str, json: String, bytes: Option<Vec<u8>>);
    #[wasm_bindgen(method)]
    fn warn(host: &Host, text: &str);

    #[wasm_bindgen(method)]
    fn quota(host: &Host) -> f64;
    // These give -1 if the quota is used up, and -2 for any other failure.
    #[wasm_bindgen(method)]
    fn read(host: &Host, file: u8, offset: f64, buffer: &mut [u8]) -> f64;
    #[wasm_bindgen(method)]
    fn write(host: &Host, file: u8, offset: f64, bytes: &[u8]) -> f64;
    #[wasm_bindgen(method)]
    fn size(host: &Host, file: u8) -> f64;
    #[wasm_bindgen(method)]
    fn truncate(host: &Host, file: u8, len: f64) -> f64;
    #[wasm_bindgen(method)]
    fn flush(host: &Host, file: u8) -> f64;

    #[wasm_bindgen(method)]
    fn dial(host: &Host, socket: f64, address: &str);
    #[wasm_bindgen(method)]
    fn send(host: &Host, socket: f64, bytes: &[u8]);
    #[wasm_bindgen(method)]
    fn unsent(host: &Host, socket: f64) -> f64;
    #[wasm_bindgen(method)]
    fn close(host: &Host, socket: f64);
}

thread_local! {
    static HOST: OnceCell<Host> = const { OnceCell::new() };
}

fn with_host<T>(work: impl FnOnce(&Host) -> T) -> T {
    HOST.with(|host| work(host.get().expect("nothing runs before the module is made")))
}

/// A worker makes one.
#[wasm_bindgen]
pub struct Module(Session);

#[wasm_bindgen]
impl Module {
    #[wasm_bindgen(constructor)]
    pub fn new(host: Host) -> Result<Self, JsError> {
        HOST.with(|slot| slot.set(host)).map_err(|_| JsError::new("a worker opens one device"))?;
        std::panic::set_hook(Box::new(|panic| with_host(|host| host.warn(&panic.to_string()))));
        tracing::subscriber::set_global_default(Warnings)?;
        Ok(Self(Session::new(open, |id, json, bytes| with_host(|host| host.reply(id, json, bytes)))?))
    }

    /// Starts a call. Most reads end before this returns.
    pub fn call(&self, id: String, json: &str, bytes: Option<Vec<u8>>) {
        self.0.call(id, json, bytes.unwrap_or_default());
        instep_device::poll_calls();
    }

    pub fn cancel(&self, id: &str) {
        self.0.cancel(id);
    }

    /// A socket has opened, or has these `bytes`, or has closed for this `reason`.
    pub fn hear(&self, socket: f64, bytes: Option<Vec<u8>>, reason: Option<String>) {
        let heard = bytes.as_deref().map(Heard::Bytes).or(reason.as_deref().map(Heard::Closed));
        if let Some(device) = self.0.device() {
            device.hear(socket as u64, heard.unwrap_or(Heard::Opened));
        }
    }

    /// It is due after any of the others. Gives the milliseconds until it is due by itself.
    pub fn turn(&self) -> f64 {
        instep_device::turn().as_secs_f64() * 1000.0
    }
}

fn open(opening: Opening) -> Result<Device> {
    let [data, even, odd] = [0, 1, 2].map(|number| Arc::new(Handle(number)) as Arc<dyn File>);
    let cluster = opening.cluster()?;
    Device::open(Volume::open(data, [even, odd], || with_host(Host::quota) as u64)?, cluster, Box::new(WebSockets))
}

/// One of the host's three open files.
#[derive(Debug)]
struct Handle(u8);

fn checked(call: impl FnOnce(&Host) -> f64) -> io::Result<u64> {
    match with_host(call) {
        -1.0 => Err(io::ErrorKind::StorageFull.into()),
        ..0.0 => Err(io::Error::other("the browser's storage has failed")),
        count => Ok(count as u64),
    }
}

impl File for Handle {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let read = checked(|host| host.read(self.0, offset as f64, buffer))?;
        if read == buffer.len() as u64 { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let written = checked(|host| host.write(self.0, offset as f64, bytes))?;
        if written == bytes.len() as u64 { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn len(&self) -> io::Result<u64> {
        checked(|host| host.size(self.0))
    }

    fn truncate(&self, len: u64) -> io::Result<()> {
        checked(|host| host.truncate(self.0, len as f64)).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        checked(|host| host.flush(self.0)).map(drop)
    }
}

struct WebSockets;

impl Sockets for WebSockets {
    fn dial(&self, socket: u64, address: &str) {
        with_host(|host| host.dial(socket as f64, address));
    }

    fn send(&self, socket: u64, bytes: &[u8]) {
        with_host(|host| host.send(socket as f64, bytes));
    }

    fn unsent_bytes(&self, socket: u64) -> u64 {
        with_host(|host| host.unsent(socket as f64)) as u64
    }

    fn close(&self, socket: u64) {
        with_host(|host| host.close(socket as f64));
    }
}

/// Passes the library's warnings to the console.
struct Warnings;

impl tracing::Subscriber for Warnings {
    fn enabled(&self, about: &tracing::Metadata<'_>) -> bool {
        about.is_event() && *about.level() <= tracing::Level::WARN
    }

    fn event(&self, event: &tracing::Event<'_>) {
        let mut parts = Vec::new();
        event.record(&mut |_: &tracing::field::Field, value: &dyn fmt::Debug| parts.push(format!("{value:?}")));
        with_host(|host| host.warn(&parts.join(": ")));
    }

    fn new_span(&self, _: &tracing::span::Attributes<'_>) -> tracing::Id {
        tracing::Id::from_u64(1)
    }

    fn record(&self, _: &tracing::Id, _: &tracing::span::Record<'_>) {}

    fn record_follows_from(&self, _: &tracing::Id, _: &tracing::Id) {}

    fn enter(&self, _: &tracing::Id) {}

    fn exit(&self, _: &tracing::Id) {}
}
