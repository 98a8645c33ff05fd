//! Runs a backup or a restore on a thread of its own, with a connection to each node. The connections stay alive while it waits for its disk.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use instep_backup::{Heard, Link, Network};
use instep_model::ClusterMap;
use instep_net::Client;
use instep_wire::{Now, ToNode};
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::watch;

/// How often a connection tells of its progress within a message.
const PROGRESS_EVERY: Duration = Duration::from_millis(200);

pub async fn with_connections<T: Send + 'static>(
    client: &Client,
    work: impl FnOnce(&mut dyn Network) -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (report, heard) = mpsc::channel();
    let mut connections = Connections {
        client: client.clone(),
        map: client.map(),
        runtime: Handle::current(),
        began: Instant::now(),
        open: BTreeMap::new(),
        dials: 0,
        report,
        heard,
    };
    tokio::task::spawn_blocking(move || work(&mut connections)).await?
}

struct Connection {
    /// Tells its messages from those of earlier connections to the same node.
    dial: u64,
    outbox: UnboundedSender<ToNode>,
    moved_at: watch::Receiver<Instant>,
}

struct Connections {
    client: Client,
    map: ClusterMap,
    runtime: Handle,
    began: Instant,
    open: BTreeMap<Link, Connection>,
    dials: u64,
    /// Nodes send only what they were asked for, which bounds this.
    report: mpsc::Sender<(u64, Heard<Link>)>,
    heard: mpsc::Receiver<(u64, Heard<Link>)>,
}

impl Connections {
    fn dial(&mut self, link: Link) -> Connection {
        self.dials += 1;
        let (outbox, mut queued) = unbounded_channel();
        let (progress, moved_at) = watch::channel(Instant::now());
        let (client, node, report, dial) =
            (self.client.clone(), self.map.node(link.node).cloned(), self.report.clone(), self.dials);
        self.runtime.spawn(async move {
            let Some(node) = node else { return report.send((dial, (link, Err("it has left the map".into())))) };
            let mut session = client.session(&node);
            let mut ticks = tokio::time::interval(PROGRESS_EVERY);
            loop {
                tokio::select! {
                    message = queued.recv() => match message {
                        Some(message) => session.send(&message),
                        None => return Ok(()),
                    },
                    _ = ticks.tick() => {
                        progress.send_replace(session.moved_at().into_std());
                    }
                    heard = session.hear() => match heard {
                        Ok(None) => {}
                        Ok(Some(message)) => report.send((dial, (link, Ok(message))))?,
                        Err(error) => return report.send((dial, (link, Err(error.to_string())))),
                    },
                }
            }
        });
        Connection { dial, outbox, moved_at }
    }
}

impl Network for Connections {
    fn map(&self) -> &ClusterMap {
        &self.map
    }

    fn now(&self) -> Now {
        self.began.elapsed()
    }

    fn link_moved_at(&self, link: Link) -> Now {
        self.open.get(&link).map_or(Now::ZERO, |connection| *connection.moved_at.borrow() - self.began)
    }

    fn send_on(&mut self, link: Link, message: ToNode) {
        if !self.open.contains_key(&link) {
            let connection = self.dial(link);
            self.open.insert(link, connection);
        }
        // A connection that has ended has reported why.
        _ = self.open[&link].outbox.send(message);
    }

    fn close_link(&mut self, link: Link) {
        self.open.remove(&link);
    }

    fn receive_on_any(&mut self, patience: Duration) -> instep_backup::Result<Option<Heard<Link>>> {
        while let Ok((dial, heard)) = self.heard.recv_timeout(patience) {
            if let Some(newer) = self.client.map_after(self.map.version) {
                self.map = newer;
            }
            if self.open.get(&heard.0).is_some_and(|connection| connection.dial == dial) {
                return Ok(Some(heard));
            }
        }
        Ok(None)
    }
}
