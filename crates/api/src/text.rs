//! Reads text as people save it.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use encoding_rs::{Decoder, DecoderResult, UTF_8};

/// No UTF-8 has this byte.
const NOT_TEXT: u8 = 0xff;
const BUFFER_BYTES: usize = 16 << 10;

/// Text as UTF-8 without a byte order mark. UTF-16 with a mark, as Windows saves it, is converted.
///
/// What is not text, such as half a surrogate pair, comes out as a byte that is not UTF-8. A replacement character
/// would be stored in silence, and an error could not name the line.
pub fn as_utf8(text: impl Read) -> impl Read {
    AsUtf8 { text: BufReader::new(text), decoder: Some(UTF_8.new_decoder()), decoded: Cursor::default() }
}

struct AsUtf8<R> {
    text: BufReader<R>,
    /// Gone at the end of the text.
    decoder: Option<Decoder>,
    decoded: Cursor<Vec<u8>>,
}

impl<R: Read> Read for AsUtf8<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.decoded.fill_buf()?.is_empty()
            && let Some(decoder) = &mut self.decoder
        {
            let (text, mut decoded) = (self.text.fill_buf()?, vec![0; BUFFER_BYTES]);
            let is_end = text.is_empty();
            let (stop, read, written) = decoder.decode_to_utf8_without_replacement(text, &mut decoded, is_end);
            self.text.consume(read);
            decoded.truncate(written);
            match stop {
                DecoderResult::Malformed(..) => decoded.push(NOT_TEXT),
                DecoderResult::InputEmpty if is_end => self.decoder = None,
                DecoderResult::InputEmpty | DecoderResult::OutputFull => {}
            }
            self.decoded = Cursor::new(decoded);
        }
        self.decoded.read(buffer)
    }
}

#[test]
fn what_is_not_text_does_not_become_text() {
    let read = |bytes: &[u8]| io::read_to_string(as_utf8(bytes)).ok();
    let utf16 = |units: &[u16]| Vec::from_iter([0xfeff].iter().chain(units).flat_map(|unit| unit.to_le_bytes()));
    let long = "train 🚆 ".repeat(9000);
    assert_eq!(read(&utf16(&Vec::from_iter(long.encode_utf16()))), Some(long.clone()));
    assert_eq!(read(format!("\u{feff}{long}").as_bytes()), Some(long));
    for broken in [utf16(&[0xd83d, 0x22]), utf16(&[0x22, 0xd83d]), utf16(&[0xde86]), utf16(&[0x22])[..3].into()] {
        assert_eq!(read(&broken), None, "{broken:?}");
    }
    assert_eq!(read(b"\xef\xbb\xbfcaf\xe9"), None);
}
