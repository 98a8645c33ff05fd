//! Real nodes and a client among peers of a later release, over TLS.
//!
//! A stand-in plays that release at both ends of every connection. It names capabilities that nobody knows, adds a field
//! to each message, and sends a new message before it.

mod changes;

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use instep_model::{DeviceId, NodeInfo, SecretKey};
use instep_net::{Client, Connection, Endpoint, Link, LinkError, LinkEvent, Rerouted, TcpDialer, read_key};
use instep_node::{AdminReply, AdminRequest};
use instep_server::testing::{TestCluster, block_on};
use instep_wire::{Capabilities, Hello, Protocol, ToDevice, ToNode, encode};
use tokio::net::{TcpListener, TcpStream};

use crate::changes::chain;

const LATER_CAPABILITIES: Capabilities = Capabilities::bit(40).and(Capabilities::bit(63));
const LATER_VARIANT: u32 = 1000;
const NODES_MARK: u8 = 0xff;

#[derive(Default)]
struct StandIn {
    keys: HashMap<DeviceId, SecretKey>,
    /// How many messages it has changed, in the protocol of devices and in that of nodes.
    changed: [AtomicUsize; 2],
}

impl StandIn {
    fn endpoint(&self, protocol: Protocol, id: DeviceId) -> Endpoint {
        let hello = encode(&(LATER_CAPABILITIES, "7.0.0", Some("a later field")));
        Endpoint::dialling_in(protocol, &self.keys[&id]).with_hello(hello)
    }

    /// Answers in the name of `node`, and calls that in the name of the caller.
    async fn join(self: Arc<Self>, stream: TcpStream, node: NodeInfo) -> Result<(), LinkError> {
        stream.set_nodelay(true)?;
        let caller = self.endpoint(Protocol::Node, node.id).accept(Box::new(stream)).await?;
        let called =
            self.endpoint(caller.protocol(), caller.peer()).connect(&TcpDialer, &node.address, node.id).await?;
        let ((to_caller, for_caller), (to_called, for_called)) = (Link::new(), Link::new());
        tokio::join!(self.pass_on(caller, for_caller, to_called), self.pass_on(called, for_called, to_caller));
        Ok(())
    }

    async fn pass_on(&self, from: Connection, outgoing: instep_net::Outgoing, to: Link) {
        let (protocol, to) = (from.protocol(), Mutex::new(Some(to)));
        let report = |event| {
            let mut to = to.lock().unwrap();
            match (event, &mut *to) {
                (LinkEvent::Hello(hello), _) => assert_eq!(hello, Hello::of(protocol)),
                (LinkEvent::Frame(frame), Some(to)) => {
                    for frame in self.extend(protocol, frame) {
                        to.send(frame);
                    }
                }
                (LinkEvent::Closed(_), _) => *to = None,
                _ => {}
            }
            std::future::ready(())
        };
        from.run(outgoing, report).await;
    }

    fn extend(&self, protocol: Protocol, frame: Bytes) -> Vec<Bytes> {
        if frame.is_empty() || instep_node::is_piece(&frame) {
            return vec![frame];
        }
        self.changed[protocol as usize].fetch_add(1, Relaxed);
        let message = match protocol {
            Protocol::Device => encode(&(LATER_VARIANT, "a later message")),
            Protocol::Node => encode(&(NODES_MARK, LATER_VARIANT, "a later message")),
        };
        vec![message, [frame, encode(&Some("a later field"))].concat().into()]
    }
}

async fn ask(client: &Client, request: Bytes) -> AdminReply {
    let mut session = client.session(&client.map().nodes[0]);
    session.send(&ToNode::Admin(request));
    let ToDevice::Admin(reply) = session.receive().await.unwrap() else { panic!("that is no reply") };
    assert_eq!(session.hello().unwrap().capabilities, LATER_CAPABILITIES);
    AdminReply::read(&[reply, encode(&Some("a later field"))].concat()).unwrap()
}

#[test]
fn nodes_save_refill_and_answer_although_every_peer_sends_unknown_capabilities_fields_and_messages() {
    let mut cluster = TestCluster::start(3);
    let mut keys = Vec::from_iter((0..3).map(|node| read_key(&cluster.folder().node_key(node)).unwrap()));
    keys.push(cluster.admin().clone());
    let stand_in =
        Arc::new(StandIn { keys: keys.into_iter().map(|key| (key.id(), key)).collect(), ..Default::default() });
    let (runtime, mut routes) = (tokio::runtime::Runtime::new().unwrap(), Rerouted::default());
    for node in cluster.map().nodes.clone() {
        let (listener, stand_in) = (runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap(), stand_in.clone());
        routes.0.insert(node.address.clone(), listener.local_addr().unwrap().to_string());
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(stand_in.clone().join(stream, node.clone()));
            }
        });
    }
    let (routes, mut client) = (Arc::new(routes), cluster.client());
    client.dialer = routes.clone();
    for node in 0..3 {
        cluster.restart_with(node, |options| options.dialer = routes.clone());
    }
    cluster.wait_ready();

    let space = block_on(client.create_space("north")).unwrap();
    block_on(client.offer(space, &chain(cluster.admin(), space, 500))).unwrap();
    cluster.wipe(1);
    cluster.restart_with(1, |options| options.dialer = routes.clone());
    cluster.wait_ready();
    cluster.agreed_digest(space);
    assert_eq!(cluster.space(1, space).unwrap().objects, 1);
    assert_eq!(block_on(client.members(space)).unwrap().iter().count(), 0);

    let reply = block_on(ask(&client, encode(&(AdminRequest::Status, Some("a later field")))));
    assert!(matches!(reply, AdminReply::Status(status) if status.spaces == 1));
    let reply = block_on(ask(&client, encode(&LATER_VARIANT)));
    assert!(matches!(reply, AdminReply::Refused(why) if why.contains("too old")));
    assert!(stand_in.changed.iter().all(|count| count.load(Relaxed) >= 10), "{:?}", stand_in.changed);
}

#[test]
fn a_message_of_devices_ends_a_connection_in_the_protocol_of_nodes() {
    let cluster = TestCluster::start(3);
    let node = &cluster.map().nodes[0];
    let cause = block_on(async {
        let endpoint = Endpoint::dialling_in(Protocol::Node, cluster.admin());
        let mut connection = endpoint.connect(&TcpDialer, &node.address, node.id).await?;
        connection.send(&[encode(&ToNode::Admin(encode(&AdminRequest::Status)))]).await?;
        while connection.receive().await?.is_empty() {
            connection.send(&[Bytes::new()]).await?;
        }
        Ok(())
    });
    assert!(matches!(cause, Err(LinkError::ClosedByPeer | LinkError::Broken(_))), "{cause:?}");
}
