//! Reads text as people save it.

use std::io::Read;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Text as UTF-8 without a byte order mark. UTF-16 with a mark, as Windows saves it, is converted.
pub fn as_utf8(text: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(text)
}
