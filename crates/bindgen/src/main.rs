//! UniFFI's generator, built at the version that the library uses.

fn main() {
    uniffi::uniffi_bindgen_main();
}
