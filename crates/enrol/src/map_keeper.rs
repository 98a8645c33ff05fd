//! Following changes of the cluster's map, as a device does. A service that is idle, or restarts, would else know only nodes that have left.

use std::time::Duration;

use instep_model::{ClusterMap, SpaceId};
use instep_net::{Client, ClusterFolder, FileError, read_cluster, write_cluster};

const ASK_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct MapKeeper {
    pub client: Client,
    pub spaces: Vec<SpaceId>,
    pub folder: ClusterFolder,
}

impl MapKeeper {
    pub async fn run(self) {
        let mut version = 0;
        for space in self.spaces.iter().cycle() {
            // A node sends any newer map before whatever it answers.
            _ = self.client.membership(*space, &[]).await;
            if let Some(map) = self.client.map_after(version) {
                version = map.version;
                self.store(&map).unwrap_or_else(|error| tracing::warn!(%error, "cannot keep the cluster's new map"));
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// An operator may have put a later one there.
    fn store(&self, map: &ClusterMap) -> Result<(), FileError> {
        let path = self.folder.cluster_file();
        if map.updates(&read_cluster(&path)?) { write_cluster(&path, map) } else { Ok(()) }
    }
}
