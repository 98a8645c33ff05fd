# Seeds of 0.10.0

Seeds 8000000 to 8001259 of the main family ran at 998704ef, in a debug build. One of those 1,260 failed. Seeds 100 to 599 ran on an earlier commit, and one of them failed.

Commits have other sizes than in 0.9.0, so a seed soon takes another course. That it passes there does not show a regression.

| seed | symptom | on 0.9.0 | what is known |
|---|---|---|---|
| 359 | a space stays closed after a restore | not run | **Open.** The simulated operator opens before lost cutoffs are saved again, and does not open a space that a refused one then closes; see [late cutoffs](late-cutoffs.md). Having it wait made the seed pass, but took that race out of all seeds, and was undone |
| 440 | an object is "silently missing" on a tablet | passes | **Open.** The object had expired 53 s before. The joining tablet had all heads, and had yet to pull the members with the cutoff. The check wants it to know that cutoff, which is probably too strict for an object that it never had |
| 8000358 | a node keeps the large payload of an erased object | passes | **[Fixed](bugs/payloads-outlast-a-lost-log-and-a-move.md).** The node had been wiped. Then its log's files went back, it lost power, and the object was erased while it was down |

The sweep ran while the operator still waited.
