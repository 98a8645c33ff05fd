# What an app's operations cost

**Problem.** Nobody had timed each operation through each interface, in a small space and a large one.

## Figures

`cargo bench -p instep-sql` gives the Rust column, and a script in Python the others. Each is one run of a release build, on a machine with more busy threads than cores.
A second run of the large space, under more load, took up to 2.7 times as long to read, and 30 times as long for one write. So only large differences mean anything. Each cell is in ms, with 1,000 orders and then 300,000.

| operation | Rust | Python | HTTP | command |
|---|---|---|---|---|
| get | 0.005; 0.009 | 0.04; 0.04 | 0.59; 0.54 | 11; 10 |
| status | 0.005; 0.005 | 0.02; 0.02 | 0.26; 0.26 | 14; 8 |
| indexed query | 0.04; 0.16 | 0.11; 0.12 | 0.59; 0.79 | 14; 9 |
| list conflicts | 0.28; 109 | 0.20; 78 | 0.69; 68 | 17; 86 |
| list all | 0.17; 122 | 8; 2,600 | 3; 1,400 | 21; 3,700 |
| feed of all, with values | 13; 3,100 | 18; 6,300 | 15; 5,700 | 50; 7,900 |
| edit | | 3.7; 1.3 | 6.1; 4.4 | 27; 15 |
| take a photo of 1 MB | 18; 16 | 24; 12 | 27; 18 | 60; 27 |

HTTP and the command include the time that Python takes to parse their JSON.

One later run at 300,000 gave these for Python, HTTP and the command: a query 0.11, 0.33 and 8.3 ms; conflicts 77, 74 and 87; listing all 1,755, 954 and 1,556. Making the table took 9.7 s.

## The gaps that were closed

| gap, at 300,000 | cause | now |
|---|---|---|
| Listing conflicts took 5 s | It read every history | A stub has a bit that says that its history never forked. Only the other objects are read: 0.1 s. Objects that 0.8.0 or earlier stored lack the bit, and are still read |
| The first query after a large catch-up took longer than making the table | It replaced rows one by one, in every index | The table is made afresh once over a fifth has changed. With 5%, 20% and 33% changed the query took 3.2, 8.9 and 9.0 s, and making the table 10 s |
| `ls` took 3.5 times as long as the HTTP list | It read each object to learn whether it is deleted | The index says so: 2.5 times, in the second run |

A stored list of conflicts would make that listing independent of the space's size. Every path that stores, drops or restores a history would have to keep it right, while the bit travels with the stub.

## Every call, beside SQLite

`bindings/python/benchmarks/operations` now has them all. This is one run on a machine with more busy threads than cores, so a column can be off by a factor of two, and by more where it waits for fsyncs.
It has the changes to contents and indexes below, and not the other two. With 1,000 orders, only the calls that go through all of them differ.

