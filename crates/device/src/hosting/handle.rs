//! Who keeps a device open: the app does, and the device's own threads do not.

use std::{
    ops::Deref,
    sync::{Arc, Weak},
};

use crate::driver::{Driver, Stop};

/// A way to the driver. It stops when the last of the app's handles is dropped.
#[derive(Clone)]
pub(crate) struct Handle {
    driver: Arc<Driver>,
    _claim: Option<Arc<Claim>>,
}

struct Claim(Arc<Driver>);

impl Handle {
    pub fn new(driver: Driver) -> Self {
        let driver = Arc::new(driver);
        Self { _claim: Some(Arc::new(Claim(driver.clone()))), driver }
    }

    pub fn downgrade(&self) -> Weak<Driver> {
        Arc::downgrade(&self.driver)
    }

    /// One for work in the background, whose calls fail once the app has let go.
    pub fn for_background(driver: &Weak<Driver>) -> Option<Self> {
        Some(Self { driver: driver.upgrade()?, _claim: None })
    }
}

impl Deref for Handle {
    type Target = Driver;

    fn deref(&self) -> &Driver {
        &self.driver
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if self.0.ensure_unforked().is_err() {
            // The thread is not in this process. Its share of the memory keeps the folder's lock from being released.
            std::mem::forget(self.0.clone());
        } else if let Err(error) = self.0.stop(Stop::Cleanly) {
            tracing::warn!(%error, "the device did not close cleanly");
        }
    }
}
