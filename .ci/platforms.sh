# shellcheck shell=bash
# What the steps for other systems share. They source this in place of common.sh.
# shellcheck source=.ci/common.sh
source "$(dirname "${BASH_SOURCE[0]}")/common.sh"

# Installs the oldest Rust that instep supports, in $cross. conda-forge has other systems' standard libraries for it.
install_cross_rust() {
  local packages=({rust,rust-src,rust-std-{wasm32-unknown-unknown,aarch64-{unknown-linux-gnu,linux-android,apple-ios}}}"=1.93.1")
  cross=$target/cross
  installing sh -c '[ -d "$0/lib/rustlib/wasm32-unknown-unknown" ] || micromamba create -q -y -p "$0" -c conda-forge "$@"' \
    "$cross" "${packages[@]}" >&2
}

cross_cargo() {
  install_cross_rust
  PATH=$cross/bin:$PATH nice cargo --quiet "$@"
}

# Builds tests, and lists their programs.
cross_tests() {
  cross_cargo test --tests --no-run --message-format json-render-diagnostics "$@" | sed -n 's/.*"executable":"\([^"]*\)".*/\1/p'
}

arm_tests() {
  need qemu-aarch64:qemu-user aarch64-linux-gnu-g++:g++-aarch64-linux-gnu >&2
  CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc \
    cross_tests --target aarch64-unknown-linux-gnu --target-dir "$target/steps/arm" -pinstep-{device,disk,model,sql}
}

# conda-forge has no standard library for this target, so it is built from source.
windows_tests() {
  need x86_64-w64-mingw32-gcc:gcc-mingw-w64-x86-64 >&2
  RUSTC_BOOTSTRAP=1 \
    cross_tests -Zbuild-std --target x86_64-pc-windows-gnu --target-dir "$target/steps/windows" -pinstep-{device,disk,ffi,sql}
}

# Runs the script on standard input in a chroot of Debian 13, which has Swift, and a Wine that can remove open files.
# It starts in $work, mounted at /mnt. Its mounts, ports and processes are its own, and end with it.
in_debian_13() {
  local root=$target/debian-13 script
  script=$(cat)
  need debootstrap:debootstrap ip:iproute2
  env -u TMPDIR flock "$root.lock" sh -ec '[ ! -e "$0/complete" ] || exit 0
    unshare --mount debootstrap --variant=minbase trixie "$0"
    chroot "$0" apt-get install -qq --no-install-recommends swiftlang libc6-dev libstdc++-14-dev wine wine64
    touch "$0/complete"' "$root" >/dev/null
  env -u TMPDIR unshare --mount --net --pid --kill-child sh -ec 'ip link set lo up
    mount --bind "$1" "$0/mnt"
    mount -t proc proc "$0/proc"
    chroot "$0" bash -ec "cd /mnt; $2"' "$root" "$work" "$script"
}
