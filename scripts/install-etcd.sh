#!/bin/sh
# Puts etcd into .tools/bin unless it is on PATH. Needs no root.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"

is_installed() {
    command -v "$1" >/dev/null
}

install_from_debian() (
    is_installed apt-get || exit 1
    work_directory="$(mktemp -d)"
    trap 'rm -rf "$work_directory"' EXIT
    cd "$work_directory"
    # Private package lists: the system's may be empty or stale, and only root can update them.
    mkdir -p lists/partial cache
    set -- -qq -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" \
        -o "APT::Sandbox::User=$(id -un)"
    apt-get "$@" update && apt-get "$@" download etcd-server && dpkg -x etcd-server_*.deb root &&
        cp root/usr/bin/etcd "$tools_directory/bin/etcd"
)

install_from_conda_forge() {
    is_installed micromamba &&
        micromamba create --yes --quiet --prefix "$tools_directory/etcd" -c conda-forge etcd &&
        ln -sf ../etcd/bin/etcd "$tools_directory/bin/etcd"
}

if is_installed etcd || [ -x "$tools_directory/bin/etcd" ]; then
    exit 0
fi
echo "Installing etcd into $tools_directory"
mkdir -p "$tools_directory/bin"
install_from_debian || install_from_conda_forge || {
    echo "error: the tests need etcd 3.4 or later on PATH; apt-get and micromamba gave none" >&2
    exit 1
}
