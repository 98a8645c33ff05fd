# One bad sector puts a node out, or stops its scrub

**Found by** a model testing nodes, with a disk whose sector fails until it is written whole.

**Symptom.** In the log's last page it made the node say `disk full` for good, and in a ledger or `format` it failed every start. In the parity it stopped the scrub, in silence. And five bad pages in a mebibyte set a refilled log apart, where eight are promised.

**Cause.** The kernel reads a page before it changes a part of it. All eight copies inside `format` share one page. A failed write of parity failed the whole sweep, which began again at the same place; a full disk did the same.
An extent began at any offset of the log, so each of its pages lay in two blocks of parity.

**Fix.** A write or truncation that meets a bad sector writes the page whole, apart from other writers of the file. A node keeps a spare `format`. The scrub goes on when parity cannot be written, and warns. A copy has parity of its own, whose blocks are its pages.

**What failed.** Writing the page whole passed on the simulated disk and did nothing on a real one, which wrapped the error of a write and so hid its number. Only the faulty block device showed that.

**Then.** An extent that 0.7.0 had installed inside a page still bore only four scattered pages in a mebibyte until it was packed, which in a short log was never. The census now has it packed at once, with all of the first segment that follows it.
Decoding each half of a block by itself would need no rewrite, but the symbols at the page's edge have a byte on either side. The test is `parity::a_copy_that_0_7_0_began_inside_a_page…` in `crates/store`.

**Test.** `parity` and `single_files` in `crates/node/tests/cluster`.
