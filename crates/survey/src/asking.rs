//! Single requests to nodes.

use std::time::Duration;

use instep_model::NodeInfo;
use instep_net::{Client, ClientError, Stopwatch};
use instep_node::{AdminReply, AdminRequest};
use instep_wire::{ToDevice, ToNode};

/// How long a node gets for the dial, and then for each further part of its answer. A list of spaces is long on a slow link.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// One request to one node. All are safe to repeat, and a failure while this process was suspended says nothing of the node.
pub async fn ask(client: &Client, node: &NodeInfo, request: &AdminRequest) -> Result<AdminReply, ClientError> {
    ask_in_order(client, node, &[request]).await
}

/// The same for a request that has no answer. It returns once the node has taken it.
pub async fn tell(client: &Client, node: &NodeInfo, request: &AdminRequest) -> Result<(), ClientError> {
    ask_in_order(client, node, &[request, &AdminRequest::Status]).await.map(drop)
}

async fn ask_in_order(client: &Client, node: &NodeInfo, requests: &[&AdminRequest]) -> Result<AdminReply, ClientError> {
    loop {
        let asking = Stopwatch::start();
        match ask_once(client, node, requests).await {
            Err(_) if asking.has_slept() => {}
            reply => return reply,
        }
    }
}

async fn ask_once(client: &Client, node: &NodeInfo, requests: &[&AdminRequest]) -> Result<AdminReply, ClientError> {
    let mut session = client.session(node);
    for request in requests {
        session.send(&ToNode::Admin(instep_wire::encode(request)));
    }
    tokio::time::timeout(ANSWER_WITHIN, session.hear()).await.unwrap_or(Err(ClientError::Silent))?;
    loop {
        if let ToDevice::Admin(reply) = session.receive_within(ANSWER_WITHIN).await? {
            return Ok(AdminReply::read(&reply)?);
        }
    }
}

/// The same request to many nodes at once, so that none that is silent holds up another. The replies are in their order.
pub async fn ask_each<'a>(
    client: &Client,
    nodes: impl Iterator<Item = &'a NodeInfo>,
    request: &AdminRequest,
) -> Vec<(&'a NodeInfo, Result<AdminReply, ClientError>)> {
    futures_util::future::join_all(nodes.map(async |node| (node, ask(client, node, request).await))).await
}
