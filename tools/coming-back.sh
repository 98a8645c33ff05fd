#!/usr/bin/env bash
# Plays one measure of coming back, and prints its main lines. All but shift-change fit a quarter of an hour on 32 cores.
#   tools/coming-back.sh ROW [SEED [OPTION...]]
# PROGRAMS names the folder with instep and instep-fleet, and SCRATCH the one for the data, the report and the full log.
# EDIT is a further sed script for the workload. The options are those of `instep-fleet run`, such as --no-boxes. Rows with sites need root.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
row=${1:?name a row} programs=${PROGRAMS:-$root/target/release} scratch=${SCRATCH:-/var/tmp/coming-back}
tenth='s/objects = 3000000/objects = 300000/'

case $row in
  headline) file=headline-json edit='s/^duration_s = 290/duration_s = 90/' ;;
  burst) file=targets/headline-burst edit='s/^duration_s = 290/duration_s = 90/' ;;
  slow-relays) file=slow-relays edit=$tenth ;;
  cut-off-zone) file=targets/cut-off-zone edit=$tenth ;;
  # Full size. The missed changes are written at twice their rate, and fewer of the tablets are real, to spare the disk.
  tunnel) file=tunnel edit='s/^changes_per_s = 5000/changes_per_s = 10000/; s/^duration_s = 720/duration_s = 360/
    s/for_s = 300/for_s = 150/; s/for_s = 600/for_s = 302/; s/^count = 1$/count = 2/; s/^count = 12/count = 3/; s/^count = 24/count = 8/
    s/^light = 488/light = 497/; s/^light = 976/light = 992/
    $a [[event]]\nat_s = 305\ndo = "rate"\nspace = "north"\nchanges_per_s = 5000' ;;
  # Half of the objects, the absences and the nodes' history, at the full rate.
  tunnel-half) file=tunnel edit='s/objects = 3000000/objects = 1500000/; s/^nodes = 6/&\nhistory_kib = 262144/
    s/for_s = 300/for_s = 150/; s/for_s = 600/for_s = 300/; s/^duration_s = 720/duration_s = 400/' ;;
  # A tenth of the objects, the changes and the history. The shift returns in a tenth of the time.
  quiet-night) file=quiet-night edit="$tenth"'; s/^nodes = 6/&\nhistory_kib = 52429/; s/for_s = 900/for_s = 90/
    s/spread_s = 60/spread_s = 6/; s/at_s = 905/at_s = 95/; s/changes_per_s = 5000/changes_per_s = 500/
    s/^duration_s = 1200/duration_s = 130/' ;;
  # A tenth of the objects and of the absence, and a fifth of the crowd and its spread. The uplink and the space's rate are
  # such that staying in step without a box needs about four fifths of it.
  shift-change-small) file=shift-change edit="$tenth"'; s/changes_per_s = 5000/changes_per_s = 900/
    s/^duration_s = 480/duration_s = 150/; s/^drain_s = 600/drain_s = 240/; s/radios = 10/radios = 2/
    s/count = 12, light = 138/count = 8, light = 22/; s/count = 3, light = 47/count = 3, light = 7/
    s/spread_s = 60, for_s = 300/spread_s = 12, for_s = 30/; s/at_s = 325/at_s = 39/; s/at_s = 350/at_s = 44/' ;;
  shift-change | night-hundredth | new-tablets | thin-depot | van) file=$row edit= ;;
  absences-after-restart) file=targets/absences
    edit='/^event = /a { at_s = 512, do = "kill_node", zone = 0, for_s = 1 },' ;;
  box-restart | box-dead | box-join-and-night | absences | widening-hour | sync-beside-widening) file=targets/$row edit= ;;
  *) echo "there is no row $row" >&2; exit 2 ;;
esac

mkdir -p "$scratch"
sed -e "$edit" -e "${EDIT:-}" -e "s|^types_from = .*|types_from = \"$root/workloads/types.toml\"|" \
  "$root/workloads/$file.toml" >"$scratch/$row.toml"
status=0
"$programs/instep-fleet" run "$scratch/$row.toml" ${2:+--seed "$2"} --dir "$scratch" --report "$scratch/$row.json" \
  --summary "${@:3}" >"$scratch/$row.log" 2>&1 || status=$?
grep -E '^(error|VIOLATION)' "$scratch/$row.log" | head -3 | cut -c-200 || true
tac "$scratch/$row.log" | sed '/^$/q' | tac |
  grep -E 'fetch_ms|site_step|type_|join_ms|^(crowd|return|join|widening) of|^  |^uplink|backlog_ms|^(save_ms|nodes|runner):|^saved' || true
exit $status
