#!/usr/bin/env bash
# Carries one row of tools/coming-back.sh from loading to a small folder of results, with nobody watching.
#   tools/whole-run.sh ROW RESULTS [OPTION...]
# The options and the variables are those of tools/coming-back.sh, and SEED is its seed. RESULTS gets the machine's
# description, the logs and the room that was left while the run lasts, then the report, and last `done` with the exit code.
# On one machine that is short of disk, OFFICE names a folder on another for the store of the first device, which has all types.
# On several machines, start it on each. The first of --parts gets the report, and all nodes' traces.
set -uo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
row=${1:?name a row} results=${2:?name a folder for the results}
export PROGRAMS=${PROGRAMS:-$root/target/release}
SCRATCH=$(mktemp -d "${SCRATCH:-/var/tmp}/whole-run-XXXX") || exit 2
export PATH=$PATH:$PROGRAMS SCRATCH
mkdir -p "$results"
{ cat "$root/commit" || git -C "$root" log -1 --format='%h %s'; } >"$results/machine" 2>/dev/null
{ nproc; grep -m1 'model name' /proc/cpuinfo; uname -r; df -h "$SCRATCH"; free -g; } >>"$results/machine"

copy_logs() {
  for log in "$SCRATCH"/*.log "$SCRATCH"/instep-fleet-*/*.log "$SCRATCH"/split/data/*/*.log; do
    [ ! -f "$log" ] || tail -c 200000 "$log" >"$results/$(basename "$log")"
  done
}

# On one machine, a cache lets devices share their files. It goes when play begins, to spare the disk.
options=("${@:3}")
[[ ${options[*]} == *--parts* ]] || options+=(--cache "$SCRATCH/cache")
if [ -n "${OFFICE:-}" ]; then
  office=$(mktemp -d "$OFFICE/office-XXXX") || exit 2
  (until run=$(ls -d "$SCRATCH"/instep-fleet-* 2>/dev/null); do sleep 0.1; done && ln -s "$office" "$run/device-0") &
fi
while sleep 5; do
  grep -qs '^playing for' "$SCRATCH/$row.log" && rm -rf "$SCRATCH/cache"
  echo "$(date +%T) $(df --output=avail -BM "$SCRATCH" | tail -1) of disk and $(free -m | awk '/Mem/ { print $7 }')M of memory" \
    >>"$results/room"
  copy_logs
done &
"$root/tools/coming-back.sh" "$row" "${SEED:-}" "${options[@]}" >"$results/main-lines" 2>&1
status=$?
jobs -p | xargs kill 2>/dev/null
copy_logs
[ ! -f "$SCRATCH/$row.json" ] || gzip -c "$SCRATCH/$row.json" >"$results/report.json.gz"
[ ! -d "$SCRATCH/split/machines" ] || tar -C "$SCRATCH/split/machines" --exclude=record --exclude='*.log' -cf "$results/traces.tar" .
rm -rf "$SCRATCH" "${office:-$SCRATCH}"
echo $status >"$results/done"
exit $status
