"""A replica whose catching up is interrupted."""
import json
import time

from lib.federation import Network, Server, in_room, require_alike, start_all
from lib.hand_made import HandMade
from lib.scenarios import CONTROL, require, run, set_up, within


def interrupted(how):
    made = HandMade()
    made.say("x", 12000)
    old = len(made.lines)
    made.say("y", 40000)
    ban = made.add("m.room.member", {"membership": "ban"}, made.auth, state_key="@bad:s1.invalid")
    files = made.write()
    room, net = files.id, Network()
    group = a, b, c = [Server(it, keys=files.keys) for it in "ABC"]
    for it in group:
        it.name_as("replica", group)
    net.attach(*group)
    start_all(group)
    def post(lines):
        for n in range(0, len(lines), 2000):
            require(within(40, lambda: len(b.post(lines[n:n + 2000])) == len(lines[n:n + 2000])), "not saved")
    with set_up():
        post(files.lines[:old])
        require_alike(group, room, patience=40)
        a.wipe()
        a.launch()
        first = json.loads(files.lines[20])["prev_events"][0]
        deadline = time.monotonic() + 30
        while a.state(room, first).status != 200:
            require(time.monotonic() < deadline, "A pulls nothing")
            time.sleep(0.005)
        net.cut_off(a)
        time.sleep(1)
        require(a.call("/ready").status != 200, "A was ready before the cut")
        post(files.lines[old:])
        require_alike([b, c], room, ban, patience=40)
        time.sleep(20)
    if how == "restart":
        for it in b, c:
            it.kill()
            it.launch()
    net.heal()
    began, stale = time.monotonic(), []
    while time.monotonic() < began + 70:
        reply = a.call(in_room(room, "entry?type=m.room.member&state_key=@bad:s1.invalid&inline=false"))
        if reply.status == 200:
            if reply.json.get("event"):
                break
            stale.append((round(time.monotonic() - began, 1), reply.json.get("caught_up"), reply.json.get("waiting")))
        time.sleep(0.05)
    else:
        require(False, f"A never shows the ban: {reply} {a.call('/ready')}")
    require_alike(group, room, patience=40)
    require(not stale, f"A answers without the ban {len(stale)} times: (seconds after the heal, caught_up, waiting) from {stale[:1]} to {stale[-1:]}")
    return f"{time.monotonic() - began:.1f} s"


def interrupted_refill_gives_no_state_without_a_ban():
    """In the control the other replicas restart before the heal."""
    return interrupted("restart" if CONTROL else "cut")


run([interrupted_refill_gives_no_state_without_a_ban], seconds=220)
