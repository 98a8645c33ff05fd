# Two HTTP calls wait for no reason

**Found by** models testing the clients and the fixes of reads.

**Symptom.** While 512 requests waited, `fetch` neither gave a held object nor pinned a skipped one. `GET /v1/changed` with values gave no page while the same 1,500 objects kept changing.

**Cause.** A request that got no waiting thread failed without having been tried. A page ended only when it was full or had caught up, and objects that came again did not fill it.

**Fix.** Such a request is made once, with no time to wait. A page with values ends after 3 s. Counting the repeats was tried first: that ends the page, but only after over 20 s beside a busy writer, and it makes pages without values short.

**Test.** The cases `fetch_does_nothing_behind_many_waiting_syncs` and `the_feed_gives_no_page_while_the_same_objects_keep_changing`.