| ms, with 300,000 orders | Rust | Python | HTTP | command | SQLite |
|---|---:|---:|---:|---:|---:|
| get | 0.021 | 0.104 | 0.521 | 14.617 | 0.006 |
| get by name | 0.008 | 0.087 | 0.452 |  |  |
| get, of 5,000 changes | 0.125 | 0.181 | 0.601 | 20.454 |  |
| entry | 0.002 | 0.036 |  |  |  |
| history, 1,000 changes | 3.266 | 13.113 | 8.384 |  |  |
| changes since | 0.014 | 0.080 | 0.428 | 20.650 |  |
| read a photo of 1 MB | 0.240 | 3.358 | 0.923 | 24.163 | 0.080 |
| list 1,000 | 0.490 | 12.409 | 3.536 |  | 0.385 |
| list all | 226 | 4,073 | 1,734 | 3,770 | 193 |
| list conflicts | 132 | 128 | 136 | 281 |  |
| changed, 1,000 | 0.988 | 10.912 | 6.326 |  |  |
| feed of all, with values | 5,222 | 8,995 | 7,870 | 15,618 | 390 |
| status | 0.006 | 0.035 | 0.128 | 24.955 |  |
| unsaved | 0.001 | 0.022 | 0.107 | 22.506 |  |
| refused | 0.001 | 0.022 | 0.102 | 20.099 |  |
| events | 0.001 | 0.036 |  |  |  |
| indexed query | 0.060 | 0.269 | 1.034 | 21.420 | 0.041 |
| search | 0.046 | 0.185 | 0.538 | 22.130 | 0.019 |
| keep the same table | 0.004 | 0.065 | 0.260 | 24.424 |  |
| add and drop an index | 518 | 477 | 404 | 922 | 387 |
| make the table | 9,326 | 11,539 |  |  | 2,476 |
| create | 1.031 | 3.804 | 7.024 | 34.258 | 0.232 |
| create with a key | 1.397 | 4.183 | 9.667 | 35.423 |  |
| put by name | 1.280 | 3.325 | 5.288 | 43.888 |  |
| create and delete | 1.950 | 12.878 | 7.632 | 76.565 |  |
| edit | 1.188 | 2.771 | 3.145 | 35.916 | 0.352 |
| edit, until saved | 5.253 | 13.041 | 12.003 | 50.143 |  |
| sync | 0.955 | 1.753 | 2.624 | 35.212 |  |
| fetch | 2.094 | 1.704 | 3.105 |  |  |
| pin and unpin | 2.935 | 10.342 | 15.215 | 53.837 |  |
| select | 0.707 | 1.446 | 6.001 | 28.129 |  |
| pause and go on | 1.061 | 4.729 | 58.929 | 59.074 |  |
| retry the refused | 0.019 | 0.012 | 1.203 | 24.611 |  |
| take a photo of 1 MB | 6.270 | 20.692 | 50.325 | 65.830 | 6.698 |
| batch of 1,000 | 38.707 | 76.266 | 92.928 |  | 20.103 |
| open, get and close | 200 | 51.761 |  | 279 | 0.144 |
| import all, until saved | 20,756 | 21,058 | 42,084 | 39,899 | 5,227 |
| contents, of 5,000 changes |  |  | 0.656 |  |  |
| list 1,000, with values |  |  | 16.913 |  | 3.964 |

SQLite's import includes making the rows here. The tool has since left that out.

| gap | cause | now |
|---|---|---|
| Contents of long histories took 20 times as long as `get` | [It read them whole](bugs/contents-reread-whole-histories.md) | the same as `get` |
| Adding an index took 3 times as long as in SQLite | [It made three](sql-tables.md#one-spelling-at-first) | 1.3 times |
| Listing 1,000 from Python took 6.0 ms, and from Rust 0.4 | The generated code makes twenty calls for an entry | One regular expression reads a usual entry |
| A quarter of `ls` went into spelling ids | `hex::encode` builds its text letter by letter | They are spelt in place, for every interface |

Python's arguments are now also gathered in one buffer, where each number took a call through `ctypes`.

Three runs of each release in turn on an idle machine, with 300,000 orders and all files in memory. These are medians, in ms. The command is that of [the tablet's rows](tablets-on-wi-fi.md#against-0100).

| | 0.10.0 | a0eaa863 | SQLite | over SQLite's | target |
|---|---:|---:|---:|---:|---|
| list 1,000, from Python | 9.1 | 2.4 | 0.32 | 7.6 | 6: **missed** |
| list all, from Python | 3,210 | 1,075 | 160 | 6.7 | |
| list all, by `ls` | 2,042 | 2,137 | 160 | 13 | |
| import until saved, from Python | 18,840 | 16,668 | 2,495 | 6.7 | 12 |
| the same by the command | 16,114 | 18,230 | 2,495 | 7.3 | 12 |
| add and drop an index, from Python | 19,489 | 393 | 358 | 1.1 | 2 |
| contents of 5,000 changes, over HTTP | 15 | 0.58 | | | |

SQLite lists only ids here. With values it took 0.87 ms in another run. 0.10.0 meets the import's target too against this load of SQLite, whose keys are random, so that is no gain of ours. Spelling ids in place shows no gain in `ls` or over HTTP.

## Left

- Reading all values takes 15 µs an object, which is 13 times SQLite's, and is most of making a table. Its profile is flat: finding the stub, one read, checking the hash, parsing and writing the JSON.
- An import takes about 110 µs of CPU time an object, of which 42 are on the driver. That profile is flat too.
- Opening a device is mostly fsyncs of its folders.
- The first query after a large catch-up still takes seconds.
