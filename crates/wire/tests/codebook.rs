//! A codebook makes batches shorter, gives back exactly what was written, and survives whatever a node sends.

use std::sync::Arc;

use bytes::Bytes;
use instep_model::{
    Body, Change, ChangeId, DeviceId, Heads, Kind, Payload, PayloadHash, Signature, SpaceId, TreeId, TypeName,
};
use instep_wire::{BatchReader, BatchWriter, Codebook, Malformed};
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

const TREE: TreeId = TreeId([7; 32]);

fn noise(seed: u64) -> u64 {
    xxh3_64(&seed.to_le_bytes())
}

fn change(author: u64, payload: Payload) -> Change {
    let (parents, author) = (Heads::one(ChangeId([1; 32])), DeviceId([author as u8; 32]));
    let body = Body {
        parents,
        author,
        time_ms: 1 << 40,
        kind: Kind::Patch,
        mark: None,
        payload,
        signature: Signature([0; 64]),
    };
    Change::new(TREE, body).unwrap()
}

/// One of 50 authors reports, 20 times a second.
fn report(at: u64) -> Change {
    let (status, time) = (["open", "under way", "done"][noise(at) as usize % 3], at / 20);
    let (hour, minute, second, id) = (time / 3600, time / 60 % 60, time % 60, noise(!at) as u32);
    let text =
        format!(r#"{{"at":"2027-01-06T{hour:02}:{minute:02}:{second:02}Z","status":"{status}","id":"{id:08x}"}}"#);
    change(noise(at + 1) % 50, Payload::Inline(text.into()))
}

fn train(changes: &[Change]) -> Arc<Codebook> {
    Arc::new(Codebook::train(changes.iter().map(|change| match &change.payload {
        Payload::Inline(bytes) => (change.author, &bytes[..]),
        Payload::Large { .. } => (change.author, &[][..]),
    })))
}

fn reports(places: std::ops::Range<u64>) -> Vec<Change> {
    places.map(report).collect()
}

fn write(changes: &[Change], codebook: Option<&Arc<Codebook>>) -> Bytes {
    let mut batch = BatchWriter::with_codebook(codebook.cloned());
    for change in changes {
        batch.change(change, false);
    }
    batch.finish()
}

fn read(batch: &Bytes, codebook: Option<&Codebook>) -> Result<Vec<Change>, Malformed> {
    let ty = TypeName::new("report").unwrap();
    let items = BatchReader::with_codebook(batch, SpaceId([1; 32]), &ty, codebook)?;
    items.filter_map(|item| item.and_then(|item| Ok(item.open(TREE)?.0)).transpose()).collect()
}

fn sent(codebook: &Codebook) -> Codebook {
    Codebook::brought_by(&codebook.send_with(&[])).unwrap()
}

/// What each change takes besides its tree, parent and signature, once it has been read back by the codebook's bytes.
fn bytes_each(changes: &[Change], codebook: Option<&Arc<Codebook>>) -> usize {
    let batch = write(changes, codebook);
    let sent = codebook.map(|codebook| sent(codebook));
    assert_eq!(read(&batch, sent.as_ref()).unwrap(), changes);
    batch.len() / changes.len() - (8 + 32 + 64)
}

#[test]
fn a_few_changes_cost_little_more_than_what_is_new_in_them_also_hours_later() {
    let codebook = train(&reports(0..8000));
    assert!(codebook.len_bytes() < 50 * 32 + 1500, "{codebook:?}");
    let (next, later) = (reports(8000..8010), reports(400_000..400_010));
    let sizes = [bytes_each(&next, None), bytes_each(&next, Some(&codebook)), bytes_each(&later, Some(&codebook))];
    assert!(sizes[0] > 50 && sizes[1] < 15 && sizes[2] < 17, "{sizes:?}");
}

#[test]
fn payloads_unlike_the_sample_cost_no_more_than_without_a_codebook() {
    let random = |at: u64| (0..20).flat_map(|part| noise(at << 8 | part).to_le_bytes()).collect::<Bytes>();
    let noisy = Vec::from_iter((0..500).map(|at| change(0, Payload::Inline(random(at)))));
    let repeated = vec![change(0, Payload::Inline(random(0))); 500];
    let of_noise = train(&noisy);
    assert_eq!(of_noise.len_bytes(), 1 + 32);
    for (changes, codebook) in
        [(&noisy, train(&reports(0..500))), (&repeated, train(&reports(0..500))), (&noisy, of_noise)]
    {
        assert!(bytes_each(changes, Some(&codebook)) <= bytes_each(changes, None));
    }
}

#[test]
fn a_batch_is_read_by_its_own_codebook_alone() {
    let batch = write(&reports(0..10), Some(&train(&reports(0..500))));
    assert!(read(&batch, None).is_err() && read(&batch, Some(&train(&reports(0..501)))).is_err());
    let bringing = train(&reports(0..500)).send_with(&batch);
    assert!(Codebook::brought_by(&batch).is_none());
    assert_eq!(read(&bringing, Codebook::brought_by(&bringing).as_ref()), Ok(reports(0..10)));
}

#[test]
fn a_sample_past_every_limit_gives_a_codebook_that_can_be_read() {
    let word =
        |at: u64| String::from_iter(noise(at).to_le_bytes()[..3].iter().map(|byte| char::from(b'a' + byte % 52 / 2)));
    let payload = |at: u64| {
        let (key, long) = (noise(at) % 3000, "x".repeat(250 + at as usize % 10));
        format!(r#"{{"k{key}":"{:032x}","{long}":"{} {}"}}"#, u128::from(noise(at)).pow(2), word(at), word(!at))
    };
    let changes = Vec::from_iter((0..60_000).map(|at| change(at, Payload::Inline(payload(at).into()))));
    let codebook = train(&changes);
    assert!(codebook.len_bytes() < 128 << 10, "{codebook:?}");
    assert!(bytes_each(&changes[..5], Some(&codebook)) < bytes_each(&changes[..5], None));
}

fn odd_payload() -> impl Strategy<Value = Payload> {
    let parts = ["{", "}", "[", "]", "\"", "\\", ":", ",", " ", "\0", "ü", "7", "status", "done", r#"{"at":""#];
    prop_oneof![
        8 => prop::collection::vec(prop::sample::select(parts.to_vec()), 0..12).prop_map(|it| Payload::Inline(it.concat().into())),
        2 => any::<Vec<u8>>().prop_map(|bytes| Payload::Inline(bytes.into())),
        1 => Just(Payload::Large { len: 1 << 20, hash: PayloadHash([3; 32]) }),
    ]
}

proptest! {
    #[test]
    fn any_payloads_come_back(sample in prop::collection::vec(odd_payload(), 0..200), odd in prop::collection::vec(odd_payload(), 0..4)) {
        let odd_changes = |payloads: Vec<Payload>| payloads.into_iter().zip(40..).map(|(payload, author)| change(author, payload));
        let codebook = train(&Vec::from_iter(reports(0..600).into_iter().chain(odd_changes(sample))));
        // There are so many usual ones that the code is shorter than zstd's.
        let changes = Vec::from_iter(odd_changes(odd).chain(reports(0..200)));
        let batch = write(&changes, Some(&codebook));
        prop_assert_eq!(batch[0], 2);
        prop_assert_eq!(read(&batch, Some(&sent(&codebook))), Ok(changes));
    }

    #[test]
    fn damage_to_a_codebook_or_a_batch_causes_no_panic(in_codebook: bool, from_end: usize, flip in 1..=255u8) {
        // So small that no section is compressed.
        let changes = vec![change(0, Payload::Inline(r#"{"a":["bc",1]}"#.into())); 20];
        let codebook = train(&changes);
        let (mut book, mut batch) = (codebook.send_with(&[]).to_vec(), write(&changes, Some(&codebook)).to_vec());
        let (damaged, reach) = if in_codebook { (&mut book, codebook.len_bytes() - 33) } else { (&mut batch, 40) };
        let at = damaged.len() - 1 - from_end % reach;
        damaged[at] ^= flip;
        let codebook = Codebook::brought_by(&book).unwrap();
        batch[1..5].copy_from_slice(&codebook.name());
        prop_assert_eq!(batch[0], 2);
        prop_assert!(read(&batch.into(), Some(&codebook)).ok().is_none_or(|read| read.len() <= changes.len()));
    }
}
