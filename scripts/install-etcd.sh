#!/bin/sh
# Puts etcd into .tools/bin unless a supported release is on PATH. Needs no root.
# With a Debian suite as its argument, puts that suite's etcd into .tools/bin/etcd-SUITE instead.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"

# The pattern equals MIN_PATCH_VERSIONS in src/layerpool/coordinator/storage/etcd/process.py.
is_supported() {
    "$1" --version 2>/dev/null |
        grep -Eq '^etcd Version: 3\.(4\.(1[7-9]|[2-9][0-9])|5\.([3-9]|[1-9][0-9]))([^0-9]|$)'
}

# Arguments: the target file, and optionally a suite other than the system's.
install_from_debian() (
    target="$1" suite="${2:-}"
    command -v apt-get >/dev/null || exit 1
    work_directory="$(mktemp -d)"
    trap 'rm -rf "$work_directory"' EXIT
    cd "$work_directory"
    # Private package lists: the system's may be empty or stale, and only root can update them.
    mkdir -p lists/partial cache
    set -- -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" \
        -o "APT::Sandbox::User=$(id -un)"
    if [ -n "$suite" ]; then
        # shellcheck disable=SC2016
        mirror="$(apt-get indextargets --no-release-info --format '$(REPO_URI)' |
            grep -m 1 '/debian/$')" || exit 1
        echo "deb $mirror $suite main" >sources.list
        set -- "$@" -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=-
    fi
    apt-get "$@" update && apt-get "$@" download etcd-server && dpkg -x etcd-server_*.deb root &&
        is_supported root/usr/bin/etcd && cp root/usr/bin/etcd "$target"
)

if [ $# = 1 ]; then
    mkdir -p "$tools_directory/bin"
    is_supported "$tools_directory/bin/etcd-$1" ||
        install_from_debian "$tools_directory/bin/etcd-$1" "$1" ||
        { echo "error: apt-get gave no etcd of Debian $1 that runs here" >&2 && exit 1; }
    exit 0
fi

if is_supported "$tools_directory/bin/etcd"; then
    exit 0
fi
rm -f "$tools_directory/bin/etcd" # it would have priority over the one on PATH
if is_supported etcd; then
    exit 0
fi
echo "Installing etcd into $tools_directory"
mkdir -p "$tools_directory/bin"
install_from_debian "$tools_directory/bin/etcd" || {
    echo "error: the tests need etcd 3.4 (from 3.4.17) or 3.5 (from 3.5.3) on PATH; apt-get gave none" >&2
    exit 1
}
