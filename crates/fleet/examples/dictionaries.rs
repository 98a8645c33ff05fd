//! What a catch-up's JSON payloads come to in plain frames, with the piece before as context, and with a dictionary.

use std::time::Instant;

use instep_fleet::plan::{Rng, json::Schema};
use rand::{Rng as _, SeedableRng};

/// The selected types of the main job: their payloads' sizes, and their changes in 60 s.
const TYPES: [([u64; 2], usize); 3] = [([100, 700], 13_200), ([40, 280], 16_800), ([56, 140], 6_000)];
const PIECE_CHANGES: usize = 512;

fn main() {
    let rng = &mut Rng::seed_from_u64(1);
    let types = TYPES.map(|(bytes, changes)| {
        let schema = Schema::new(bytes, rng);
        let mut payload = |_| {
            let (mut out, size) = (Vec::new(), rng.random_range((bytes[0] as f64).ln()..(bytes[1] as f64).ln()).exp());
            schema.object(size as usize, &mut out, rng);
            out
        };
        let (earlier, missed): (Vec<_>, Vec<_>) =
            ((0..4000).map(&mut payload).collect(), (0..changes).map(payload).collect());
        (earlier, missed.chunks(PIECE_CHANGES).map(<[_]>::concat).collect::<Vec<_>>())
    });
    println!("{} bytes", types.iter().flat_map(|(_, pieces)| pieces).map(Vec::len).sum::<usize>());
    for level in [1, 3, 5, 6, 7, 9, 12] {
        let pack = |context: &[u8], piece: &[u8]| {
            zstd::bulk::Compressor::with_dictionary(level, context).unwrap().compress(piece).unwrap().len()
        };
        let began = Instant::now();
        let plain: usize = types.iter().flat_map(|(_, pieces)| pieces).map(|piece| pack(&[], piece)).sum();
        let took = began.elapsed();
        let chain = |pieces: &Vec<Vec<u8>>| -> usize {
            pieces.chunks(2).map(|pair| pack(&[], &pair[0]) + pair.get(1).map_or(0, |next| pack(&pair[0], next))).sum()
        };
        let chained: usize = types.iter().map(|(_, pieces)| chain(pieces)).sum();
        let trained = |(earlier, pieces): &(Vec<Vec<u8>>, Vec<Vec<u8>>)| {
            let dictionary = zstd::dict::from_samples(earlier, 64 << 10).unwrap();
            (pack(&[], &dictionary), pieces.iter().map(|piece| pack(&dictionary, piece)).sum::<usize>())
        };
        let (sent, with) = types.iter().map(trained).fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        println!("level {level}: plain {plain} in {took:.0?}; chained {chained}; with dictionaries {with} + {sent}");
    }
}
