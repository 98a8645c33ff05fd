# Python crashes at exit after an async call

**Found by** a model testing asyncio as an app's author, before 0.11.0. **Fixed.**

**Symptom.** A script whose last line is `asyncio.run(space.create(…))` ended with SIGABRT in 3 runs of 60 on a loaded machine. With calls still open it did so every time. No data was lost.

**Cause.** The thread that resumes a call was still in its callback when Python shut down. Python ends such a thread by unwinding, which Rust does not allow. With that mended, a SIGSEGV showed: freeing a suspended coroutine calls a callback that the last collection has cleared.

**Fix.** At exit the package waits for the callbacks that are running, allows no more, and keeps suspended calls alive. The script then passed 150 times of 150. An `atexit` function that was registered before `import instep` runs later, and gets `Closed` from async calls. Blocking ones work.

**Tests.** `test_a_program_ends_cleanly_with_calls_under_way`.
