# Uploads held up other uploads, in three ways

**Found by** models testing nodes, load and links.

| how it showed | cause | fix | test |
|---|---|---|---|
| Beside 30 tablets on thin links, no other device's photo was saved | A node's 8,192 places for uploads went to whoever came first, and eight connections could take them all | Half are kept for connections that have no batch waiting. Once the first half is taken, a batch is asked for two payloads at a time | `payloads::uploads::slow_uploads_leave_a_place…` |
| Uploads that fitted on one owner alone held up a small photo for a minute | A co-owner without room dropped the request for a second copy without a word, so those batches filled the device's 64 places | It answers `NoRoomFor`. If all in reach do, the device is told `NoRoom`, and sets the upload aside | `payloads::uploads::uploads_that_fit_on_one_owner_alone…` |
| A fast upload stopped when a slow device offered the same bytes | The latest offer took the whole fetch, and a repeated one changed nothing | A repeated offer takes it back, unless the present source is known to be faster | `a_payload_goes_back_to_the_faster…` in `crates/payload` |

**Cost.** The fast device still loses the few seconds until it repeats its offer.
