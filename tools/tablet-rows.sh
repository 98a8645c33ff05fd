#!/usr/bin/env bash
# Usage: tools/tablet-rows.sh build|play
# Times a tablet on Wi-Fi and an app's slowest calls, for the checkout that it is run in. It needs 32 idle cores.
# `build` makes the programs, with the code that Arm runs for the tablet, and fills two spaces. `play` takes about 3 minutes.
# SCRATCH holds the nodes' data, about 15 GB. OBJECTS, RATE and ORDERS make all of it smaller.
set -euo pipefail
scratch=${SCRATCH:-/dev/shm}/tablet-rows-$(basename "$PWD") out=$PWD/target/tablet-rows
calls=$(dirname "$(realpath "$0")")/../bindings/python/benchmarks/operations

tablet() {
  "$out/examples/tablet" --keep "$scratch/$1" --objects "${OBJECTS:-3000000}" --changes-per-s "${RATE:-5000}" "${@:2}"
}

build() {
  mkdir -p "$scratch" "$out/examples" "$out/instep-python/instep"
  RUSTFLAGS='--cfg instep_128_bits --cfg curve25519_dalek_backend="serial" -C target-feature=+avx' \
    cargo build --quiet --release --target-dir "$out/arm" -p instep-fleet --example tablet &
  CARGO_TARGET_DIR=$out/python bindings/generate python "$out/instep-python/instep/_native" &
  cargo build --quiet --release -p instep
  wait
  cp target/release/instep "$out"
  cp "$out/arm/release/examples/tablet" "$out/examples"
  cp bindings/python/instep/*.py "$out/instep-python/instep"
  tablet four away &
  tablet one away
  wait
}

# Plays stages with the tablet on some cores, and gives each one's figures on a short line.
row() {
  local name=$1 space=$2 cores=$3
  tablet "$space" --under "taskset -c $cores" "${@:4}" 2>&1 |
    sed -nE "s/^[^ ].*: ([0-9.]+) s, CPU ([0-9.]+) s.* flash ([0-9.-]+) MB.* memory ([0-9.]+) MB/$name: \1 \2 \3 \4/p; /^Error|panicked/p" || true
}

play() {
  echo "seconds, CPU seconds, MB of flash, MB of memory"
  taskset -pc 6-19 $$ >/dev/null
  row join four 0-3 --runs 1 join200
  {
    row minute four 0-3 away link200
    row cold four 0-3 --cold away link200
    row "3 minutes" four 0-3 --minutes 3 away link200
  } >"$scratch/four.txt" &
  {
    row "one core" one 4 --runs 1 join200 away link200 link200
    row "in step" one 4-5 in-step
  } >"$scratch/one.txt" &
  TMPDIR=$scratch PATH=$out:$PATH PYTHONPATH=$out/instep-python taskset -c 20-31 python3 -B "$calls" "${ORDERS:-300000}" \
    --only '^list (1,000|all)$|^import|index$|^contents|^changed' 2>&1 | tail -n 10 >"$scratch/calls.txt" || true
  wait
  cat "$scratch"/{four,one,calls}.txt
}

case ${1:-} in
  build | play) "$1" ;;
  *) sed -n '2,5s/^# //p' "$0" >&2 && exit 2 ;;
esac
