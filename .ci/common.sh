# shellcheck shell=bash
# What the steps share. Each sources this first. It moves to the checkout, and makes $work, which goes when the step ends.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."
checkout=$PWD
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
mkdir -p "$target"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# Builds the programs, and puts their folder, $programs, on PATH. Every step asks for the same features as the tests, so
# only the first one compiles anything.
build_programs() {
  CARGO_TARGET_DIR=$target cargo build --quiet --workspace --all-targets
  programs=$target/debug
  PATH=$programs:$PATH
}

# The same for `instep` alone, built as users build it: without the features that only other crates turn on.
build_instep() {
  local folder=$target${SIDE_BY_SIDE:+/steps/instep}
  CARGO_TARGET_DIR=$folder cargo build --quiet -p instep
  programs=$folder/debug
  PATH=$programs:$PATH
}

# Makes the step's release builds go without LTO, which takes minutes. All steps share them.
use_quick_releases() {
  export CARGO_TARGET_DIR=$target/steps/release CARGO_PROFILE_RELEASE_LTO=off
}

# Cargo lets one build at a time into a target folder. Beside other steps, this gives the step's further builds their own.
build_apart() {
  [ -z "${SIDE_BY_SIDE:-}" ] || export CARGO_TARGET_DIR=$target/steps/${build_name:-${0##*/}}
}

# The same for a step that builds the bindings. The first time, it starts from a copy of what all such steps need.
build_bindings_apart() {
  build_apart
  [ -n "${SIDE_BY_SIDE:-}" ] && [ ! -d "$CARGO_TARGET_DIR" ] || return 0
  local shared=$target/steps/bindings
  mkdir -p "$shared"
  CARGO_TARGET_DIR=$shared PROFILE=dev flock "$shared" \
    sh -c '[ -x "$0/debug/uniffi-bindgen" ] || bindings/generate swift "$1"' "$shared" "$work/unused"
  cp -a "$shared" "$CARGO_TARGET_DIR"
}

# Builds the Python package, and installs it for this step. It needs maturin.
install_wheel() (
  build_name=wheel build_bindings_apart
  cd bindings/python
  maturin build --quiet --profile dev --out "$work"
  pip install --quiet --disable-pip-version-check "$work"/instep-*.whl
)

# Builds the earlier releases, as $releases/instep-VERSION. It needs the git history.
build_earlier_releases() {
  local release
  releases=$target/steps/earlier
  for release in 0.8.0:ccdbf577 0.9.0:ad17d811 0.10.0:ad5eec24; do
    [ ! -x "$releases/instep-${release%:*}" ] || continue
    git archive --prefix "${release#*:}/" "${release#*:}" | tar -xC "$work"
    (cd "$work/${release#*:}" && CARGO_TARGET_DIR=$releases CARGO_INCREMENTAL=0 nice cargo build --quiet -p instep)
    cp "$releases/debug/instep" "$releases/instep-${release%:*}"
  done
}

# Plays a run of checks/record with these options, and judges it. Its record and logs stay in $target/steps/record/NAME.
play_and_check() {
  local out=$target/steps/record/$1
  need ip:iproute2 nft:nftables
  rm -rf "$out"
  python3 -B checks/record play "$out" --instep "$programs/instep" "${@:2}"
  python3 -B checks/record check "$out"
}

# Runs a command while no other step installs packages.
installing() {
  flock "$target/installing" "$@"
}

# Installs the Debian package of each COMMAND:PACKAGE whose command is missing.
need() {
  local pair
  for pair; do
    command -v "${pair%:*}" >/dev/null ||
      installing sh -c 'apt-get update -qq && apt-get install -y -qq --no-install-recommends "$0"' "${pair#*:}"
  done
}

# Installs the conda-forge package of each COMMAND:PACKAGE, and puts it last on PATH.
need_conda() {
  local pair home
  for pair; do
    home=$target/conda/${pair%:*}
    installing sh -c '[ -x "$0/bin/$1" ] || micromamba create -q -y -p "$0" -c conda-forge "$2"' "$home" "${pair%:*}" "${pair#*:}"
    PATH=$PATH:$home/bin
  done
}

# Installs Python packages for this step alone, and puts their commands on PATH.
need_python() {
  python3 -m venv "$work/venv"
  PATH=$work/venv/bin:$PATH
  pip install --quiet --disable-pip-version-check --constraint "$checkout/.ci/python-tools.txt" "$@"
}
