# Commands hold up or fail each other

**Found by** a model testing the commands.

| symptom | cause | fix |
|---|---|---|
| a `get` took 37 s beside `put --wait` when `device run` started | the wait was part of the write, which a stopping host waits for, with its address withdrawn | the wait is a request of its own that any host answers. A stopping host serves reads until it goes |
| Ctrl-C on `watch` cut off another's large `put` | a signal gave writes 4 s | that time-out is gone. A second signal still ends the host |
| the owner's commands failed while root read the folder | the reader held the device's lock unknown to the others | it holds `write.lock`, so a host waits, and it gives way when it sees one |

**Cost.** New writes wait while a host that is stopping finishes a long one.

**Tests.** `handing_over` in `crates/cli/tests/device`.
