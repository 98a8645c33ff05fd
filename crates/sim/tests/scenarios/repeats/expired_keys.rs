//! Keyed batches whose last object, which has the key's record, expires before the rest.

use instep_replica::{Error, Keyed, Target};
use instep_sim::{Options, Tablet, World, secs};

use crate::{
    cluster,
    retention::{expire_all, retain},
};

fn create(ty: &str) -> Target {
    Target::Create(ty.parse().unwrap())
}

/// A space that keeps checks for a while, and vans for ever.
fn yard() -> (World, Tablet) {
    let (mut world, space, _) = cluster(Options { check_each_step: false, ..Options::small(0) });
    let tablet = world.join(space, &["van", "check"]);
    retain(&mut world, space, "check", true);
    world.sync(tablet);
    (world, tablet)
}

#[test]
fn a_batch_whose_other_write_would_have_no_effect_is_not_taken_for_new() {
    for (starts_van, edits) in [(false, 0), (false, 2500), (true, 0)] {
        let (mut world, tablet) = yard();
        let van = world.create(tablet, "van").object;
        for count in 0..edits {
            world.patch(tablet, van, None, format!(r#"{{"count":{count}}}"#));
        }
        let first = if starts_van { create("van") } else { Target::Append { object: van, parents: None } };
        let writes = vec![(first, None), (create("check"), None)];
        let write = world.plan_keyed(writes.clone());
        assert!(matches!(world.write_keyed(tablet, &write), Ok(Keyed::New(_))));
        world.sync(tablet);
        assert!(matches!(world.write_keyed(tablet, &write), Ok(Keyed::Repeated(_))));
        expire_all(&mut world, tablet.space);
        world.sync(tablet);

        let again = world.write_keyed(tablet, &write);
        assert!(matches!(&again, Err(Error::Invalid(why)) if why.contains("needs a new key")), "{again:?}");
        let with_new_key = world.plan_keyed(writes);
        assert!(matches!(world.write_keyed(tablet, &with_new_key), Ok(Keyed::New(_))));
    }
}

#[test]
fn a_key_with_a_time_stays_expired_when_keep_is_lengthened_or_lifted() {
    for keep in [Some(secs(86_400 * 365)), None] {
        let (mut world, tablet) = yard();
        let write = world.plan_keyed(vec![(create("check"), None)]).at(world.true_time_ms());
        world.write_keyed(tablet, &write).unwrap();
        world.sync(tablet);
        expire_all(&mut world, tablet.space);
        let rule = world.retain(tablet.space, "check", keep, true);
        world.wait_saved(rule);
        world.sync(tablet);
        let again = world.write_keyed(tablet, &write);
        assert!(matches!(again, Err(Error::Invalid(_))), "{again:?}");
    }
}
