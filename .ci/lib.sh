# What the scripts of CI share. A lane is a command that runs beside others, with a log of its own in target/ci.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

step() { echo "== [${SECONDS} s] $*"; "$@"; }

# Lanes would share ports without a network namespace each, and would slow each other's servers on few cores.
can_isolate() { [ "$(id -u)" = 0 ] && unshare --net ip link set lo up 2> /dev/null; }
has_room_for_lanes() { [ "$(nproc)" -ge 16 ] && can_isolate; }

# Runs a command with a loopback of its own and no other network, where that is possible.
isolated() {
    if can_isolate; then
        unshare --net sh -c 'ip link set lo up && exec "$@"' - "$@"
    else
        "$@"
    fi
}

declare -A running_lanes=()

# lane NAME COMMAND...
lane() {
    local name=$1 log=target/ci/$1.log
    shift
    mkdir -p target/ci
    echo "==== [${SECONDS} s] $name begins: $*"
    (
        trap - INT # A script's background jobs would ignore Ctrl-C.
        began=$SECONDS code=0
        "$@" < /dev/null > "$log" 2>&1 || code=$?
        flock target/ci cat <(echo "==== the log of $name") "$log" <(echo "==== $name took $((SECONDS - began)) s, and exited with $code")
        exit "$code"
    ) &
    running_lanes[$name]=$!
    has_room_for_lanes || wait_for_lanes
}

# Lets the named lanes end, or else all, so that one run shows all their failures. Exits if any has failed.
wait_for_lanes() {
    local name failed=()
    for name in ${*:-${!running_lanes[*]}}; do
        [ -z "${running_lanes[$name]-}" ] || wait "${running_lanes[$name]}" || failed+=("$name")
        unset "running_lanes[$name]"
    done
    for name in "${failed[@]}"; do
        echo "==== $name FAILED. The end of target/ci/$name.log:"
        tail -n 40 "target/ci/$name.log"
    done
    [ ${#failed[@]} = 0 ] || { echo "==== [${SECONDS} s] FAILED: ${failed[*]}"; exit 1; }
}
