# One state for each batch on its way

**Problem.** Where a batch stood was its membership of twelve collections in `Offers`, and it could be in several: waiting for its turn, resting and sent at once. Entries that no longer held were dropped when they were next met.
So nobody could say what a batch waited for, and each fix added a collection. The code was also part of the outbox. It read the store, the outbox called into it from ten places, and no test could run it without a disk and a cluster.

## Options

| question | option | outcome |
|---|---|---|
| where the state lies | one map, and a scan of it for the next batch | a turn would grow with a backlog of up to 4 million |
| | **one map of `OfferState`, and an index for each state that one function keeps** | chosen. Only the queues of the types' turns have stale entries, and the map decides whether one counts |
| | the history in the state too: where its parts began, how often it was moved | those outlast states, so they are a record of their own, `Past` |
| how the outbox tells of a saved or departed change | it calls the uploader | an import that runs upward |
| | the uploader compares the outbox with what it knows | a scan at each turn |
| | **it queues notices, which the uploader takes before it acts** | chosen. Order matters: a change saved before a new subscription must be doubted after it, so `restart` takes the notices first |
| how it reaches links and records | a wrapper around what all spaces share | hides the store, but a test still needs one |
| | **the trait `Io`** | chosen. A test gives it real `Links`, a clock and a map of records |
| how it reads the outbox | a second trait | not needed: the outbox's memory can be built without a store |

Marking changes as saved and storing verdicts went the other way, into the outbox, since they change what is durable.

## What changed in behaviour

The aim was no change, but one state cannot say all that several memberships could.

- A batch that was put to rest while a stale entry still waited for its turn was offered again at once. It now rests.
- A batch whose verdict never came is always asked about before it is sent again. With more of them than one question holds, the rest used to be sent.
- A pause is drawn at the next turn and not with the verdict, so seeds play differently. Fingerprints could not be compared for that reason.

All of the replica's tests and the simulator's scenarios for devices passed at the first run, with the first 100 seeds. The wrong guess was that stale entries would turn out to hide lost wake-ups.
