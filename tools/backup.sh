#!/usr/bin/env bash
# Times a backup of three local nodes, and its restore into a rebuilt cluster. It fails unless the digests are the same afterwards.
#
#   cargo build --release -p instep -p instep-server --bin instep --example capacity
#   tools/backup.sh SPACES CHANGES [PHOTOS [PHOTO_BYTES]]
set -euo pipefail

spaces=$1 changes=$2 photos=${3:-0} photo_bytes=${4:-300000}
PATH=$PWD/target/release:$PWD/target/release/examples:$PATH
work=$(mktemp -d)
cluster=
stop() { if [ -n "$cluster" ]; then kill "$cluster" && wait "$cluster"; fi; }
trap 'stop || true; rm -rf "$work"' EXIT
cd "$work"
export INSTEP_CLUSTER=c/cluster.toml INSTEP_ADMIN=c/admin.key
http=$((30000 + RANDOM % 2000))

start() {
  instep cluster up c --http "$http" >>nodes.log 2>&1 &
  cluster=$!
  instep cluster status c --wait 30 >/dev/null 2>&1 || true
}

# Of every space, on the node with this number.
digests() {
  instep cluster status c --wait 300 >/dev/null
  instep space list | awk -v url="http://127.0.0.1:$((http + $1))" 'NR > 1 { print url "/v1/spaces/" $1 }' |
    xargs curl -fsS | grep -o '"digest":"[^"]*"'
}

# The clock ticks for which each thread of the nodes has run.
thread_times() {
  for node in $(pgrep -P "$cluster"); do cat /proc/"$node"/task/*/stat; done | awk '{ print $1, $2, $14 + $15 }'
}

timed() {
  local TIMEFORMAT="$1: %R s, of which the command ran for %U + %S"
  shift
  thread_times >threads
  time "$@" 2>>commands.log
  thread_times | awk 'NR == FNR { before[$1] = $3; next }
    { used = ($3 - before[$1]) / 100; all += used; if (used > most) { most = used; name = $2 } }
    END { print "  the nodes ran for " all " s, and their busiest thread " name " for " most + 0 }' threads -
}

start
capacity "$spaces" $((changes / 4)) $((changes - changes / 4)) 16 c
if [ "$photos" -gt 0 ]; then
  mkdir photos
  head -c $((photos * photo_bytes)) /dev/urandom | split -a 6 -b "$photo_bytes" - photos/
  instep space create album >/dev/null
  instep space grant album "$(instep device init camera)" --role writer
  instep select --all --space album --device camera
  instep import photos --type photo --device camera
  instep sync --device camera
  rm -r photos camera
fi >>commands.log 2>&1
digests 0 >before
timed "first backup" instep cluster backup c backup
timed "next backup" instep cluster backup c backup
du -sm backup c/node-0
stop
rm -r c/node-?
mapfile -t addresses < <(sed -n 's/^address = "\(.*\)"/\1/p' c/cluster.toml)
instep cluster rebuild c --yes "${addresses[@]}" >>commands.log 2>&1
start
timed restore instep cluster restore c backup --yes
instep cluster status c --wait 300 >/dev/null 2>&1 || true
timed open instep cluster open c
digests 3 | cmp - before
