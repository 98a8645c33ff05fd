# A page of contents fails as photos are freed

**Found by** a model testing the clients.

**Symptom.** While a tablet wrote on-demand photos, 11 to 26 pages of `GET contents` in a run failed with `not_held`.

**Cause.** The page read each object by an entry that it had listed earlier. A photo that was saved and freed in between failed them all.

**Fix.** On `not_held` the entry is read again, and an object that is now skipped is given as such. It costs nothing otherwise.

**Test.** The case `a_page_of_contents_fails_as_photos_are_saved`.
