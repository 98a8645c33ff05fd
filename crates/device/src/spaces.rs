//! The calls on a whole open device.

use std::fmt;

use instep_calls::{Host, changed_in_all_spaces, check_limit, fill_changed};
use instep_model::{DeviceId, Enrolment, Selection, SpaceId};
#[cfg(not(target_family = "wasm"))]
use instep_net::fresh_random;
use instep_replica::{Pace, Replica};
#[cfg(target_family = "wasm")]
use rand::random as fresh_random;

use crate::{
    Background, ChangedPage, ChangedQuery, Device, Result, Space,
    driver::{Stop, block_on},
};

impl Device {
    /// The public key, which a space's admin grants access to.
    pub fn id(&self) -> DeviceId {
        self.id
    }

    /// A new nonce for the user's sign-in with OpenID Connect, whose ID token then admits this device alone.
    pub fn sign_in_nonce(&self) -> String {
        Enrolment::nonce(self.admin, self.id, fresh_random())
    }

    /// The JSON to post to the enrolment service, for the ID token of that sign-in.
    pub fn enrolment_request(&self, id_token: &str) -> String {
        serde_json::json!(Enrolment::sign(self.admin, &self.key, id_token)).to_string()
    }

    /// The id of the space called `name` in this device's cluster.
    pub fn space_id(&self, name: &str) -> SpaceId {
        SpaceId::named(&self.admin, name)
    }

    /// Joins a space, or changes its selection. Durable on return; works offline.
    pub fn join(&self, space: SpaceId, types: Selection) -> Result<Space> {
        let space = Space::new(self.driver.clone(), space);
        space.select(types)?;
        Ok(space)
    }

    /// [`Device::join`], with [on-demand types](Space::select_with_on_demand).
    pub fn join_with_on_demand(
        &self,
        space: SpaceId,
        types: Selection,
        on_demand: &[impl AsRef<str>],
    ) -> Result<Space> {
        let space = Space::new(self.driver.clone(), space);
        space.select_with_on_demand(types, on_demand)?;
        Ok(space)
    }

    /// A space that the device has joined.
    pub fn space(&self, space: SpaceId) -> Result<Space> {
        self.driver.read(|replica| replica.members(space).map(drop))?;
        Ok(Space::new(self.driver.clone(), space))
    }

    /// Every space that the device has joined.
    pub fn spaces(&self) -> Result<Vec<SpaceId>> {
        self.driver.read(|replica| Ok(replica.spaces()))
    }

    /// [`Space::changed`] over all spaces, those that are joined later included. The cursor's size, and the cost of a call
    /// that finds nothing, do not depend on their number.
    pub fn changed(&self, query: &ChangedQuery) -> Result<ChangedPage> {
        block_on(self.next_changed(query, None))
    }

    /// [`Device::changed`], as a future. Given a `background`, the reads are that one's work, and this only waits.
    #[doc(hidden)]
    pub async fn next_changed(&self, query: &ChangedQuery, background: Option<&Background>) -> Result<ChangedPage> {
        check_limit(query.limit)?;
        self.driver.ensure_unforked()?;
        let fill = async |page| {
            let (driver, query) = (self.driver.clone(), query.clone());
            let read = async move || fill_changed(&*driver, page, &query).await;
            match background {
                Some(background) => background.work(read).await,
                None => read().await,
            }
        };
        changed_in_all_spaces(&*self.driver, &self.driver.events, query, fill).await
    }

    /// How freely the device uses its link.
    pub fn pace(&self) -> Result<Pace> {
        self.driver.read(|replica| Ok(replica.pace()))
    }

    /// Changes that for all spaces, and stops the transfers that the new pace does not allow. Durable on return.
    pub fn set_pace(&self, pace: Pace) -> Result<()> {
        self.driver.set(None, |replica, now| replica.set_pace(pace, now))
    }

    /// The network is back: reconnect now.
    pub fn wake(&self) {
        // This fails only once the device is closed, when there is nothing to wake.
        let _ = self.driver.update_core(|core, now| {
            core.replica.wake(now);
            Ok(())
        });
    }

    /// Durably discards where each feed left off, so that the next connection compares ranges.
    pub fn forget_cursors(&self) -> Result<()> {
        self.driver.set(None, Replica::forget_cursors)
    }

    /// Finishes the writes in progress, stops, and unlocks the folder. Later calls on any clone fail.
    pub fn close(&self) -> Result<()> {
        self.driver.stop(Stop::Cleanly)
    }

    /// Stops with no goodbye, and unlocks the folder. Writes that are not durable yet fail. It makes a last fsync only
    /// if a call is waiting for one.
    pub fn abort(&self) {
        let _ = self.driver.stop(Stop::Abruptly);
    }
}

impl fmt::Debug for Device {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Device({:?})", self.id)
    }
}
