# The pages of a history name a parent that is on no page

**Found by** a model that checked a record of clients' requests, and one that wrote an app against the manual.

**Symptom.** An edit of an older version arrived between two pages, and then a change that joined it. The second page had the join, and no page had the edit. Also, a list's `next` gave 404 once the object that ended the page was refused.

**Cause.** Each `next` was only an item, looked up in the state of the next call. A concurrent change can be replayed before it, and an object's type, by which lists go, is gone with the object.

**Fix.** A history's `next` names the first page's heads by a hash, and a position among their changes (`read/bookmarks.rs`). The replay order of an earlier history is today's without the newer changes, so no copy is kept. The heads are remembered for the last 1,024 such readings, and are not needed while they are today's. Otherwise the answer is `cursor_expired`. The type of an object that ends a page is remembered likewise, and after a restart is taken from the refused list.

The cursor has to fit the 32 bytes of a change's id, which callers' types fix. Keeping the real id and remembering heads beside it fails when two readers end a page on the same change. Only detecting the reordering would have failed readers of any busy object.

**Tests.** `reads::cases::the_pages_of_a_history…`, `a_list_goes_on…`, and the property test in `reads`.

**Cost.** A history's `next` is no longer a change's id. A change's id is still taken as `after`, in today's order.
