# `import --objects` gives wrong names or types after a Windows editor or a memory stick

**Found by** a model testing the clients.

**Symptom.** A `.name` file with CRLF or a byte order mark gave a name with those in it. After an export to exFAT, the type `order` came back as `Order`, and `crm:lead` as `crm%3Alead`.

**Cause.** The import took a name from the bytes of a text file, and a type from a folder's name. Neither is exact, and the export's respelling cannot be undone.

**Fix.** `export --objects` writes both in `TYPE/ID.about`, as JSON. A `.name` file counts only where it differs in more than line breaks, marks and outer blanks. It then has to be one line without those blanks. All texts are read as records are, so UTF-16 works too.
An export without `--objects` keeps its files as they were, and its types are still read from its folders.

**Tests.** The cases in `respelt_exports`; that of `exported.rs`.
