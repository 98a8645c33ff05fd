//! A space's calls as futures, for [`Background`](crate::Background). Only that and [`block_on`](crate::block_on) can poll them.

use std::time::Duration;

use instep_calls::Host;

use crate::{Event, EventCursor, Result, Space};

#[doc(hidden)]
impl Space {
    /// Its writes, fetches and waits.
    pub fn futures(&self) -> instep_calls::Space<'_, impl Host> {
        self.calls()
    }

    /// [`Space::events`].
    pub async fn next_events(&self, cursor: EventCursor, timeout: Duration) -> Result<Vec<(EventCursor, Event)>> {
        self.driver.ensure_unforked()?;
        self.driver.events.after(&*self.driver, self.id, cursor, timeout).await
    }

    /// Sleeps, but not past the device's closing.
    pub async fn pause(&self, time: Duration) -> Result<()> {
        self.driver.ensure_unforked()?;
        self.driver.events.wait_for_closing(&*self.driver, time).await;
        Ok(())
    }

    /// Lets others run between two steps of a long call.
    pub async fn give_way(&self) {
        self.driver.give_way().await;
    }
}
