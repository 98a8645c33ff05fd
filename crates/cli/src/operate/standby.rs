//! `instep node run --spare`, until the spare is needed: it answers the admin key, and waits for a map that has it.

use std::net::TcpListener;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, stream::FuturesUnordered};
use instep_disk::{Disk, RealDisk};
use instep_model::{ClusterMap, DeviceId, SecretKey};
use instep_net::Endpoint;
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{ToDevice, ToNode};
use tokio::net::TcpStream;

/// Further callers wait, and none keeps its place for longer.
const CALLERS: usize = 64;
const PATIENCE: Duration = Duration::from_secs(10);

/// Returns a map of the same cluster as the `file`'s that has this key.
pub async fn stand_by(
    listener: TcpListener,
    key: &SecretKey,
    file: &ClusterMap,
    disks: &[RealDisk],
) -> Result<ClusterMap> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    tracing::info!(address = %listener.local_addr()?, "standing by as a spare");
    let spare = Standby { endpoint: Endpoint::new(key), id: key.id(), file, disks };
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            Ok((stream, _)) = listener.accept(), if calls.len() < CALLERS => {
                calls.push(tokio::time::timeout(PATIENCE, spare.answer(stream)));
            }
            Some(outcome) = calls.next() => {
                if let Ok(Some(map)) = outcome {
                    return Ok(map);
                }
            }
            // It could not accept, as for lack of file descriptors.
            else => tokio::time::sleep(PATIENCE / 100).await,
        }
    }
}

struct Standby<'a> {
    endpoint: Endpoint,
    id: DeviceId,
    file: &'a ClusterMap,
    disks: &'a [RealDisk],
}

impl Standby<'_> {
    /// Answers one request, and gives its map if that calls this spare up.
    async fn answer(&self, stream: TcpStream) -> Option<ClusterMap> {
        let mut connection =
            self.endpoint.accept(Box::new(stream)).await.ok().filter(|it| it.peer() == self.file.admin)?;
        let request = loop {
            if let Ok(ToNode::Admin(request)) = instep_wire::decode(&connection.receive().await.ok()?) {
                break instep_wire::decode(&request);
            }
        };
        let spare_bytes = self.disks.iter().map(|disk| disk.room().spare_bytes()).fold(0, u64::saturating_add);
        let reply = AdminReply::StandingBy { spare_bytes };
        connection.send(&[instep_wire::encode(&ToDevice::Admin(instep_wire::encode(&reply)))]).await.ok()?;
        // Closing with unread bytes would reset the connection, and might take the answer with it.
        while connection.receive().await.is_ok() {}
        let Ok(AdminRequest::Propose(map)) = request else { return None };
        let is_of_this_cluster = map.is_signed_by(&self.file.admin) && map.fork == self.file.fork;
        (is_of_this_cluster && map.node_with_id(&self.id).is_some()).then_some(map)
    }
}
