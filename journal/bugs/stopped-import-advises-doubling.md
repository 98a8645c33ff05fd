# `import --always-new` advises what doubles the files

**Found by** a model testing the device's commands.

**Symptom.** An import that ran out of room said "run it again to finish it". That made 63 objects of 40 files.

**Cause.** Both kinds of import had one message.

**Fix.** With that flag, it says to finish without it. Only the text has changed, and it has no test.
