# A change that cannot work is accepted

**Found by** a model testing changes of the map, and one testing upgrades.

**Symptom.** `replace-node 1 2` stopped two owners of a space. A second change, or one just after an upgrade, filled the disks.

**Cause.** The checks looked at the present: the leavers still answered, the first change had taken no room yet, and spaces in old segments counted as empty.

**Fix.** A node whose address is taken over counts as down. Free space is reckoned after the change that is under way. The first census counts all segments, and commands wait for spaces that no node has measured.

**Cost.** A command waits up to 3 s for a new space. After an upgrade from 0.8.0, packing begins once the log has been read. What a change has already copied is counted twice.

**Test.** The cases `reshaping/replacing_two_co_owners…`, `reshaping/second_change_in_a_row…` and `upgrading/a_map_that_does_not_fit…`.
