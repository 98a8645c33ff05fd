//! The enrolment service: it admits a device to spaces when its user has signed in with OpenID Connect.
//!
//! It is an ordinary admin of its spaces, so no node knows of it. Its edits of the members are marked, and replace only
//! marked ones. So whatever an operator has granted stays a limit, and no sign-in undoes an operator's revocation.
//!
//! | part | does |
//! |---|---|
//! | `rules` | reads the table from groups to spaces and rights |
//! | `provider` | checks ID tokens by the provider's keys |
//! | `http` | takes requests, and checks that token and device belong together |
//! | `registrar` | decides on all waiting requests at once, and lets idle devices lapse |
//! | `space` | reads and edits one space |
//! | `map_keeper` | follows changes of the cluster's nodes |
//! | `last_seen` | stores when each device last had a sign-in, and which spaces the rules have had |

mod error;
mod http;
mod last_seen;
mod map_keeper;
mod provider;
mod registrar;
mod rules;
mod space;

use std::path::Path;

use instep_model::{ClusterMap, SecretKey};
use tokio::net::TcpListener;

pub use self::{error::Error, rules::Rules};
use self::{http::Desk, map_keeper::MapKeeper, provider::Provider, registrar::Registrar};

const CONNECTIONS: usize = 512;

/// A service that has reached its provider and all its spaces.
pub struct Service {
    registrar: Registrar,
    desk: Desk,
    map_keeper: MapKeeper,
}

impl Service {
    /// `key` is an admin of each space in the `rules`. The service keeps one file in the `folder`, and updates its cluster file.
    pub async fn start(key: SecretKey, map: ClusterMap, rules: Rules, folder: &Path) -> Result<Self, Error> {
        if key.id() == map.admin {
            return Err(Error::ClustersKey);
        }
        let (cluster, provider) = (map.admin, Provider::discover(&rules.issuer, &rules.audience).await?);
        let (registrar, queue) = Registrar::start(key, map, &rules, folder).await?;
        let map_keeper = registrar.map_keeper(folder);
        Ok(Self { registrar, desk: Desk { cluster, rules, provider, queue }, map_keeper })
    }

    /// Serves until `stop` has come, and then until the requests in progress have been answered.
    pub async fn serve(self, listener: TcpListener, stop: impl Future<Output = ()>) {
        tokio::select! {
            () = instep_net::serve_http(listener, self.desk.routes(), CONNECTIONS, stop) => {}
            () = self.registrar.run() => {}
            () = self.map_keeper.run() => {}
        }
    }
}
