# Seeds that mix all features, and narrower excuses

## The problem

Every bug of 0.9.0 had passed the simulator. An audit gave two reasons. Retention, erasure, names and restores were played one after another, from rest to rest. And one fault could switch checks off for the rest of a seed: after a restore of the cluster, fifteen of them.

## What was built

Mixing those features into the main family would have changed every seed, and the stories at its end each need a world at rest. So `--mixed` is a family of its own, with one loop and one further fault: a record that only a crashed owner has logged.

| excuse | before | now |
|---|---|---|
| a restore | nothing is checked afterwards | only changes from before it are excused, and unsaved ones that go with those |
| old nodes beside a rebuilt cluster | the same | changes are excused until those nodes have left |
| a flipped byte on a node | it counts as a copy for ever | two owners must really have each change at rest, and the excuse ends once `verify` passes |
| a flipped byte on a device | any write may vanish | none may, for one flip outside a large payload on a sound disk |
| a restored device | it owes nothing | it owes the unsaved writes of its copy |
| a grant by type, or a revocation | any later refusal is deserved | no node may refuse what the last grant allows |
| a former owner with erased data | its own count excuses it | only after a restore |
| a cache file | any of them counts as a copy, and a swapped one may have anything | none counts, and only the swapped bytes are excused |

Not narrowed: a power cut still forgets all that a device had shown but for its syncs, where the promise is one second. A link that needs over 30 s for its heads still lengthens the 60 s for all replicas. Below that it no longer does. A damaged device is still excused from going backwards, and nothing checks that it reports a lost write.
The mixed seeds change roles only by type, give names no retention, and erase nothing that has a cutoff already.

## What it found

The first 800 mixed seeds failed 20 times.

| seeds | cause |
|---|---|
| 9 | **The product:** a refused write stayed on a tablet whose object was erased, and expired before the tablet had asked |
| 2 | **The product:** a nearly full node took an erasure ahead of a revocation, and passed it to the revoked tablet |
| 3 | **The product:** new create-only names waited 120 s after a restore, against the promise of 60 |
| 6 | Old nodes answered beside a rebuilt cluster, which is a known issue. Our first excuse was narrower than the guarantee |

One of each cause was traced, and the others were matched by their symptoms.

Wrong guesses on the way:

- 28 of the first 100 said that a backup lacked a change. The check knew only an object's first deletion, and these objects were both erased and expired.
- An operator offered a purge for ever, since its object had expired meanwhile and the answer was `Gone`.
- A former owner kept erased data in one plain seed. Asking the owners is the driver's job, and the simulator had never done it. The old excuse had hidden that.
- A deleted space seemed to keep an object. The seed had come to rest before the operator had repeated the deletion after a restore.

Within the hour the plain seeds also caught a regression of a fix for lost cutoffs, in 4 of 400: ordinary writes waited beside a faulty owner.

## Planted bugs

Ten bugs named `causes:` were added, and each is caught by its test. Existing ones already stood for a backup that prunes on an inference, and for a reserve that the freeing step cannot use.
The simulator cannot reach three kinds: the journal's replay, a command's clock, and SQL that reads at several moments. Their tests are in `crates/cli` and `crates/sql`.
Two versions of one bug were missed. They each took out one of two costs by which a table's runs are chosen, and the other cost still chose rightly. The greedy choice of 0.9.0 is caught.

## Later runs

At 6f90e925, 2 of 400 new mixed seeds fail. In both a tablet's refused list keeps a write to an object that was erased and has expired, [which is open](bugs/refused-creation-outlasts-its-erasure.md). That was read from their traces, and not proved. 500 plain seeds passed a few commits before.

At 50032ee7, 8 of 1,500 fail, and all were traced. One is [about a refused change](seeds-of-0.10.0.md#a-sweep-at-6c2cdc4b). Seven have that symptom, but only five that cause.
In 9600282 and 9601169 the object expired first, and the operator was told that its purge was `Gone`. So nothing was erased, and the tablet rightly keeps its write. The simulator had taken the verdict `Gone` on that write as a node's word that the purge was saved, although the cutoff explains it as well. It now infers a deletion only if no other can be meant.
`erasure::an_erasure_that_comes_after_the_expiry…` failed under the old rule. A purge that a node calls saved, or shows, counts as before.

## A variant with many restores

Only one mixed seed in 25 restores the cluster while it plays. To look for [the wrong digest](record-check-of-0.10.0.md), a variant made every fourth fault a restore, and ended with three rounds of work, rest and expiry. It was not kept, since most of its failures are its own.
About 800 seeds ran, and none had a tablet in step with a wrong digest.

| symptom | cause |
|---|---|
| two seeds never come to rest | **The product:** [a reader could not bring back a create-only name](bugs/a-reader-cannot-bring-back-a-create-only-name.md) |
| one takes 62.7 s | A new name waits for the head start, which counts from the last work that has come back. The check counts from the last fault |
| ten keep erased data on a tablet | Five were traced, and are [the open bug](bugs/refused-creation-outlasts-its-erasure.md) |
| 17 have a revoked tablet served, or a valid write refused | The simulator's operator opens the cluster before it has repeated the lost grants and revocations. With one that mostly waits, two were left, and in both a pending call had opened it early. The other 15 were matched by their symptoms |

The last can happen in the mixed family too, though no sweep has shown it.
