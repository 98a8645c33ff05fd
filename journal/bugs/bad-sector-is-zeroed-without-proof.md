# A bad sector of the commit log is zeroed without proof that it can be spared

**Found by** a review. It takes three faults: a spare that lags on a full disk, a bad sector beyond it, and a damaged note of how far the spare has to reach.

**Cause.** A note that could not be read counted as zero, so the sector seemed to hold no confirmed write.

**Fix.** Without a sound note the sector is kept, and opening fails until it can be read or `verify --repair` gives it up.

**Test.** `spares::a_bad_sector_is_not_given_up_if_it_has_the_only_copy_of_a_write`.
