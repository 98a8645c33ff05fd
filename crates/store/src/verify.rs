//! The full check of a stopped store.

use std::sync::Arc;

use instep_disk::{Disk, ForgivingDisk};
use instep_model::{Change, SpaceId, TreeId, TypeName, verify_changes};

use crate::{
    Config, Damage, Error, Layout, Result, Side, Store, StoreOf, device,
    folder::read_format,
    index::{TableId, restore_small_files},
    scrub::{Flaw, Witness},
};

/// How many changes or trees are checked between commits, and so how many signatures in one batch.
const STEP: usize = 4096;
const LISTED_PROBLEMS: usize = 100;

/// What [`verify`] found.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Report {
    /// How many trees were checked.
    pub trees: u64,
    /// How many changes were checked.
    pub changes: u64,
    /// How many problems there were. The store is sound if there were none.
    pub problem_count: u64,
    /// The first hundred, in words.
    pub problems: Vec<String>,
    /// What looks the same whether or not it is damage. A store with such notes is not known to be sound.
    pub notes: Vec<String>,
}

impl Report {
    /// Counts the damage that a node's store has met in its log, and that parity has been enough for.
    pub fn add_mended(&mut self, store: &Store) {
        if let blocks @ 1.. = store.mended_blocks() {
            self.add(format!("{blocks} blocks of the log fail their checksums; its parity is enough to mend them"));
        }
    }

    /// Counts a problem, and lists it if it is one of the first.
    pub fn add(&mut self, problem: String) {
        self.problem_count += 1;
        if self.problems.len() < LISTED_PROBLEMS {
            self.problems.push(problem);
        }
    }
}

/// The caller's check of a sound change.
type Check<'a> = &'a mut dyn FnMut(SpaceId, &TypeName, &Change) -> Option<String>;

/// Checks the signatures of one type's changes, and writes down its flaws.
struct Auditor<'a> {
    report: &'a mut Report,
    each: Check<'a>,
    space: SpaceId,
    ty: TypeName,
    unchecked: Vec<Change>,
    /// The trees that have a change which failed here.
    failed: Vec<TreeId>,
}

impl Auditor<'_> {
    fn add(&mut self, problem: impl std::fmt::Display) {
        self.report.add(format!("space {}, type {:?}: {problem}", self.space, self.ty));
    }

    fn check_batch(&mut self) {
        let changes = std::mem::take(&mut self.unchecked);
        let all_signed = verify_changes(&changes);
        for change in &changes {
            let signed = all_signed || change.is_signed();
            let problem = if signed { (self.each)(self.space, &self.ty, change) } else { Some("bad signature".into()) };
            if let Some(problem) = problem {
                self.add(format_args!("object {}, change {}: {problem}", change.tree(), change.id()));
                self.failed.push(change.tree());
            }
        }
        self.report.changes += changes.len() as u64;
    }
}

impl Witness for Auditor<'_> {
    fn reads_content(&self) -> bool {
        true
    }

    fn change(&mut self, change: Change) {
        self.unchecked.push(change);
        if self.unchecked.len() == STEP {
            self.check_batch();
        }
    }

    fn flaw(&mut self, flaw: &Flaw) {
        match flaw {
            Flaw::NoStub(id) => self.add(format_args!("object {id} has no sound stub")),
            Flaw::NoRoot(stub) => self.add(format_args!("object {} has no sound skip record", stub.id)),
            Flaw::History(stub, why) => self.add(format_args!("object {}: {why}", stub.id)),
            Flaw::Summary => self.add("the digest or the counts do not match the stubs"),
        }
    }
}

/// Checks a stopped node's or device's store in full, and drops what cannot be trusted so that the next sync refills it.
/// `each` sees every sound change, so that the caller can check large payloads, and returns a problem if there is one.
pub fn verify(disk: Arc<dyn Disk>, each: Check<'_>) -> Result<Report> {
    // A device waits for a sector that it cannot read in either copy. This is what gives it up.
    let disk = ForgivingDisk::shared(disk);
    let mut report = Report::default();
    for path in restore_small_files(&disk)? {
        report.add(format!("{path} is lost in both copies; the device's own records are enough to make it again"));
    }
    let (layout, salt, ..) = read_format(&*disk)?.ok_or_else(|| Error::Format("there is no store in it".into()))?;
    if layout == Layout::Device {
        let mut store = device::Store::open(disk, Config::device(salt))?;
        // Its damage is not taken, so that the device hears of it when it next starts.
        store.verify_index(&mut report, each)?;
        return finish(store, report);
    }
    let mut store = Store::open(disk, Config::node(salt))?;
    let rebuild = match store.verify_index(&mut report, each) {
        Err(Error::Damaged(why)) => {
            report.add(why.into());
            true
        }
        other => other.map(|()| store.take_damage().contains(&Damage::Index))?,
    };
    report.add_mended(&store);
    if rebuild {
        store.reset_index()?;
    }
    finish(store, report)
}

/// Mends what the check has found, durably.
fn finish<S: Side>(mut store: StoreOf<S>, mut report: Report) -> Result<Report> {
    while store.needs_scrub() {
        store.scrub(STEP)?;
    }
    // A merge that was the first to meet damage has failed. The report has that damage, and the merge is made again.
    store.take_job_error().filter(|error| !matches!(error, Error::Damaged(_))).map_or(Ok(()), Err)?;
    if store.has_lost_metadata() {
        report.add("some of the device's own records are lost in both copies; unsaved writes may be among them".into());
        store.forget_lost_metadata();
    }
    store.commit_durably()?;
    store.run_jobs();
    store.take_job_error().map_or(Ok(report), Err)
}

impl<S: Side> StoreOf<S> {
    fn verify_index(&mut self, report: &mut Report, each: Check<'_>) -> Result<()> {
        if self.opened_damaged {
            report.add("part of the index was unreadable, and will be made again".into());
        }
        let types = self.index.catalog.from(0).map(|(number, state)| (number, state.space, state.ty.clone()));
        for (number, space, ty) in types.collect::<Vec<_>>() {
            report.trees += self.summary(space, &ty).trees;
            let mut auditor = Auditor { report, each, space, ty, unchecked: Vec::new(), failed: Vec::new() };
            let mut ended = false;
            while !ended {
                ended = self.check_type(number, &mut { STEP }, &mut auditor)?;
                auditor.check_batch();
                for tree in auditor.failed.drain(..) {
                    self.index.stub(number, tree)?.map_or(Ok(()), |stub| self.drop_history(number, &stub))?;
                }
                self.commit()?;
                // No merge may hide a damaged block before it is reported.
                while let Some(job) = self.index.next_job(false) {
                    job.run();
                }
            }
        }
        self.index.table(TableId::Meta).scan(&[], &[]).read_through()?;
        self.index.table(TableId::Changes).scan(&[], &[]).read_through()?;
        self.index.table(TableId::Meta).check_spares();
        while !self.index.check_outbox_records(STEP, false)? {}
        if let files @ 1.. = self.index.folder.mends.count() {
            report.add(format!("{files} files are damaged; their second copies are enough to mend them"));
        }
        if let holes @ 1.. = self.index.holes() {
            report.add(format!("{holes} blocks of the index fail their checksums"));
        }
        Ok(())
    }
}
