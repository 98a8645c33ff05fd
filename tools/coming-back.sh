#!/usr/bin/env bash
# Plays one measure of coming back, and prints its main lines. Each fits 20 minutes on 32 cores, unless it needs many machines.
#   tools/coming-back.sh ROW [SEED [OPTION...]]
# PROGRAMS names the folder with instep and instep-fleet, and SCRATCH the one for the data, the report and the full log.
# EDIT is a further sed script for the workload. The options are those of `instep-fleet run`, such as --no-boxes, or if they
# include --parts, those of tools/split-run.py. Rows with sites need root.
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
  # All the tablets, links and rates, so the uplink is as crowded. A fifth of the absence, its spread and the photos.
  shift-change-short) file=shift-change edit="$tenth"'; s/^duration_s = 480/duration_s = 130/; s/^drain_s = 600/drain_s = 200/
    s/type = "photo", count = 10/type = "photo", count = 2/; s/at_s = 5, /at_s = 2, /
    s/spread_s = 60, for_s = 300/spread_s = 12, for_s = 60/; s/at_s = 325/at_s = 66/; s/at_s = 350/at_s = 71/' ;;
  # A tenth of the sites, spaces, devices, objects and changes.
  larkspur-depots-tenth) file=larkspur-depots edit="$tenth"'; s/^nodes = 30/nodes = 6/; s/^count = 1999/count = 199/; s/^count = 50$/count = 5/
    s/^count = 200$/count = 20/; s/^light = 9800/light = 980/; s/^count = 4000/count = 400/; s/^light = 22000/light = 2200/
    s/^objects = 100000/objects = 30000/; s/^changes_per_s = 100$/changes_per_s = 30/; s/^changes_per_s = 5000/changes_per_s = 500/' ;;
  larkspur-thrice-tenth | back-from-a-shift-tenth) file=targets/$row edit= ;;
  # These three need many machines.
  larkspur-thrice | back-from-a-shift) file=machines/$row edit= ;;
  larkspur-depots) file=$row edit= ;;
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
if [[ $* == *--parts* ]]; then
  play=("$root/tools/split-run.py" --programs "$programs" --dir "$scratch/split")
else
  play=("$programs/instep-fleet" run --summary --dir "$scratch")
fi
"${play[@]}" "$scratch/$row.toml" ${2:+--seed "$2"} --report "$scratch/$row.json" "${@:3}" >"$scratch/$row.log" 2>&1 || status=$?
grep -E '^(error|VIOLATION)' "$scratch/$row.log" | head -3 | cut -c-200 || true
tac "$scratch/$row.log" | sed '/^$/q' | tac |
  grep -E 'fetch_ms|site_step|type_|join_ms|^(crowd|return|join|widening) of|^  |^uplink|backlog_ms|^(save_ms|nodes|runner):|^saved' || true
exit $status
