//! A path that drops long packets, and tells nobody.

use std::sync::Arc;

use instep_device::{Approach, Content, Dialer, Dialing, Options, Stream, TcpDialer, Way};
use rand::RngCore;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::site::{Site, WAIT, only};

const PACKET_BYTES: usize = 1400;

/// Unless a dial asks for short packets, its stream ends in silence at the first long one, since TCP keeps the order.
struct Narrow;

async fn pass(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> std::io::Result<()> {
    let mut buffer = [0; 4096];
    while let bytes @ 1..=PACKET_BYTES = from.read(&mut buffer).await? {
        to.write_all(&buffer[..bytes]).await?;
    }
    std::future::pending().await
}

impl Dialer for Narrow {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        Box::pin(async move {
            let ((down, up), (near, far)) =
                (tokio::io::split(TcpDialer.dial(address).await?), tokio::io::duplex(1 << 16));
            let (from_device, to_device) = tokio::io::split(far);
            tokio::spawn(async { tokio::join!(pass(from_device, up), pass(down, to_device)) });
            Ok(Box::new(near) as Stream)
        })
    }

    fn ways<'a>(&'a self, address: &'a str, approach: Approach) -> Vec<Way<'a>> {
        vec![if approach == Approach::Usual { self.dial(address) } else { TcpDialer.dial(address) }.into()]
    }
}

#[test]
fn long_changes_go_up_and_come_down() {
    for bytes in [2000, 6000, 300_000] {
        let (site, mut content) = (Site::start(), vec![0; bytes]);
        let open = |name| {
            let opened =
                site.open_with(name, only(["note"]), Options { dialer: Some(Arc::new(Narrow)), ..Options::default() });
            opened.1.sync(WAIT).unwrap();
            opened
        };
        let ((_writing, writer), (_reading, reader)) = (open("writer"), open("reader"));
        rand::rng().fill_bytes(&mut content);
        let note = writer.create("note", Content::bytes(content)).unwrap();
        writer.wait_saved(&note, WAIT).unwrap();
        reader.sync(WAIT).unwrap();
        reader.get(note.id).unwrap();
    }
}
