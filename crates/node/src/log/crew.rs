//! Work that one turn shares among threads, and waits for.
//!
//! The node starts no thread. A driver that has some to spare makes the saving thread a member of a `rayon` pool. Otherwise
//! the pieces run one after another, as they do in the simulator, with the same result.

/// Works on every item. It waits only for those that another thread has begun.
pub(crate) fn each<T: Send>(items: &mut [T], work: impl Fn(&mut T) + Sync) {
    if rayon_core::current_thread_index().is_none() {
        return items.iter_mut().for_each(work);
    }
    let work = &work;
    rayon_core::scope(|scope| items.iter_mut().for_each(|item| scope.spawn(move |_| work(item))));
}
