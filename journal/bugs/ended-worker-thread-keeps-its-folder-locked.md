# A worker thread that is ended keeps its folder locked

**Found by** a model testing the npm package as an app's author, before 0.11.0. **Fixed.**

**Symptom.** After `worker.terminate()`, no thread of that process could open the device again.

**Cause.** The session held its open calls, and each of those held the session.

**Fix.** Dropping the addon cancels its calls.

**Tests.** "a worker thread that is ended lets go of its folder".
