# The example app dies at every start if an order's photos are a list

**Found by** a model testing the clients.

**Cause.** It took `photos` for a map of ids to names, but any writer can put anything there.

**Fix.** What is no map counts as no photos, and what is no id as a photo that is not here.

**Test.** `test_an_order_with_odd_photos_is_listed` in `bindings/python`.
