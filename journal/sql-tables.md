# SQL tables on a device

**Problem.** "My open orders by due date" took 20 s over 300,000 work orders, since an app had to read every object. A table kept by hand from `changed` took 53 s to make, and each app had to get its crashes right.

## Choices

| question | chosen | the other way |
|---|---|---|
| Who updates the tables? | Each query, before it runs | A thread that follows events. Queries would still have to wait for it to see their own writes. It would write flash all day for tables that nobody reads, and a page that changes a hundred times between two queries is now written once. The price is a slow first query after a long absence, and rows of gone objects that stay on the disk until then. [Erasure](erasure.md) does not wait for that |
| What is durable? | The definitions, in a small file. The database is a cache with `synchronous = NORMAL` | One durable database. Damage would then lose the definitions, and every catch-up would cost a second fsync |
| How does a query name a field? | Any of three usual spellings, with an index for each [that is used](#one-spelling-at-first) | One index. SQLite matches expressions by their form, so `json_extract(value, '$.a')` would scan the table beside an index on `value->>'a'`, with no sign of why. Generated columns would change `SELECT *`. Rewriting the query needs a parser |
| What is `next`? | A hash of the result | A cursor of changes. It would wake a list for changes that its query does not show, and would not survive a rebuilt table |
| How is a write kept out? | A read-only connection, SQLite's own word that the statement only reads, and an authorizer | Any one alone. SQLite counts `ATTACH`, `BEGIN` and most pragmas as reading |

`changed` does not list an object when its write is saved. Events do, but they are told after their commit, so a query right after `wait_saved` could still have shown `unsaved`.
The rows that are marked are therefore checked again whenever the device's count of saves has moved. While a large backlog drains, that costs each query a pass over the backlog.

## Figures

`cargo bench -p instep-sql`, with 300,000 orders of about 190 bytes, one index of two fields and one searched field.

The first version took each object's name from its history, and so read every object twice. Making the table took 21 and 33 s, on a machine with several times more threads than cores.
With the name in the object's own read it took 14 s under like load. The profile was flat after that: finding stubs, hashing changes, copying.

In one run with cores to spare, making the table took 9.7 s. Medians from Rust were 0.25 ms for one crew's 47 orders, 0.04 ms for a search, and 2.2 ms for an edit and a query together. [The other interfaces](app-operations.md) were timed later.

## What a model found on real processes

| find | outcome |
|---|---|
| `complete` was true beside a pending table that was only joined by `USING`. SQLite's authorizer is not told of such columns | The tables are read from the query's program alone. Looking for their names in the text would take `ORDER BY` for a type `order` |
| After a restart on a full disk every query failed, since the log's index is a file | It is in memory |
| A table could not be dropped on a full disk | The database is removed then |
| One slow function call outlasts the limit of 10 s | Stated. SQLite cannot interrupt it |
| The first query after 99,000 new objects took 17 s, where making the table afresh took 3.3 s | A catch-up makes the table afresh once over a fifth of it has changed |

## Changing a table while it is in use

Adding one index made the table afresh, which took 18 s for 300,000 orders, and every query waited for that. A kill lost all of the work.

A table is now made in steps of one commit each: 1,024 rows, 4,096 search entries, or one index. Its stage is stored with the cursor. Indexes are named by what they cover, so a new definition only makes and drops the difference.
A query finds the tables that it reads from its program, and finishes only those. The same tells a waiting query whether it has to run again.

SQLite has one writer, and cannot make an index in parts.

| way for queries to get past that | result |
|---|---|
| a file for each table | a connection can attach 10, or 125 in a special build. Not built |
| filling an indexed copy of the table in steps | it is the rebuild that we wanted to end. Not built |
| a query reads the last commit if nothing that it reads has changed since | chosen. Otherwise it waits for one step |

One run of `cargo bench -p instep-sql` on an idle machine, with 300,000 orders:

| | seconds |
|---|---|
| making the table | 12.9 |
| adding an index; dropping it | 1.25 and 1.49; 0.12 |
| one index on a like table in plain SQLite 3.40 | 0.42 |
| the slowest count of another table meanwhile; the same with a write before each | 0.40; 0.53 |

So adding an index takes three times as long as in SQLite, since each field has three spellings. The slowest count waited for about one index even with no write of its own, which we had not expected.

That was a bug. Reading the last commit begins with a pragma that the readers' authorizer refused, and any failure there falls back to waiting for the writer. So it had never worked, and the test passed because its steps are short.
A test now holds the writer while it asks.

## One spelling at first

| way to one index, not three | result |
|---|---|
| rewrite the query to one spelling | it changes columns' names, and `json_extract` marks its result as JSON where `->>` does not. Not built |
| make the other two when a query first uses them | chosen. It goes by the query's text, which must have the same path for SQLite to match it. That query waits for one index |

Adding and dropping an index among 300,000 orders then took 0.48 to 0.52 s, beside 0.39 s in plain SQLite, in one run on a busy machine. Each changed row also has a third as many entries to update.

A query whose own tables have changed still waits for the index that is being made, as a write to plain SQLite would.

| way past that | why not |
|---|---|
| fill a `WITHOUT ROWID` table in steps, and then rename it to an index in the schema | its key cannot be null, and a missing field is |
| the same through SQLite's imposter tables | they are an interface for testing, and a mistake gives wrong results |
| make the index in a copy of the database | the copy takes as long again, and as much room |
| let the query interrupt the making | beside a busy app the index would never be made |
