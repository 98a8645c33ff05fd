# After a failed merge, opening deleted a sound run

**Found by** a model testing durability, which failed one fsync.

**Symptom.** All went on as usual. After the next clean restart, 20 of 20 confirmed orders were gone, and hundreds of other writes were listed as refused.

**Cause.** The merge had renamed `meta-22-25` into place before the fsync of its spare failed. The retry came after another flush, made `meta-23-26`, and deleted its inputs.
Opening took any run that began inside the one before for contained in it. So it kept 22-25 and deleted 23-26, the only copy of flush 26.

**Fix.** Opening works out the chain that leaves the fewest flushes without a sound run (`table/chain.rs`), and again if one of its runs turns out unsound. It deletes another run only if sound ones have all its flushes.
So a merged run whose end is unreadable no longer replaces its sound parts either. A failed merge also removes its output, which no erasure would reach, but nothing relies on that.

**Wrong guesses.** The first version opened every run. Three crash tests failed, since an input that was half deleted then counted as damage.
And it looked simpler to keep both runs, the later above the earlier. That gives the right values, but for borrowers: one in 23-26 needs its source in run 22, which 22-25 has dropped.

**Elsewhere.** A node's packs had the same mistake, if a failed job could not remove its output either. A pack replaced any that began inside it, even one that reached further. Such a pack now stays.

**Cost.** None.

**Test.** `failed_writes` and `the_pack_of_a_failed_job…` in `crates/store`; every set of runs over five flushes in `table/chain.rs`; the case `one_failed_fsync_in_a_merge…`.
