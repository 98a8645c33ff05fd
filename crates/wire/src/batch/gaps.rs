//! Ascending numbers as their gaps, in Rice's code. That is within a tenth of a bit of the best for numbers that fall at random.
//!
//! A gap's low bits are noise, and go as they are. What is left is small, and goes as so many zeros and a one.

use instep_model::codec::{Malformed, Reader, put_varint};

/// Puts `numbers`, of which there is at least one. Their count is not put.
pub(super) fn put(out: &mut Vec<u8>, numbers: &[u64]) {
    let mean = (numbers[numbers.len() - 1] - numbers[0]) / numbers.len() as u64;
    let low_bits = mean.max(1).ilog2();
    put_varint(out, numbers[0]);
    out.push(low_bits as u8);
    let (mut pending, mut filled) = (0u128, 0u64);
    let mut push = |value: u64, bits: u64| {
        pending |= u128::from(value) << filled;
        filled += bits;
        while filled >= 8 {
            out.push(pending as u8);
            pending >>= 8;
            filled -= 8;
        }
    };
    for gap in numbers.windows(2).map(|pair| pair[1] - pair[0]) {
        push(0, gap >> low_bits);
        push((gap & !(u64::MAX << low_bits)) << 1 | 1, u64::from(low_bits) + 1);
    }
    push(0, 7);
}

/// Reads `count` numbers from all that is left of `input`.
pub(super) fn read(input: &mut Reader<'_>, count: usize) -> Result<Vec<u64>, Malformed> {
    const GAPS: Malformed = Malformed("ill-formed gaps");
    let (mut number, low_bits) = (input.varint()?, u32::from(input.byte()?));
    let step = 1u64.checked_shl(low_bits).ok_or(GAPS)?;
    let (mut numbers, mut pending, mut filled) = (Vec::with_capacity(count), 0u128, 0);
    numbers.push(number);
    while numbers.len() < count {
        let mut high = 0;
        while pending == 0 {
            (high, pending, filled) = (high + u64::from(filled), input.byte()?.into(), 8);
        }
        let zeros = pending.trailing_zeros();
        high += u64::from(zeros);
        pending >>= zeros + 1;
        filled = filled - zeros - 1;
        while filled < low_bits {
            pending |= u128::from(input.byte()?) << filled;
            filled += 8;
        }
        let gap = high.checked_mul(step).map(|high| high | pending as u64 & (step - 1));
        pending >>= low_bits;
        filled -= low_bits;
        number = gap.and_then(|gap| number.checked_add(gap)).ok_or(GAPS)?;
        numbers.push(number);
    }
    if input.is_empty() { Ok(numbers) } else { Err(Malformed("bytes after the batch")) }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn numbers_of_any_spread_come_back(numbers in proptest::collection::vec((0..=u64::MAX, 0..64u32), 1..200), least in 0..64u32) {
        let mut numbers = Vec::from_iter(numbers.into_iter().map(|(number, shift)| number >> shift.max(least)));
        numbers.sort_unstable();
        let mut bytes = Vec::new();
        put(&mut bytes, &numbers);
        proptest::prop_assert!(bytes.len() <= 12 + 9 * numbers.len());
        proptest::prop_assert_eq!(read(&mut Reader::new(&bytes), numbers.len()), Ok(numbers));
    }
}
