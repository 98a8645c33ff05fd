use std::sync::Arc;

use instep_disk::{Disk, SimDisk};
use instep_model::{Body, DeviceId, Heads, Kind, Root, Signature};
use instep_store::{Config, Packed};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;

const SPACE: SpaceId = SpaceId([1; 32]);

fn order() -> TypeName {
    TypeName::new("order").unwrap()
}

struct Orders {
    store: Store,
    random: SmallRng,
}

impl Orders {
    fn new(disk: Arc<dyn Disk>, segment_bytes: u64) -> Self {
        let store = Store::open(disk, Config { segment_bytes, ..Config::node(0) }).unwrap();
        Self { store, random: SmallRng::seed_from_u64(1) }
    }

    /// Starts or edits a random one of so many `trees`, again and again.
    fn write(&mut self, changes: usize, trees: u128) {
        let Self { store, random } = self;
        for _ in 0..changes {
            let (author, nonce) = (DeviceId([2; 32]), random.random_range(0..trees).to_le_bytes());
            let root = Root { space: SPACE, ty: order(), author, nonce };
            let tip = store.stub(SPACE, &root.ty, root.id()).unwrap().unwrap_or_default().held;
            let parents = if tip.last.is_some() { tip.heads.clone() } else { Heads::one(root.id().as_change()) };
            let readings = Vec::from_iter((0..50).map(|_| random.random_range(0..30) * 31));
            let payload = Payload::Inline(format!(r#"{{"readings":{readings:?}}}"#).into());
            let signature = Signature(std::array::from_fn(|_| random.random()));
            let body = Body { parents, author, time_ms: 0, kind: Kind::Patch, mark: None, payload, signature };
            let change = Change::new(root.id(), body).unwrap();
            let logged = store.log_change(SPACE, &root.ty, Some(&root), &tip, &change, 0).unwrap();
            store.log_sync_job().unwrap().run();
            store.index_change(&logged).unwrap();
            store.commit().unwrap();
            store.run_jobs();
        }
    }

    fn pack(&self) {
        loop {
            let (job, ticket) = self.store.pack_job(0);
            job.run();
            if ticket.take().unwrap().unwrap() == Packed::Nothing {
                return;
            }
        }
    }

    fn end(&self) -> Offset {
        self.store.summary(SPACE, &order()).changed
    }

    fn page(&self, edge: Offset, stale: Option<Stale>, max_bytes: usize) -> Stale {
        let plan = Plan::new(&self.store, SPACE, &order(), (Prefix::MIN, Prefix::MAX), edge);
        Stale { page: plan.make(stale, max_bytes).unwrap(), edge }
    }
}

fn contents(Stale { page, .. }: &Stale) -> (&[u8], u64, u64) {
    (&page.pieces[0].batch, page.pieces[0].through, page.trees)
}

#[test]
fn a_page_that_is_built_from_a_stale_one_is_the_same_and_reads_only_what_is_new() {
    let disk = SimDisk::new(0);
    let mut orders = Orders::new(disk.shared(), 100_000);
    orders.write(1000, 50);
    orders.pack();
    // The second size cuts the page short.
    for max_bytes in [1 << 20, 100_000] {
        let mut page = orders.page(orders.end(), None, max_bytes);
        // Nothing; edits; new trees; one tree that grows too long for a page; an edit beside that.
        for (changes, trees) in [(0, 50), (20, 50), (20, 1000), (70, 1), (1, 50)] {
            orders.write(changes, trees);
            let at_first = disk.reads();
            page = orders.page(orders.end(), Some(page), max_bytes);
            let between = disk.reads();
            assert!(contents(&page) == contents(&orders.page(orders.end(), None, max_bytes)));
            assert!(between - at_first <= changes as u64 && disk.reads() - between > 150);
        }
    }
}

#[test]
fn a_page_has_nothing_from_beyond_its_edge() {
    let mut orders = Orders::new(SimDisk::new(0).shared(), 100_000);
    orders.write(100, 30);
    let stale = orders.page(orders.end(), None, 1 << 20);
    orders.write(20, 40);
    let page = orders.page(orders.end(), None, 1 << 20);
    orders.write(100, 60);
    for stale in [None, Some(stale)] {
        assert!(contents(&page) == contents(&orders.page(page.edge, stale, 1 << 20)));
    }
}
