# What an app's operations cost

**Problem.** Nobody had timed each operation through each interface, in a small space and a large one.

## Figures

`cargo bench -p instep-sql` gives the Rust column, and `bindings/python/benchmarks/operations.py` the others. Each is one run of a release build, on a machine with more busy threads than cores.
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

## Left

Most of the time of listing all goes into making each entry's record or JSON. The first query after a large catch-up still takes seconds.
