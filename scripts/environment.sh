# Sourced by the other scripts. Installs what is missing inside the checkout, without root:
# Python packages from uv.lock into .venv, and programs into .tools.

cd "$(dirname "${BASH_SOURCE[0]}")/.."
tools_directory="$PWD/.tools"
mkdir -p "$tools_directory/bin"
export PATH="$PWD/.venv/bin:$PATH:$tools_directory/bin"

has_program() {
    command -v "$1" >/dev/null
}

install_uv() {
    local python
    python=$(command -v python3.11 || command -v python3)
    echo "Installing uv into .tools" >&2
    if "$python" -m venv "$tools_directory/uv" >/dev/null 2>&1; then
        "$tools_directory/uv/bin/python" -m pip install --quiet uv
    else
        # Debian and Ubuntu ship the venv module's installer as a separate package.
        rm -rf "$tools_directory/uv"
        "$python" -m pip install --quiet --target "$tools_directory/uv" uv
    fi
    ln -sf "$tools_directory/uv/bin/uv" "$tools_directory/bin/uv"
}

# Arguments go to `uv sync`.
install_python_packages() {
    has_program uv || install_uv
    UV_PROJECT_ENVIRONMENT="$PWD/.venv" uv sync --frozen --inexact --compile-bytecode "$@"
    # uv does not compile an editable install, and every node and command imports it.
    python -m compileall -q src
}

# Unpacks Debian package $1, the packages from $4 on, and the dependencies that the system lacks,
# under .tools/debian. Then makes the file $2 in it available as the program $3.
unpack_debian_package() {
    has_program apt-get || return 1
    local root="$tools_directory/debian" state="$tools_directory/apt" archive
    local apt=(apt-get -qq -o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state/cache"
        -o Debug::NoLocking=true -o "APT::Sandbox::User=$(id -un)")
    echo "Unpacking the Debian package $1 into .tools" >&2
    mkdir -p "$root" "$state/lists/partial" "$state/cache/archives/partial"
    # One unreachable source does not matter if another has the package.
    "${apt[@]}" update || true
    "${apt[@]}" install --download-only --reinstall --no-install-recommends --yes "$1" "${@:4}" ||
        return 1
    for archive in "$state"/cache/archives/*.deb; do
        dpkg-deb --extract "$archive" "$root" && rm "$archive" || return 1
    done
    [[ -x "$root/$2" ]] || return 1
    cat >"$tools_directory/bin/$3" <<WRAPPER
#!/bin/sh
root="\$(dirname "\$0")/../debian"
libraries="\$root/usr/lib/$(uname -m)-linux-gnu"
export LD_LIBRARY_PATH="\$libraries:\$libraries/pulseaudio\${LD_LIBRARY_PATH:+:\$LD_LIBRARY_PATH}"
exec "\$root/$2" "\$@"
WRAPPER
    chmod +x "$tools_directory/bin/$3"
}

install_conda_package() {
    local client
    client=$(command -v micromamba || command -v mamba || command -v conda) || return 1
    echo "Installing the conda-forge package $1 into .tools" >&2
    "$client" create --yes --quiet --prefix "$tools_directory/$1" --override-channels \
        --channel conda-forge "$1" >&2 || return 1
    ln -sf "$tools_directory/$1/bin/$1" "$tools_directory/bin/$1"
}

# Succeeds if the etcd on PATH is version 3.4 or newer, which added learners.
has_supported_etcd() {
    has_program etcd && [[ "$(etcd --version 2>&1)" =~ etcd\ Version:\ 3\.([4-9]|[1-9][0-9])\. ]]
}

install_etcd() {
    has_supported_etcd && return
    export PATH="$PWD/.venv/bin:$tools_directory/bin:$PATH"
    has_supported_etcd && return
    unpack_debian_package etcd-server usr/bin/etcd etcd && hash -r && has_supported_etcd && return
    rm -f "$tools_directory/bin/etcd"
    install_conda_package etcd && hash -r && has_supported_etcd && return
    echo "Could not get etcd 3.4 or newer through apt-get, micromamba, mamba or conda." \
        "Install it with your package manager and run this again." >&2
    return 1
}

# The Playwright package, a test dependency, ships Node.js.
install_node() {
    has_program node && return
    ln -sf "$PWD"/.venv/lib/python3*/site-packages/playwright/driver/node "$tools_directory/bin/node"
}

install_haproxy() {
    has_program haproxy && return
    unpack_debian_package haproxy usr/sbin/haproxy haproxy && return
    echo "Could not get HAProxy through apt-get. The load balancer tests fail until" \
        "a program named haproxy is on PATH." >&2
    return 1
}

install_strace() {
    has_program strace && return
    unpack_debian_package strace usr/bin/strace strace && return
    echo "Could not get strace through apt-get. The fault matrix's slow disks fail until" \
        "a program named strace is on PATH." >&2
    return 1
}

install_chromium() {
    has_program chromium && return
    unpack_debian_package chromium usr/lib/chromium/chromium chromium chromium-common && return
    echo "Could not get Chromium through apt-get. The dashboard tests fail until" \
        "a program named chromium is on PATH." >&2
    return 1
}
