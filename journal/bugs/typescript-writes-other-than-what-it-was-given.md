# TypeScript writes other than what it was given

**Found by** a model testing the npm package as an app's author, before 0.11.0. **Fixed.**

**Symptom.** Each of these writes was confirmed. A photo whose buffer was used again had a mix of both contents, and one whose buffer was transferred was cut to 1 MiB. A second write from a generator was empty. An invalid `Date` removed its field. An `Error` became `{}`, and a `Buffer` in a field a list of numbers. `edit` of something without `heldHeads`, such as a raw row, overwrote like `change`.

**Cause.** Bytes were copied only as they were sent. The check of JSON looked at values only after their `toJSON`.

**Fix.** An array is copied at the call, so it takes twice its memory until it is stored. The others fail as `invalid`.

**Tests.** "bytes are written as they were at the call…" and "bad input gets an error…", in both hosts.
