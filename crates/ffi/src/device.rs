//! Making, opening and stopping a device.

use std::{
    fmt, fs,
    str::FromStr,
    sync::{Arc, OnceLock},
};

use instep_device::{NetworkSettings, Options, Pace, SecretKey};

use crate::{
    Space, TimeSpan,
    error::{InstepError, Result},
    records::{FilePath, selection, texts},
    space::Opening,
};

/// Makes a device folder with a new key, and returns the device's id.
///
/// The other two are for networks that allow only HTTPS. The device falls back to WebSockets through the URL `gateway`, and
/// names `server_name` in TLS, in which `{host}` stands for each node's own host.
///
/// With a `key` from `generate_key`, the folder has none. The app keeps it in its keystore, and gives it at each opening.
#[uniffi::export(default(gateway = None, server_name = None, key = None))]
pub fn init_device(
    folder: FilePath,
    cluster_file: FilePath,
    gateway: Option<String>,
    server_name: Option<String>,
    key: Option<String>,
) -> Result<String> {
    let network = NetworkSettings { gateway: parsed(gateway)?, server_name: parsed(server_name)? };
    let id = match secret(key)? {
        Some(key) => instep_device::Device::init_for_key(folder, cluster_file, &network, &key),
        None => instep_device::Device::init_for_network(folder, cluster_file, &network),
    };
    Ok(id?.to_string())
}

/// A new secret key for a device, as text.
#[uniffi::export]
pub fn generate_key() -> String {
    instep_device::generate_key().reveal()
}

/// Its error does not quote the text.
fn secret(text: Option<String>) -> Result<Option<SecretKey>> {
    text.map(|text| text.trim().parse().map_err(|_| InstepError::Invalid("that is not a device's key".into())))
        .transpose()
}

fn parsed<T: FromStr<Err: fmt::Display>>(text: Option<String>) -> Result<Option<T>> {
    text.map(|text| text.parse().map_err(|error: T::Err| InstepError::Invalid(error.to_string()))).transpose()
}

/// Checks a stopped device's folder, and returns what is wrong with it: nothing, if it is sound. It writes only with
/// `repair`, which drops what cannot be trusted so that the next sync fetches it again.
#[uniffi::export(default(repair = false))]
pub fn verify_device(folder: FilePath, repair: bool) -> Result<Vec<String>> {
    Ok(if repair { instep_device::repair(folder) } else { instep_device::verify(folder) }?.problems)
}

/// Call it in the child after a fork, so that the child does not keep its parent's folders locked once the parent has
/// died. The Python package does so by itself.
#[uniffi::export]
pub fn close_inherited_locks() {
    instep_device::close_inherited_locks();
}

/// How freely a device uses its link, in all its spaces.
#[uniffi::remote(Enum)]
pub enum Pace {
    /// Everything travels at once.
    Live,
    /// The heads of skipped types come every 30 s. Large payloads wait for a `sync`, or for a `fetch` of their object.
    Thrifty,
    /// The device makes no connection.
    Paused,
}

/// An open device folder, which syncs in the background. Calls block, and may come from any thread.
#[derive(uniffi::Object)]
#[uniffi::export(Debug)]
pub struct Device(pub(crate) instep_device::Device, Arc<Opening>);

impl fmt::Debug for Device {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "<Device {} in {}>", self.0.id(), self.1.folder.display())
    }
}

#[uniffi::export]
impl Device {
    /// Opens a device folder. `beat` is how often the heads of skipped types are brought up to date. `key` is for an app
    /// that keeps the device's key. If the folder still has that key, it is taken out.
    #[uniffi::constructor(default(offline = false, beat = None, key = None))]
    pub fn new(folder: FilePath, offline: bool, beat: Option<TimeSpan>, key: Option<String>) -> Result<Self> {
        let (beat, key) = (beat.map(|beat| beat.0), secret(key)?);
        let device = instep_device::Device::open_with(&folder, Options { offline, beat, key, ..Options::default() })?;
        Ok(Self(device, Arc::new(Opening { folder: fs::canonicalize(folder)?, shut_down: OnceLock::new() })))
    }

    /// The public key, which a space's admin grants access to.
    pub fn id(&self) -> String {
        self.0.id().to_string()
    }

    /// A new nonce for the user's sign-in with OpenID Connect, whose ID token then admits this device alone.
    pub fn sign_in_nonce(&self) -> String {
        self.0.sign_in_nonce()
    }

    /// The JSON to post to the enrolment service, for the ID token of that sign-in.
    pub fn enrolment_request(&self, id_token: &str) -> String {
        self.0.enrolment_request(id_token)
    }

    /// The id of the space with this name in the device's cluster.
    pub fn space_id(&self, name: &str) -> String {
        self.0.space_id(name).to_string()
    }

    /// Joins a space, or changes its selection. Null selects all types, and an empty list none. Backlogs come in its order.
    /// The types `on_demand` are selected object by object, as in `Space.select`.
    #[uniffi::method(default(on_demand = []))]
    pub fn join(&self, space_id: &str, types: Option<Vec<String>>, on_demand: Vec<String>) -> Result<Space> {
        Ok(Space(self.0.join_with_on_demand(space_id.parse()?, selection(types)?, &on_demand)?, self.1.clone()))
    }

    /// A space that the device has joined.
    pub fn space(&self, space_id: &str) -> Result<Space> {
        Ok(Space(self.0.space(space_id.parse()?)?, self.1.clone()))
    }

    /// The ids of the spaces that the device has joined.
    pub fn spaces(&self) -> Result<Vec<String>> {
        Ok(texts(&self.0.spaces()?))
    }

    /// How freely the device uses its link.
    pub fn pace(&self) -> Result<Pace> {
        Ok(self.0.pace()?)
    }

    /// Changes the pace of all spaces. Durable on return.
    pub fn set_pace(&self, pace: Pace) -> Result<()> {
        Ok(self.0.set_pace(pace)?)
    }

    /// The network is back: reconnect now.
    pub fn wake(&self) {
        self.0.wake();
    }

    /// Stops syncing, ends all waits and unlocks the folder.
    pub fn shutdown(&self) -> Result<()> {
        let closed = self.0.close();
        self.1.shut_down.get_or_init(|| ());
        Ok(closed?)
    }
}
