//! Keeping to the device's grant, so that a write which the nodes would refuse fails at once.

use instep_model::{Right, Role, TreeId, TypeName};
use instep_wire::Record;

use crate::{Error, Result, core::Core, outbox::Local};

impl Local {
    /// A join gets the membership from its start, and only a device that it names is served.
    fn knows_members(&self, core: &Core) -> bool {
        self.trees.members().has_named(&core.config.key.id()) && self.trees.has_members(core)
    }

    /// What the device may write in a type. Until it knows, it leaves that to the nodes.
    fn right(&self, core: &Core, ty: &TypeName) -> Right {
        let (members, me) = (self.trees.members(), core.config.key.id());
        match members.right(&me, ty) {
            _ if members.name().is_none() => Right::Write,
            _ if self.is_denied => Right::None,
            right if right == Right::Write || self.knows_members(core) => right,
            _ => Right::Write,
        }
    }

    pub(super) fn check_right(&self, core: &Core, ty: &TypeName, needed: Right) -> Result<()> {
        let is_writer = || !self.is_denied && self.trees.members().role(&core.config.key.id()) >= Some(Role::Writer);
        match self.right(core, ty) {
            right if right >= needed => Ok(()),
            Right::Create => Err(Error::CreateOnly(ty.plain())),
            _ if is_writer() => Err(Error::TypeNotPermitted(ty.plain())),
            _ => Err(Error::NotPermitted),
        }
    }

    /// A private type can begin only in a space that allows that. Writes to one from the time of 0.10.0 are queued, and wait.
    pub(super) fn check_private_is_allowed(&self, core: &Core, ty: &TypeName) -> Result<()> {
        let is_barred = ty.is_private()
            && !self.trees.members().allows_private()
            && self.knows_members(core)
            && !core.store.types(self.id).any(|(other, it)| it.trees > 0 && other.plain_str() == ty.plain_str());
        if is_barred { Err(Error::PrivateNotAllowed(ty.plain())) } else { Ok(()) }
    }

    /// Fails as a write to `ty` would that needs this right.
    pub fn check_may_write(&self, core: &Core, ty: &TypeName, needed: Right) -> Result<()> {
        self.check_writable(core, ty)?;
        self.check_right(core, ty, needed)
    }

    /// Checks the first change of a named or keyed object. If the object exists, that is an edit.
    pub(super) fn check_second_start(&self, core: &Core, ty: &TypeName, tree: TreeId) -> Result<()> {
        let may_edit = self.check_right(core, ty, Right::Write);
        if may_edit.is_err() && !self.outbox.trees.contains_key(&tree) && core.store.stub(self.id, ty, tree)?.is_none()
        {
            return Ok(());
        }
        may_edit
    }

    /// How many of a lost tree's first `records` have to go back as one batch. If this device and their author may at most
    /// create the object, the nodes take them in no other way.
    pub(super) fn first_batch_len(&self, core: &Core, records: &[Record]) -> usize {
        let [Record { ty, change: first, .. }, rest @ ..] = records else { return 0 };
        let members = self.trees.members();
        if members.right(&first.author, ty).max(members.right(&core.config.key.id(), ty)) != Right::Create {
            return 0;
        }
        1 + rest.iter().take_while(|it| it.change.author == first.author && !it.change.is_first()).count()
    }
}
