# An empty pipe, or the patch `null`, fails the export of a type

**Found by** a model testing the commands, and a model testing the clients.

**Symptom.** `failing | instep put - --object O` stored empty bytes, after which `get` printed nothing and `export --records` failed everywhere. A record cleared with `null` did the same, and a folder's export left it out.

**Cause.** Whatever was not a JSON object was taken for bytes. The API's `null` means both that value and no JSON.

**Fix.** An empty edit is refused unless `--as` is given. A new object may still be empty, as in 0.7.0, since `rm` undoes that. An object with neither JSON nor bytes is exported as `null`.

**Test.** `whole_or_error::an_empty_pipe_is_no_edit_and_a_cleared_record_is_exported`.

**Left as it is.** A batch takes `"patch": null` beside `bytes` for no patch. Generated clients send null for what is absent, and taking that for the patch would clear their objects.
