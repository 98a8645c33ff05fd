# Bindings for Kotlin, Swift and Python

**Problem.** Three languages need the device library, and three hand-written bindings would drift apart.

| option | verdict |
|---|---|
| UniFFI attributes on `instep-device` itself | Not built. Its API has lifetimes, readers, generic pages and 32-byte ids, and every Rust user would compile UniFFI. |
| **A translating crate, `instep-ffi`** | Chosen. It repeats the field lists of the records, which is the price of ids as hex and JSON as text. |
| Async functions and callbacks | Not built. The library blocks, so they would need a thread per call, and Kotlin would need coroutines as a further dependency. Events are pulled with a cursor instead. |

Names avoid what those languages reserve: `close` (Kotlin's generated handles have one) became `shutdown`, and `type`,
`object`, `list` and `bytes` became `type_name`, `id`, `list_objects` and `open_bytes`.

UniFFI's Python attaches error and enum variants at run time, where a type checker cannot follow. The package's
`__init__.py` gives them plain names, and the tests and the example pass `mypy --strict`.

**Tools.** Debian 12 has Kotlin 1.3.31, too old to be worth trying, so CI takes Kotlin 2 from conda-forge and JNA 5.13 from
Debian. conda-forge's `kotlinc` wrapper fails outside an activated environment, so the compiler's own folder goes on PATH.
Neither source has a Swift compiler. Debian 13 has one: see [other platforms](platforms.md).

**The guide's programs are the tested ones.** CI cuts them out of the page and builds them as a reader would, outside the
checkout. That took 2.5 minutes with 4 jobs; separate example files would be quicker, but could differ from the page.

## The generator builds apart

As a program of `instep-ffi`, the generator made each `pip install` build the library a second time, and UniFFI's own code with full optimization: nine minutes.
It is now a crate of its own, whose large dependencies are not optimized. A cold build took about two minutes on a busy machine, 101 s of that in `uniffi_bindgen`.

Python's package mends the generated module in `_mending.py`. Its records' `repr` had no fields, and comparing one with `None` raised.
