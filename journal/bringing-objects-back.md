# How an import knows what it has brought back

**The problem.** `import --objects` made each object under a key, added its bytes, and then edited its links. A model testing the clients found seven bugs in that within an hour ([the list](bugs/second-import-of-objects.md)). They had two causes. What an earlier import had done was known only to one device's keys, and only for the same payload. And an object took up to three writes, so a later run had to guess which were missing.

**The design.**

- An object that is brought back has an *origin*: 63 bits of the id that it first had. That is the operation id of its first change, with the highest bit set, which no other has. An import reads the origins that the space has, and makes what has no live object. It uses no key.
- An object is one batch: its row, its edit and its bytes. The device takes that on a route of its own, since neither `POST objects` nor a batch can carry a name together with streamed bytes.
- Objects are made after those that they name, and named ones last, so their first batch has the new ids. Only cycles, and objects whose links have died again, are edited. That edit compares with the export, and so changes no field that says something else by now.
- `export --objects` writes `TYPE/ID.about`, with the exact type and name, the last row and the origin.

**Options that were not built.**

| option | why not |
|---|---|
| A key that includes the payload | It mends one of the bugs. Keys are of one device. |
| A hidden name for each object, so that all ids are known ahead | A type with retention takes no names, and an object of bytes alone would get a value. |
| The old id in a field, or in a patch of its own | Apps would see the field. A second patch loses a record's text, with its nulls and its order. |
| The origin only in the root's nonce | Nonces are random, so every object would seem to have one. It is there as well, and is read only for erased objects, to see whether it is one that the export has. |

**Costs.** `export --objects` writes one more file for each object. An import reads its types twice. No format or protocol changes: 0.9.0 sees an operation without twins. Two of a million objects share an origin with a chance of 1 in 20 million. The import then leaves one out, with a note.
