//! Fetching from one particular owner. A device would follow a redirect to a relay, but then the owner would go unread.

use std::time::Duration;

use anyhow::{Result, bail};
use instep_model::{NodeInfo, Selection, SpaceId, TypeName};
use instep_net::ClientError::{Link, Silent};
use instep_net::{Client, Session};
use instep_wire::{Channel, ToDevice, ToNode};
use tokio::time::Instant;

use super::downloads::{Downloads, Got, until};

const CHANNEL: Channel = 1;
/// How long a node may give nothing that was asked for.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A subscription to a space on one node, which is made again whenever the node ends it or the link is lost.
pub struct Owner<'a> {
    client: &'a Client,
    node: &'a NodeInfo,
    space: SpaceId,
    session: Session,
    /// How many trees it has of each type.
    pub types: Vec<(TypeName, u64)>,
}

impl<'a> Owner<'a> {
    pub async fn subscribe(client: &'a Client, node: &'a NodeInfo, space: SpaceId) -> Result<Self> {
        Self::subscribe_by(client, node, space, Instant::now() + PATIENCE).await
    }

    async fn subscribe_by(client: &'a Client, node: &'a NodeInfo, space: SpaceId, deadline: Instant) -> Result<Self> {
        loop {
            let (mut session, selection) = (client.session(node), Selection::from_iter([]));
            session.send(&ToNode::Subscribe {
                channel: CHANNEL,
                space,
                selection,
                beat_ms: 60_000,
                cursors: Vec::new(),
                opening: Default::default(),
            });
            match session.receive_by(deadline).await {
                Ok(ToDevice::Started { types, .. }) => return Ok(Self { client, node, space, session, types }),
                Ok(ToDevice::Ended { .. }) | Err(Silent | Link(_)) if Instant::now() + RETRY_PAUSE < deadline => {
                    tokio::time::sleep(RETRY_PAUSE).await
                }
                other => bail!("it does not serve the space: {other:?}"),
            }
        }
    }

    /// The next answer to what `downloads` wants, or `None` once it wants nothing.
    pub async fn fetch(&mut self, downloads: &mut Downloads) -> Result<Option<Got>> {
        let deadline = Instant::now() + PATIENCE;
        while !downloads.is_done() {
            while let Some(request) = downloads.next_request(CHANNEL)? {
                self.session.send(&request);
            }
            let message = tokio::select! {
                message = self.session.receive_by(deadline) => message,
                () = until(downloads.paused_until) => continue,
            };
            match message.inspect_err(|error| eprintln!("reading node {}: {error}", self.node.index)) {
                Ok(ToDevice::Ended { .. }) | Err(Silent | Link(_)) => {
                    downloads.lost();
                    *self = Self::subscribe_by(self.client, self.node, self.space, deadline).await?;
                }
                Err(error) => bail!("it stopped giving what was asked for: {error}"),
                Ok(answer) => {
                    if let Some(got) = downloads.answered(answer)? {
                        return Ok(Some(got));
                    }
                }
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use instep_model::ClusterMap;
    use instep_net::{Endpoint, generate_key};
    use instep_wire::{End, decode, encode};
    use tokio::net::TcpListener;

    use super::*;

    /// Turns away the first subscription, ends the second at its first request, hangs up on the third there, and serves
    /// an empty page on the fourth.
    async fn serve_at_last(listener: TcpListener, endpoint: Endpoint) -> Result<()> {
        let (channel, mut open) = (CHANNEL, Vec::new());
        let redirect = ToDevice::Ended { channel, why: End::Redirect(vec![1]) };
        for attempt in 0..4 {
            let mut connection = endpoint.accept(Box::new(listener.accept().await?.0)).await?;
            let mut is_over = false;
            while !is_over {
                let reply = match decode(&connection.receive().await?) {
                    Ok(ToNode::Subscribe { .. }) if attempt > 0 => ToDevice::Started { channel, types: Vec::new() },
                    Ok(ToNode::Fetch { .. }) if attempt == 2 => break,
                    Ok(ToNode::Fetch { request, .. }) if attempt == 3 => {
                        ToDevice::Page { request, batch: Default::default(), rest: None }
                    }
                    Ok(ToNode::Subscribe { .. } | ToNode::Fetch { .. }) => redirect.clone(),
                    _ => continue,
                };
                is_over = !matches!(reply, ToDevice::Started { .. });
                connection.send(&[encode(&reply)]).await?;
            }
            open.extend(is_over.then_some(connection));
        }
        std::future::pending().await
    }

    #[tokio::test]
    async fn an_owner_that_points_to_a_relay_or_hangs_up_is_asked_again() {
        let (listener, key, admin) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), generate_key(), generate_key());
        let info = |index, id, address| NodeInfo { index, id, address, zone: String::new() };
        let node = info(0, key.id(), listener.local_addr().unwrap().to_string());
        let others = [1, 2].map(|index| info(index, generate_key().id(), format!("unused-{index}.invalid:1")));
        let map = ClusterMap::new(&admin, [node.clone()].into_iter().chain(others).collect()).unwrap();
        tokio::spawn(serve_at_last(listener, Endpoint::new(&key)));
        let (space, client) = (SpaceId::named(&admin.id(), "yard"), Client::new(admin, map));

        let mut owner = Owner::subscribe(&client, &node, space).await.unwrap();
        let mut downloads = Downloads::new(0);
        downloads.pages(&TypeName::new("note").unwrap(), 1);
        assert!(matches!(owner.fetch(&mut downloads).await.unwrap(), Some(Got::Page { .. })));
        assert!(owner.fetch(&mut downloads).await.unwrap().is_none());
    }
}
