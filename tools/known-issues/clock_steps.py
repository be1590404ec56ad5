"""Clocks that are set while their servers run, as NTP does."""
import os
import time

from lib.federation import in_room, require_alike
from lib.members import Front, Room
from lib.scenarios import (
    CONTROL,
    FOLDER,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
    throughout,
    within,
)


def set_clock(server, seconds):
    """Makes a server's wall clock wrong by so much. Call it once before that server starts."""
    (file := FOLDER / f"{server}.clock").with_suffix(".new").write_text(f"{seconds:+}\n")
    file.with_suffix(".new").replace(file)
    library = execute("faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD").stdout.strip()
    environment = os.environ | {"LD_PRELOAD": library, "FAKETIME_TIMESTAMP_FILE": str(file), "FAKETIME_NO_CACHE": "1",
                                "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}

    def launch():
        with open(server.log, "ab") as log:
            server.process = spawn([program("roomstate"), "serve", *server.flags], stdout=log, stderr=log, env=environment)
    server.launch = launch


def lag_behind_a_ban(stepping, before_s, after_s, restarts=False):
    """The clocks of the servers that `stepping` names are set. Then the member's feeder can still ask the witnesses for marks,
    but gets no events, and the witnesses ban a user."""
    room, is_lagging, questions = Room("F"), [], []

    def is_cut(endpoint, *_):
        if is_lagging and endpoint == "marks":
            questions.append(endpoint)
        elif is_lagging or endpoint == "gossip":
            return 503, b""
    with set_up():
        member, feeder, troll = room.newcomer(), room.others[0], f"@troll:{room.admin.name}"
        servers = {"member": [member], "witnesses": room.witnesses}[stepping]
        room.admin.set_membership(room.id, troll, "join")
        for server in room.residents:
            server.kill()
        for witness in room.witnesses:
            Front(room.links, feeder, witness).meddle = Front(room.links, witness, feeder).meddle = is_cut
            Front(room.links, member, witness).meddle = lambda endpoint, *_: (503, b"") if endpoint == "updates" else None
        for server in servers:
            set_clock(server, before_s)
        for server in room.residents:
            server.start()
        require(within(60, lambda: all(it.state(room.id).json.get("caught_up") for it in room.residents)), "a resident does not catch up")
        room.let_in(member)
        require_alike(room.residents, room.id, head := room.admin.say(room.id))
        room.await_shown(member, head)
        for server in servers:
            set_clock(server, before_s if CONTROL else after_s)
            if restarts:
                server.kill()
                server.start()
                require(within(60, lambda it=server: it.state(room.id).json.get("caught_up")), "a witness does not catch up")
        time.sleep(6)
    room.await_calm(member)
    with set_up():
        is_lagging.append(True)
        require_alike(room.witnesses, room.id, room.admin.set_membership(room.id, troll, "ban"))
        time.sleep(7)
        require(questions, "the feeder asks no witness")

    def require_ban_or_stale():
        reply = member.call(in_room(room.id, f"entry?type=m.room.member&state_key={troll}&inline=false"))
        if reply.status == 200 and reply.json["event"]["content"]["membership"] != "ban":
            require(reply.json["member"]["stale"], f"the member lacks the ban, and says {reply.json['member']}")
    throughout(8, require_ban_or_stale)


@must_hold
def member_whose_clock_was_set_back_says_that_it_lacks_a_ban():
    """A member's clock is five minutes fast, and is corrected. Its feeder then lags. All witnesses have held a ban for seven
    seconds, so the member must have it or say that it is stale. In the control the clock stays wrong."""
    lag_behind_a_ban("member", 300, 0)


@must_hold
def member_whose_witnesses_clocks_were_set_forward_says_that_it_lacks_a_ban():
    """The same with witnesses whose clocks are five minutes slow."""
    lag_behind_a_ban("witnesses", -300, 0)


@must_hold
def member_whose_witnesses_restarted_with_later_clocks_says_that_it_lacks_a_ban():
    """The same, but each witness restarts after its correction, so that the times which it signs jump."""
    lag_behind_a_ban("witnesses", -300, 0, restarts=True)


@must_hold
def member_whose_witnesses_restarted_with_earlier_clocks_is_fresh_again():
    """The witnesses' clocks are five minutes fast, and are corrected. Each then restarts, so that the times which it signs jump back.
    The member gets every message, and must not go on saying that it is stale. In the control the clocks stay wrong."""
    room = Room("F")

    def restart_witnesses(seconds):
        for server in room.witnesses:
            set_clock(server, seconds)
            server.kill(), server.start()
            require(within(60, lambda it=server: it.state(room.id).json.get("caught_up")), "a witness does not catch up")
    with set_up():
        restart_witnesses(300)
        room.await_calm(member := room.let_in())
        restart_witnesses(300 if CONTROL else 0)
        # What they had signed before the restarts is stale by then.
        time.sleep(6)
        room.await_shown(member, room.admin.say(room.id))
    require(within(20, lambda: not room.standing(member)["stale"]), f"the member still says {room.standing(member)}")


run([member_whose_witnesses_restarted_with_earlier_clocks_is_fresh_again,
     member_whose_clock_was_set_back_says_that_it_lacks_a_ban, member_whose_witnesses_clocks_were_set_forward_says_that_it_lacks_a_ban,
     member_whose_witnesses_restarted_with_later_clocks_says_that_it_lacks_a_ban], seconds=180)
