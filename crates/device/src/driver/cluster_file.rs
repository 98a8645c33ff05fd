//! Notices a new cluster file in the device's folder.
//!
//! Nodes tell of new maps, but none can if all that the device knows are gone. An operator then copies the file in.
//! So it is read again while dials fail, and in a job, since the disk may hang.

use std::{path::PathBuf, time::Duration};

use instep_disk::{Job, Ticket};
use instep_model::ClusterMap;
use instep_replica::Now;

/// How long dials go unanswered before each read.
const PAUSE: Duration = Duration::from_secs(3);

pub(crate) struct ClusterFile {
    path: PathBuf,
    /// What it held when it was last read. The nodes may since have said that this is not in force yet.
    map: ClusterMap,
    /// `None` if there has been no dial since the last connection.
    next_read: Option<Now>,
    reading: Option<Ticket<Option<ClusterMap>>>,
}

impl ClusterFile {
    pub(crate) fn new(path: PathBuf, map: ClusterMap) -> Self {
        Self { path, map, next_read: None, reading: None }
    }

    pub(super) fn note_connected(&mut self) {
        self.next_read = None;
    }

    /// Returns a job that reads the file, if that is due.
    pub(super) fn note_dial(&mut self, now: Now) -> Option<Job> {
        if now < *self.next_read.get_or_insert(now + PAUSE) || self.reading.is_some() {
            return None;
        }
        let path = self.path.clone();
        // A file that cannot be read may be half copied.
        let (job, ticket) = Job::new("cluster file", move || instep_net::read_cluster(&path).ok());
        self.next_read = Some(now + PAUSE);
        self.reading = Some(ticket);
        Some(job)
    }

    /// The file's map, once after each change.
    pub(super) fn take_changed(&mut self) -> Option<ClusterMap> {
        let read = self.reading.as_ref()?.take()?;
        self.reading = None;
        self.map = read.filter(|map| *map != self.map)?;
        Some(self.map.clone())
    }
}
