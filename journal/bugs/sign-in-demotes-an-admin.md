# A sign-in demotes an admin

**Found by** a model that tested 0.11.0 on real processes, before its release. **Fixed.**

**Symptom.** A foreman's tablet had the role `admin`. Once somebody had signed in on it, it was a writer, and the next user or a lapse took it out. The manual called admins exempt.

**Cause.** The service left admins alone only when it took a space away. When it gave one, it added its grant, and of two standing grants the lesser counts.

**Fix.** It makes no edit for an admin, and its reply names that role.

**Test.** `no_sign_in_takes_anything_from_an_admin`.
