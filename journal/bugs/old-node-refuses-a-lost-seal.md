# A node of 0.9.0 refuses a lost seal, and all edits behind it

**Found by** a model testing the operator's tools in a half-upgraded cluster.

**Symptom.** After an expiry and a restore, later grants were missing, and with them up to 5 of 16 saved orders.

**Cause.** A seal got in through an upgraded owner. When a tablet or a restore offered it again, an owner of 0.9.0 refused it as invalid.

**Fix.** `cluster expire` seals only if no owner runs 0.9.0.

**Cost.** Until then an edit between the second look and the cutoff can expire, as it could at the old owner before.

**Test.** The cases in `half_upgraded.py`.
