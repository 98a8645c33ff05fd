# A backup to a URL goes into a local folder

**Found by** a model that replayed the bugs of other backup tools, in 0.10.0. **Fixed.**

**Symptom.** `cluster backup DIR s3://backups/prod` exited with 0, and wrote a folder named `s3:` on the machine that ran it.

**Cause.** A URL is a valid relative path.

**Fix.** `cluster backup`, `cluster restore` and `verify` share one parser for that argument. It refuses a path whose first component
has a colon, which also covers `b2:bucket` and `user@host:folder`. A time of day, as in `backup-2027-01-10T04:00`, is still a folder.

**Cost.** Any other local folder with a colon in its first component needs `./` before it.

**Tests.** `remote_places_have_a_scheme_and_folders_have_none`, and the case `a_backup_to_a_url_succeeds_into_a_local_folder`.
