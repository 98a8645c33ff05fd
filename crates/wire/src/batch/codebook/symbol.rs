//! What a codebook's tables are of.

/// A byte, one of the few signs below, or a token.
pub(super) type Symbol = u16;

/// The symbol is not in this table, and follows from a more general one. Every table has it.
pub(super) const ESCAPE: Symbol = 256;
/// The end of a payload, or of what is spelled.
pub(super) const END: Symbol = 257;
/// A word, or glue, that is no token. Its spelling follows.
pub(super) const NEW_WORD: Symbol = 258;
pub(super) const NEW_GLUE: Symbol = 259;
pub(super) const FIRST_TOKEN: Symbol = 260;

/// How often a symbol was seen, in steps of half a bit. Finer ones would cost more to send than they save.
pub(super) fn weight_of(count: u32) -> u8 {
    u64::from(count.max(1)).pow(2).ilog2() as u8
}

/// A count in proportion to `weight`.
pub(super) fn count_of(weight: u8) -> u64 {
    [5, 7][usize::from(weight & 1)] << ((weight / 2) & 31)
}
