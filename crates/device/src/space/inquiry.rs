//! A fetch that a server can wait for a slice at a time.

use std::time::Duration;

use instep_model::TreeId;

use crate::{Object, Result, Space, driver::block_on, hosting::Handle};

/// An [`instep_calls::Inquiry`] whose calls block.
#[doc(hidden)]
#[derive(Clone)]
pub struct Inquiry {
    driver: Handle,
    asked: instep_calls::Inquiry,
}

impl Space {
    /// Begins [`Space::fetch`], or a part of it, for a server.
    #[doc(hidden)]
    pub fn inquire(&self, object: TreeId, timeout: Duration) -> Result<Inquiry> {
        let asked = instep_calls::Inquiry::begin(self.calls(), object, timeout)?;
        Ok(Inquiry { driver: self.driver.clone(), asked })
    }
}

impl Inquiry {
    pub const EVERY_OBJECT: TreeId = instep_calls::Inquiry::EVERY_OBJECT;

    pub fn check(&self, slice: Duration) -> Result<bool> {
        block_on(self.asked.check(&*self.driver, slice))
    }

    pub fn find(&self, slice: Duration) -> Result<()> {
        block_on(self.asked.find(&*self.driver, slice))
    }

    pub fn fetch(&self, slice: Duration) -> Result<Object> {
        block_on(self.asked.fetch(&*self.driver, slice))
    }
}
