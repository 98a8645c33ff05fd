# One value everywhere

## The problem

A SIM number of 20 digits read back rounded. A field called `$serde_json::private::RawValue` was intact in Python and made the whole
value null on the command line, where another crate had turned on `serde_json`'s `raw_value`. A patch nested 127 deep was accepted, and
`get` then failed, since the API's envelope made it 128. All three came from merging in `serde_json::Value`. The stored bytes were right.

## Options

| option | against it |
|---|---|
| `serde_json`'s `arbitrary_precision` | Cargo turns it on for the whole app, where it breaks floats in flattened and untagged types. It reserves a further field name |
| keep `Value`, and add the exact text beside it | the obvious field would still round |
| refuse what does not fit | what is stored has to be read all the same |
| **a type of our own, with numbers as text** | a Rust app that needs a `Value` has to call `to()` |

## What failed

The first `Json` had `serde_json` cut each object into `RawValue`s. Its version 1.0.158 refuses raw text with the reserved name in it, however that is
escaped. A value must not depend on such things, so `serde_json` now only checks the grammar and decodes strings, and a short walk builds the value.
The API still passes text through as `RawValue`, and lengthens that one name on the way.
