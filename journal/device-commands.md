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
