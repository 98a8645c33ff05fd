//! What a call does once the app has been told that it is cancelled.

use std::{io::Read, sync::mpsc};

use instep_device::{Background, Content, Kind, Write};
use serde_json::json;

use crate::site::alone;

/// Says that it is being read, and ends once it is let go.
struct Held(mpsc::Sender<()>, mpsc::Receiver<()>);

impl Read for Held {
    fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
        let _ = (self.0.send(()), self.1.recv());
        Ok(0)
    }
}

#[test]
fn a_cancelled_write_does_not_overwrite_a_later_one() {
    let (_folder, _device, space) = alone();
    let id = space.create("note", Content::json(&json!({}))).unwrap().id;
    let ((reading, is_reading), (hold, held), (running, is_running)) =
        (mpsc::channel(), mpsc::channel(), mpsc::channel::<()>());
    let (background, own) = (Background::new().unwrap(), space.clone());
    let draft = background.work(async move || {
        let _running = running;
        let patch = Content::stream(Kind::Patch, Held(reading, held).chain(&br#"{"text": "draft"}"#[..]));
        own.futures().batch(None, [Write::change(id, patch)]).await
    });
    is_reading.recv().unwrap();
    drop(draft);
    space.change(id, Content::json(&json!({"text": "final"}))).unwrap();
    drop(hold);
    is_running.recv().unwrap_err();
    assert!(space.get(id).unwrap().value["text"] == *"final");
}
