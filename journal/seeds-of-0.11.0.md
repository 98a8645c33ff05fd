# Seeds of 0.11.0

Any change to the protocol alters a seed's course, so each seed names its commit, and each cause has a scripted test.

## Seeds that failed on 0.10.0

Six of 5,000 new seeds failed at ad5eec24.

| seed | symptom | cause |
|---|---|---|
| 12301280, 12302895, and the earlier 10014141 | a node "has set apart a log that nobody harmed" | **[The simulator's](bugs/simulator-forgets-the-damage-in-a-copy.md).** It put back a damaged copy of a disk, and took that for sound |
| 12304056 | a tablet keeps erased content | **[The same as 10021326](bugs/dropped-content-file-comes-back-after-a-power-cut.md).** The tablet lost power just after it had dropped a type. With only the flush's bound changed, the seed passes |
