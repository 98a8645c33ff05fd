//! The addon for Node.js, which has the native device.
#![allow(missing_docs, reason = "napi's macros add public items")]

use std::sync::Arc;

use instep_device::{Device, Error, Gateway, NetworkSettings, Options, Result, TcpDialer};
use napi::{
    Status,
    bindgen_prelude::{FnArgs, Uint8Array, Uint8ArraySlice},
    threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode},
};
use napi_derive::napi;

use crate::{Opening, Session};

type Reply = FnArgs<(String, String, Option<Uint8Array>)>;
/// It does not keep the process alive.
type Sink = ThreadsafeFunction<Reply, (), Reply, Status, false, true>;

#[napi]
pub struct Addon(Session);

#[napi]
impl Addon {
    #[napi(constructor)]
    pub fn new(sink: Sink) -> napi::Result<Self> {
        let reply = move |id: &str, json, bytes: Option<Vec<u8>>| {
            sink.call((id.to_owned(), json, bytes.map(Into::into)).into(), ThreadsafeFunctionCallMode::NonBlocking);
        };
        Session::new(open, reply).map(Self).map_err(|error| napi::Error::from_reason(error.to_string()))
    }

    #[napi]
    pub fn call(&self, id: String, json: String, bytes: Option<Uint8ArraySlice<'_>>) {
        self.0.call(id, &json, bytes.map_or_else(Vec::new, |bytes| bytes.to_vec()));
    }

    #[napi]
    pub fn cancel(&self, id: String) {
        self.0.cancel(&id);
    }
}

fn open(opening: Opening) -> Result<Device> {
    let gateway = opening.gateway.as_deref().map(str::parse::<Gateway>).transpose();
    let gateway = gateway.map_err(|error| Error::Invalid(error.to_string()))?;
    let dialer = NetworkSettings { gateway, ..Default::default() }.dialer_over(Arc::new(TcpDialer));
    Device::open_or_init(&opening.name, &opening.cluster()?, Options { dialer: Some(dialer), ..Options::default() })
}
