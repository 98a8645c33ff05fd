//! Stories in which a relay's stream falls behind.

use instep_node::FeedConfig;
use instep_sim::{Link, secs};

use super::HotSpace;

#[test]
fn relays_whose_streams_all_lag_keep_their_devices_and_do_not_tell_them_that_they_are_in_step() {
    let mut hot = HotSpace::new();
    let (reader, relay) = hot.relayed()[0];
    hot.moves.take();
    hot.hold_up(&hot.relayed().into_iter().map(|(_, relay)| relay).collect());
    hot.write_for(10);
    assert_eq!((hot.node_of(reader), hot.world.status(reader).in_step), (Some(relay), false));
    hot.write_for(6);
    assert_eq!((hot.node_of(reader), hot.world.status(reader).in_step), (Some(relay), true));
    assert!(!hot.moves.take().contains(&reader));
    hot.world.settle();
}

#[test]
fn the_one_relay_whose_stream_lags_hands_its_devices_to_the_others() {
    let mut hot = HotSpace::new();
    let ((reader, relay), relayed) = (hot.relayed()[0], hot.relayed().len());
    hot.hold_up(&[relay].into());
    hot.write_for(7);
    assert!(hot.node_of(reader) != Some(relay) && hot.world.status(reader).in_step, "{:?}", hot.spread());
    assert!(hot.relayed().len() >= relayed, "{:?}", hot.spread());
    hot.world.settle();
}

#[test]
fn a_relay_whose_stream_falls_ever_further_behind_gives_its_devices_back() {
    let mut hot = HotSpace::quiet(4, 12, FeedConfig { serve_bytes_per_s: 100_000, ..FeedConfig::default() });
    hot.flood_for(38);
    let (_, relay) = hot.relayed()[0];
    // That carries under half of what is written, so the stream would end over a minute after the writes.
    hot.world.set_link(hot.world.nodes()[relay], Link { bits_per_second: 350_000, ..Link::LAN });
    hot.flood_for(60);
    let (readers, writer) = (hot.readers.clone(), hot.writer);
    hot.world.wait_until("the digests agree", secs(45), |world| {
        readers.iter().all(|reader| world.status(*reader).digest == world.status(writer).digest)
    });
}

#[test]
fn changes_that_a_late_relay_lacks_count_as_behind() {
    let mut hot = HotSpace::new();
    let (reader, relay) = hot.relayed()[0];
    hot.hold_up(&hot.relayed().into_iter().map(|(_, relay)| relay).collect());
    for _ in 0..40 {
        hot.make_order();
    }
    hot.write_for(5);
    let status = hot.world.status(reader);
    let (missing, counted) = (hot.orders - status.counts.present, status.changes_behind);
    assert_eq!(hot.world.status(hot.writer).unsaved, 0);
    assert!(hot.node_of(reader) == Some(relay) && !status.in_step && missing > 30, "{status:?}");
    assert!(counted >= missing / 2, "changes_behind is too low: {counted}, with {missing} orders missing for 5 s");
}
