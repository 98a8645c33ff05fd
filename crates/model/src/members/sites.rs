//! Which members are the boxes of sites, and where the devices there can reach them.

use serde::{Deserialize, Serialize};

use super::Members;
use crate::DeviceId;

/// What an admin says of a site's box. It gives the box no right: it only tells devices where to look.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site {
    /// The box's key.
    pub device: DeviceId,
    /// Each is `HOST:PORT` on the site's own network. With none, the device is no longer a box.
    pub addresses: Vec<String>,
}

impl Site {
    /// The most addresses that count, and the most bytes in one.
    pub const ADDRESSES: usize = 8;
    /// See [`Site::ADDRESSES`].
    pub const ADDRESS_BYTES: usize = 260;

    /// Whether `text` can be one of its addresses.
    pub fn is_address(text: &str) -> bool {
        let parts = text.rsplit_once(':').filter(|_| text.len() <= Self::ADDRESS_BYTES);
        parts.is_some_and(|(host, port)| {
            !host.is_empty()
                && host.bytes().all(|it| it.is_ascii_graphic())
                && port.parse::<u16>().is_ok_and(|it| it > 0)
        })
    }
}

impl Members {
    pub(super) fn note_site(&mut self, time_ms: u64, mut site: Site) {
        site.addresses.retain(|address| Site::is_address(address));
        site.addresses.truncate(Site::ADDRESSES);
        if self.sites.get(&site.device).is_none_or(|(latest_ms, latest)| (*latest_ms, latest) < (time_ms, &site)) {
            self.sites.insert(site.device, (time_ms, site));
        }
    }

    /// The boxes that are members now, in order of id.
    pub fn sites(&self) -> impl Iterator<Item = &Site> {
        self.sites.keys().filter_map(|device| self.site(device))
    }

    /// The one of those with this key.
    pub fn site(&self, device: &DeviceId) -> Option<&Site> {
        let (_, site) = self.sites.get(device)?;
        (!site.addresses.is_empty() && self.role(device).is_some()).then_some(site)
    }
}
