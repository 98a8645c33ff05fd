//! A member that has only the stub of a private object can confirm no guess at its content.

use instep_disk::SimDisk;
use instep_model::{Change, Heads, Kind, Payload};
use instep_replica::{Edit, Now, Put, Puts, Replica, Target};
use serde_json::json;

use crate::{
    alone::{Alone, SPACE, config, key},
    ty,
};

#[test]
fn the_right_guess_gives_the_head_of_a_public_object_and_not_of_a_private_one() {
    let mut alone = Alone::new(1);
    alone.select(&["note", "private/pay"]);
    let is_confirmed = ["note", "private/pay"].map(|name| {
        let made = alone.write_patch(Target::Create(ty(name)), json!({"rate": 41})).unwrap();
        let (parents, guess) = (Heads::one(made.object.as_change()), Payload::Inline(r#"{"rate":41}"#.into()));
        Change::sign(&key(8), made.object, parents, 1, Kind::Patch, guess).unwrap().id() == made.change
    });
    assert_eq!(is_confirmed, [true, false]);
}

#[test]
fn the_same_private_put_makes_another_head_each_time() {
    let head = |name, seed| {
        let (disk, now) = (SimDisk::new(seed), Now::ZERO);
        let mut alone = Alone { replica: Replica::open(disk.shared(), config(), seed, now).unwrap(), disk, now };
        alone.select(&[name]);
        let put = alone.replica.stager().put((SPACE, &ty(name), &"ada".parse().unwrap()), b"{}", Puts::default());
        let Ok(Put::Write(mut staged)) = put else { panic!("a first put writes") };
        alone.write(vec![Edit { target: staged.target, content: staged.contents.remove(0) }]).unwrap()[0].change
    };
    assert_eq!(["note", "private/pay"].map(|name| head(name, 1) == head(name, 2)), [true, false]);
}
