//! The progress bar of a sync: by bytes while much is left to upload, and otherwise by objects.

use std::fmt::Display;

use indicatif::{HumanBytes, ProgressBar};
use instep_api::bodies::Status;

use crate::output::{byte_bar, count, note, object_bar};

/// Less than this is up too soon for a bar of its own.
const NOTABLE_BYTES: u64 = 256 << 10;

/// How far an upload is. A payload stays unsaved until its last byte is up, so what has been sent counts too.
#[derive(Default)]
struct Upload {
    total_bytes: u64,
    unsaved_bytes: u64,
    done_bytes: u64,
    sent_bytes: Option<u64>,
}

impl Upload {
    /// Takes in a status, and gives what is done and the total.
    fn look(&mut self, unsaved_bytes: u64, sent_bytes: u64) -> (u64, u64) {
        self.total_bytes += unsaved_bytes.saturating_sub(std::mem::replace(&mut self.unsaved_bytes, unsaved_bytes));
        let sent_since = self.sent_bytes.replace(sent_bytes).map_or(0, |before| sent_bytes.saturating_sub(before));
        // What is sent has headers and repeats too, and must not end the bar early.
        let most_bytes = self.total_bytes - unsaved_bytes / 100;
        self.done_bytes = (self.done_bytes + sent_since).clamp(self.total_bytes - unsaved_bytes, most_bytes);
        (self.done_bytes, self.total_bytes)
    }
}

pub struct SyncBar {
    bar: ProgressBar,
    upload: Option<Upload>,
    most_objects: u64,
}

impl SyncBar {
    pub fn new() -> Self {
        Self { bar: object_bar("syncing", 0), upload: None, most_objects: 0 }
    }

    pub fn show(&mut self, status: &Status) {
        if self.upload.is_none() && status.unsaved_bytes >= NOTABLE_BYTES {
            self.upload = Some(Upload::default());
            self.bar = byte_bar("uploading", 0);
        } else if self.upload.take_if(|_| status.unsaved == 0).is_some() {
            self.bar = object_bar("syncing", 0);
        }
        let (done, total) = if let Some(upload) = &mut self.upload {
            self.bar.set_message(format!("({} unsaved)", count(status.unsaved, "change")));
            upload.look(status.unsaved_bytes, status.bytes_sent)
        } else {
            let (received, sent) = (HumanBytes(status.bytes_received), HumanBytes(status.bytes_sent));
            self.bar.set_message(format!("({received} in, {sent} out)"));
            let left = status.pending + status.unsaved;
            self.most_objects = left.max(self.most_objects);
            (self.most_objects - left, self.most_objects)
        };
        self.bar.set_length(total);
        self.bar.set_position(done);
    }

    pub fn note(&self, text: impl Display) {
        self.bar.suspend(|| note(text));
    }
}

#[test]
fn one_long_payload_moves_the_bar_and_ends_it_only_once_it_is_saved() {
    let mut upload = Upload::default();
    let looks = [(1000, 50), (1000, 450), (1000, 1300), (1500, 1300), (500, 1400), (0, 1500)];
    let shown = looks.map(|(unsaved, sent)| upload.look(unsaved, sent));
    assert_eq!(shown, [(0, 1000), (400, 1000), (990, 1000), (990, 1500), (1090, 1500), (1500, 1500)]);
}
