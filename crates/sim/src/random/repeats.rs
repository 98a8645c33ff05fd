//! An old copy of a tablet's folder repeats a keyed write, and puts it in another period than the original.

use instep_replica::{SaveState, Target};

use super::Run;
use crate::{app::type_name, secs};

const TYPE: &str = "form";

impl Run {
    /// Plays it all, from a world at rest to another. The repeat has to be refused, whatever faults strike meanwhile.
    pub(super) fn repeat_in_another_period(&mut self) {
        self.keep_roles_and_refusals();
        if self.world.record.is_restored() {
            return;
        }
        self.count(format_args!("SecondObject"));
        self.rest();
        let world = &mut self.world;
        let space = world.create_space();
        let tablet = world.join(space, &[TYPE]);
        world.sync(tablet);
        let copy = world.disk(tablet).snapshot();
        let rule = world.retain(tablet.space, TYPE, Some(secs(1_000_000)), false);
        world.wait_saved(rule);
        world.sync(tablet);
        let write = world.plan_keyed(vec![(Target::Create(type_name(TYPE)), None)]);
        world.write_keyed(tablet, &write).expect("a sound tablet writes");
        world.sync(tablet);

        world.isolate(tablet);
        world.restore(tablet, &copy, false);
        world.start(tablet);
        let repeat = world.start_second_object(tablet, &write);
        world.reconnect(tablet);
        self.strike();
        self.pass_time();
        self.rest();
        assert!(!self.world.is_saved(repeat), "one key has made two objects");
        let state = self.world.replica(tablet).save_state(tablet.space, repeat);
        assert!(matches!(state, Ok(SaveState::Refused(_))), "the repeat is {state:?}");
    }
}
