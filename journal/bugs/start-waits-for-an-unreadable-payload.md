# A starting node waited for a payload whose only copy could not be opened

**Found by** a review of the rule for payloads.

**Cause.** A holder that failed to open the file answered that it could not tell, and that excuses nobody. A bad sector inside the file already counted as damage, but a wrong owner or a broken inode never ended.

**Fix.** A file that fails to open through a fault of its own is no copy. Its holder says so, and fetches the payload again if anybody has it. Otherwise the payload counts as lost, the start goes on, and the status is not healthy.
The file stays, and the search goes on, so the payload comes back when the fault is mended. A lack of descriptors or memory still tells nothing. A read that fails the file system's own checks now counts as damage too.

**Test.** `saving_stops/wiped_owner_waits_for_a_payload_that_cannot_be_opened` in `checks/bugs`, and `a_file_that_cannot_be_opened…` in `crates/payload`.
