# How commands reach a device, and how files become objects

## Commands with and without `device run`

A device's store can be open in one process only. Yet `instep put` has to work while `device run` is up, while it is
not, and while `instep watch` runs in another terminal.

| option | why not, or why |
|---|---|
| call the library, and fall back to HTTP if the folder is locked | every command twice, and a long `watch` would still lock the others out |
| start a background daemon on first use | it leaves a process behind |
| wait for the lock | `watch` and `sync` can hold it for ever |
| **always use the HTTP API, and serve it in-process if nobody does** | one path, which tests the API too; it needs a handover when the host ends |

Only the last was built; the others were rejected on these grounds, not by measurement. Its cost is small: through
HTTP a read takes about 0.06 ms, against some 30 ms to start a process and open a device.

The hard part is a host that ends under its clients. A connection that is reset does not say whether the write was made,
so writes cannot be repeated. Each write therefore holds a shared file lock, and the host withdraws its address and then
waits for that lock. Reads hold nothing and are repeated: pages by cursor, payloads by `Range`. Holding the lock for reads
too would deadlock pipelines such as `instep export --records - | while read ...; do instep put ...`. For the same
reason `put` copies a pipe aside before it starts its request.

A Unix socket was passed over because its path may have only about 100 bytes. With TCP a dead host's address could
belong to a stranger, so the address counts only while its file is locked.

Two mistakes in the first version:

- The address was first written to a new file and renamed. On a full disk no command could then run, not even the
  `select` that frees space. It is now overwritten in place.
- `sync` compared the number of refused changes before and after. A device offers its queued writes as soon as it opens,
  so a refusal could come before the first count. The host now counts refusals from the start.

## Files and records

A file is two changes: a JSON label with its path, and then its bytes. A header inside the payload would have made
`get` and every other reader strip it. The cluster saves changes one by one, so another device can hold the label
before the bytes. The label's `$file` mark lets `export` fail on that, where it would otherwise write a small JSON file
and call it done.

A merge patch drops `null` fields, and a parsed value loses the order of fields and the digits of long numbers. So the
export of a record with one patch is that patch's text.

Records go in batches of 2,000 after the whole file has been checked. One atomic batch would need the whole file in
memory, and hold up the device meanwhile. The price is that an interrupted import is partial, so it prints how to finish.

## Speed

From `cargo bench -p instep --bench operations`, one run each, on 32 cores that other work kept at a load of 60 to 80.

| gap | cause | change | before | after |
|---|---|---|---|---|
| import of 10,000 files, 145 MB | an fsync for each payload over 16 KiB, one after another | 8 threads, with batches of 512 KiB | 8.7 s | 2.4 s |
| paging through a history of 20,000 changes | every page walked the whole tree | the replica keeps its last walk | 1.1 s | 0.12 s |
| reading that object's value again | the same | the same | 58 ms | 0.2 ms |
| import of records | half of the profile was signing, on one thread | the library signs a batch on several | 18,000 a second, of 200,000 | 16,000 a second, of 1,000,000 |

The last row shows no gain, but its two runs are not alike, and every core was taken. Sending several batches of records
at once was passed over: after a failure the imported records would no longer be the first ones, and `--skip` relies on
that. A wrong guess: export looked bound by writing files, but two thirds of its profile was in the server, much of it
looking each object up three times across 67 types. It now takes small payloads from the history that it has read.

## Speed at 0.1.0

This takes minutes, and about 20 GB of disk.

```sh
cargo bench -p instep --bench operations -- --objects 1000 --objects 1000000 --payload-mib 4096 --synced-mib 1024
```

These figures come from a 32-core machine that other work kept at a load of 60 to 90, so expect better on a quiet one.
Three nodes ran beside the device, on the same disk. Short operations are medians, and long ones single runs. Each space
also holds 10,000 files (145 MB) and one object with 20,000 changes. A dash is not measured.

| operation | 1,000 records | 1,000,000 records |
|---|---:|---:|
| `get`, opening the device; beside `device run` | 32 ms; 14 ms | 65 ms; - |
| `put`, opening the device; with `--wait` | 56 ms; 70 ms | 69 ms; 78 ms |
| HTTP get; put; put until saved | 0.07 ms; 2.8 ms; 11 ms | - |
| `ls` of the records | 44 ms | 3.9 s |
| `log` of 20,000 changes; through HTTP | 0.62 s; 0.12 s | 0.65 s; - |
| `import --records`; the `sync` after it | 89 ms; 0.10 s | 64 s; 21 s |
| `export --records` | 72 ms | - |
| `import` of the files; `export` | 2.4 s; 2.4 s | 4.4 s; - |
| a new device's `sync` of everything | 1.1 s | 26 s |
| `verify`; narrowing all of it away | 1.4 s; 2.9 s | - |

A device indexes its unsaved changes in memory, so an import that outruns the cluster grows: the million records peaked at 356 MB.

| a 4 GiB payload, on tmpfs | time | added memory |
|---|---:|---:|
| for comparison, copying the file | 2.8 s | |
| `put`; `get` | 4.2 s; 10.2 s | 4 MB; 5 MB |
| HTTP put; get | 8.4 s; 5.0 s | 2 MB; 5 MB |
