# `changed` lists the objects of a space that it calls left

**Found by** a model testing the clients.

**Symptom.** `instep changed --all-spaces --json` was printing into a slow pipe when the space was left. It named the space in `left`, beside 10,000 of its objects. A mirror that applies `left` first, as the manual says, kept those for good.

**Cause.** The command joins pages into one, which loses their order.

**Fix.** It ends before a page that leaves a space whose objects it has printed, with that page's cursor and `"more": true`. Listing those objects again as `gone` would have meant keeping all their ids.

**Test.** The case `changed_lists_the_objects_of_a_space_that_it_calls_left`.

**Cost.** One more call in that event.
