//! The ledger's bytes: a list of tagged sections, so that a part of the node can add or drop one without a new format.
//!
//! A section that is missing has the value that [`Ledger::new`] gives it. One that this release does not know is skipped
//! if its tag is odd. If that is even, the node must not run without it, and so does not start.

use std::collections::BTreeMap;

use bytes::Bytes;
use instep_model::{DeviceId, NodeIndex};
use instep_wire::{encode, read};

use super::{FormerSpaces, Ledger, PayloadState, Relics};
use crate::map::Layout;

type Tag = u16;
/// The sections, by tag.
pub(super) type Sections = BTreeMap<Tag, Bytes>;

/// The node's key and number, and its layout. No ledger is without them.
const IDENTITY: Tag = 0;
type Identity = (DeviceId, NodeIndex, Layout);
/// The tags of sections that a release has written, and that are no longer needed. No tag is used again.
const RETIRED: [Tag; 2] = [42, 44];

/// Gives each field of the ledger and of its parts a section. A field that is in no list does not compile.
macro_rules! sections {
    (
        stored { $($tag:literal => $field:ident,)* }
        $($part:ident: $Part:ident { $($inner_tag:literal => $inner:ident,)* $(unstored $skipped:ident,)* })*
        ; unstored { $($other:ident,)* }
    ) => {
        pub(super) fn write(ledger: &Ledger) -> Sections {
            let Ledger { id, index, layout, $($field,)* $($part: $Part { $($inner,)* $($skipped: _,)* },)* $($other: _,)* } = ledger;
            Sections::from([
                (IDENTITY, encode(&(id, index, layout))),
                $(($tag, encode($field)),)*
                $($(($inner_tag, encode($inner)),)*)*
            ])
        }

        #[deny(unreachable_patterns, reason = "two sections must not share a tag")]
        fn read_section(ledger: &mut Ledger, tag: Tag, bytes: &[u8]) -> Option<()> {
            match tag {
                IDENTITY => {}
                $($tag => ledger.$field = read(bytes).ok()??,)*
                $($($inner_tag => ledger.$part.$inner = read(bytes).ok()??,)*)*
                _ if !tag.is_multiple_of(2) || RETIRED.contains(&tag) => {}
                _ => return None,
            }
            Some(())
        }

        #[test]
        fn the_bytes_are_as_pinned() {
            let golden = instep_golden::Golden::default().add::<Identity>();
            $(let golden = golden.add_field(stringify!($tag => $field), |ledger: &Ledger| &ledger.$field);)*
            $($(let golden = golden.add_field(stringify!($inner_tag => $inner), |ledger: &Ledger| &ledger.$part.$inner);)*)*
            golden.check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/ledger.txt"));
        }
    };
}

sections! {
    stored {
        2 => confirmed,
        4 => agreement,
        6 => boots,
        8 => unmet_boots,
        10 => synced,
        12 => saved,
        18 => cursors,
        20 => witnessed,
        22 => owed,
        24 => lossy,
        26 => lost_boots,
        32 => copied,
        34 => sealed_at,
        36 => settled,
        38 => pledges,
        40 => losses,
        48 => stranded,
        50 => floors,
        60 => ending,
        62 => claims,
        71 => highest_node,
        75 => backups,
        101 => head_start,
        161 => backup_keys,
        171 => deposits,
        173 => slept_to,
    }
    payloads: PayloadState {
        14 => held,
        16 => lacked,
        52 => lost_sets,
        91 => lost_records,
    }
    former: FormerSpaces {
        30 => dropped,
        46 => leftovers,
        47 => kept,
        73 => are_watched,
    }
    relics: Relics {
        28 => holes,
        unstored keepers,
    };
    unstored {
        places,
        topology,
    }
}

/// `None` if that takes a later release.
pub(super) fn read_all(sections: &Sections) -> Option<Ledger> {
    let (id, index, layout): Identity = read(sections.get(&IDENTITY)?).ok()??;
    let mut ledger = Ledger::new(id, index, layout);
    for (tag, bytes) in sections {
        read_section(&mut ledger, *tag, bytes)?;
    }
    Some(ledger)
}

#[test]
fn a_section_may_be_missing_or_longer_and_only_an_odd_one_unknown() {
    let stored = include_bytes!("../../tests/fixtures/ledger-format-4-closed-and-copying");
    let (_, ledger) = super::file::parse(stored).unwrap().unwrap();
    let read_with = |tag, bytes: Option<Bytes>| {
        let mut sections = write(&ledger);
        sections.remove(&tag);
        sections.extend(bytes.map(|bytes| (tag, bytes)));
        read_all(&sections)
    };
    assert_ne!(ledger.synced, 0);
    assert_eq!(read_with(10, None), Some(Ledger { synced: 0, ..ledger.clone() }));
    assert_eq!(read_with(10, Some(encode(&(ledger.synced, "later")))).as_ref(), Some(&ledger));
    assert_eq!(read_with(1001, Some(encode(&"later"))).as_ref(), Some(&ledger));
    assert_eq!(read_with(1000, Some(encode(&"later"))), None);
    assert_eq!(read_with(IDENTITY, None), None);
}
