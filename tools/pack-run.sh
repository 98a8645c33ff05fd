#!/usr/bin/env bash
# Fills a new folder with all that tools/whole-run.sh needs on a machine that has only Python and the same C library.
#   cargo build --release --bin instep --bin instep-fleet && tools/pack-run.sh FOLDER
# PROGRAMS names another folder with those two programs.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
to=${1:?name a new folder} programs=${PROGRAMS:-$root/target/release}

mkdir "$to"
mkdir -p "$to/target/release" "$to/lib"
cp -R "$root/tools" "$root/workloads" "$to/"
for program in instep instep-fleet; do
  strip --strip-debug -o "$to/target/release/$program" "$programs/$program"
done
# Sites need these two.
for program in ip nft; do
  path=$(command -v $program)
  mapfile -t libraries < <(ldd "$path" | awk '/=>/ && !/lib[cm]\.so/ { print $3 }')
  cp -L "$path" "${libraries[@]}" "$to/lib/"
  cat >"$to/target/release/$program" <<'END'
#!/bin/sh
lib=$(dirname "$0")/../../lib
LD_LIBRARY_PATH=$lib exec "$lib/$(basename "$0")" "$@"
END
  chmod +x "$to/target/release/$program"
done
git -C "$root" log -1 --format='%h %s' >"$to/commit"
