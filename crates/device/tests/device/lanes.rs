//! Uploads of a device whose connections do not cope with loss.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicUsize, Ordering::SeqCst},
};
use std::time::Duration;

use instep_device::{Content, Dialer, Dialing, Options, Stream, TcpDialer};
use rand::RngCore;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::site::{Site, WAIT, only};

const PHOTO_BYTES: usize = 6 << 20;

/// Each stream carries about 1 MB/s upwards.
struct Throttled {
    /// What each has carried.
    carried: Mutex<Vec<Arc<AtomicUsize>>>,
    /// Every other one is cut once it has carried this much.
    cut_at: usize,
}

impl Dialer for Throttled {
    fn dial<'a>(&'a self, address: &'a str) -> Dialing<'a> {
        let (carried, mut all) = (Arc::<AtomicUsize>::default(), self.carried.lock().unwrap());
        all.push(carried.clone());
        let cut_at = if all.len() % 2 == 0 { self.cut_at } else { usize::MAX };
        Box::pin(async move {
            let (mut down, mut up) = tokio::io::split(TcpDialer.dial(address).await?);
            let (near, far) = tokio::io::duplex(32 << 10);
            let (mut from_device, mut to_device) = tokio::io::split(far);
            let upwards = async move {
                let mut buffer = [0; 10_000];
                while let bytes @ 1.. = from_device.read(&mut buffer).await?
                    && carried.fetch_add(bytes, SeqCst) < cut_at
                {
                    up.write_all(&buffer[..bytes]).await?;
                    tokio::time::sleep(Duration::from_micros(bytes as u64)).await;
                }
                std::io::Result::Ok(())
            };
            tokio::spawn(async move {
                tokio::select! { _ = upwards => {}, _ = tokio::io::copy(&mut down, &mut to_device) => {} }
            });
            Ok(Box::new(near) as Stream)
        })
    }

    fn copes_with_loss(&self) -> bool {
        false
    }
}

#[test]
fn a_photo_goes_up_once_over_several_connections_and_survives_the_loss_of_some() {
    for cut_at in [usize::MAX, 300_000] {
        let (site, dialer) = (Site::start(), Arc::new(Throttled { carried: Mutex::default(), cut_at }));
        let options = Options { dialer: Some(dialer.clone()), ..Options::default() };
        let (_device, tablet) = site.open_with("tablet", only(["photo"]), options);
        tablet.sync(WAIT).unwrap();
        let mut photo = vec![0; PHOTO_BYTES];
        rand::rng().fill_bytes(&mut photo);
        tablet.wait_saved(&tablet.create("photo", Content::bytes(photo)).unwrap(), WAIT).unwrap();
        let carried = Vec::from_iter(dialer.carried.lock().unwrap().iter().map(|bytes| bytes.load(SeqCst)));
        assert!(carried.iter().filter(|bytes| **bytes > 250_000).count() >= 4, "{carried:?}");
        assert!(carried.iter().sum::<usize>() < PHOTO_BYTES * 4 / 3, "{carried:?}");
    }
}
