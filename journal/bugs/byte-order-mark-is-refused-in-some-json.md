# A byte order mark is taken in some JSON and refused in other

**Found by** a model testing the clients.

**Symptom.** A patch over HTTP could begin with a mark. A selection, a batch and the bindings' `Content.JSON` could not, and the error pointed at a character that no editor shows.

**Cause.** Only the commands and the routes for one write decoded their text.

**Fix.** Every JSON body is decoded in that way, UTF-16 included. The library drops the mark from any patch, which covers the bindings. It refuses a patch in UTF-16 by name. Opaque bytes keep a mark. A row for `put_named` was missed at first, as a model testing the clients found.

**Tests.** `http::a_body_with_a_byte_order_mark…`, `local::a_patch_is_stored_without_its_byte_order_mark…`, and Python's `test_json_with_a_byte_order_mark…`.
