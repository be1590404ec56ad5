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

# Runs a command on the processor time that nothing else wants.
in_spare_time() {
    if chrt --idle 0 true 2> /dev/null; then
        chrt --idle 0 "$@"
    else
        nice -n 19 "$@"
    fi
}

declare -A running_lanes=()
begun_lanes=() failed_lanes=()

# lane NAME COMMAND...
lane() {
    local name=$1 log=target/ci/$1.log
    shift
    mkdir -p target/ci
    echo "==== [${SECONDS} s] $name begins: $*"
    (
        trap - INT # A script's background jobs would ignore Ctrl-C.
        code=0
        TIMEFORMAT="$(printf '%-10s began at %4d s' "$name" $SECONDS) and took %0R s. Processor: %0U s, and %0S s in the kernel"
        { time "$@" < /dev/null > "$log" 2>&1; } 2> "target/ci/$name.time" || code=$?
        flock target/ci cat <(echo "==== the log of $name") "$log" <(echo "==== [${SECONDS} s] $name exited with $code")
        exit "$code"
    ) &
    running_lanes[$name]=$!
    begun_lanes+=("$name")
    has_room_for_lanes || wait_for_lanes
}

# Lets the named lanes end, or else all. A failure is only noted, so that one run shows them all.
wait_for_lanes() {
    local name
    for name in ${*:-${!running_lanes[*]}}; do
        [ -z "${running_lanes[$name]-}" ] || wait "${running_lanes[$name]}" || failed_lanes+=("$name")
        unset "running_lanes[$name]"
    done
}

# Lets the named lanes end, and finishes if one of them has failed.
need_lanes() {
    local name
    wait_for_lanes "$@"
    for name; do
        [[ " ${failed_lanes[*]} " != *" $name "* ]] || finish
    done
}

# Lets all lanes end, prints their failures and times, and exits.
finish() {
    local name
    wait_for_lanes
    for name in "${failed_lanes[@]}"; do
        echo "==== $name FAILED. The end of target/ci/$name.log:"
        tail -n 40 "target/ci/$name.log"
    done
    for name in "${begun_lanes[@]}"; do
        echo "==== $(< "target/ci/$name.time")"
    done
    [ ${#failed_lanes[@]} = 0 ] || { echo "==== [${SECONDS} s] FAILED: ${failed_lanes[*]}"; exit 1; }
    echo "==== [${SECONDS} s] all passed"
    exit 0
}
