"""What a replica still says once the others have taken it out."""
import time

from lib.federation import Server, escape, in_room, require_alike, start_all
from lib.hostile import Hostile
from lib.members import Links
from lib.replicas import replicas, until_out
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


@set_up()
def shared_room(*others):
    """Three replicas, each with a user in a room of the second."""
    links, group = Links(), replicas(["R1", "R2", "R3"], limits__replica_silence_ms=3000)
    links.attach(*group, *others)
    start_all([*group, *others])
    room = group[1].create()
    for server in group[::2]:
        eventually(20, lambda it=server: it.set_membership(room, it.user, "join"))
    return links, group, room


@must_hold
def replica_that_is_out_confirms_no_quiet_room():
    """A member's witness is one of three replicas. It is cut off from the other two, who take it out and ban the member's user. It
    answers 503 about the room, so it must not vouch for it either: the member must become stale. In the control the member has
    an open feed, in place of a quiet room."""
    feeder, member = Server("F"), Server("M")
    member.flags += [] if CONTROL else ["--set=limits.rooms_kept_loaded=0", "--set=limits.idle_room_ms=1000"]
    links, (witness, *rest), room = shared_room(feeder, member)
    look = lambda: reply.json if (reply := member.state(room)).status == 200 else {"member": {"stale": True}}
    with set_up():
        feeder.settle_in(room, rest[:1])
        member.kill()
        member.name_as("witness", [witness])
        require_alike([witness, feeder], room, rest[0].say(room))
        require(member.start().join(room, [feeder]).last.get("basis") == "witnesses", "the join is not witnessed")
        time.sleep(3)
        require(within(40, lambda: not (it := look()["member"])["stale"] and bool(it["feeder"]) == CONTROL), f"the member says {look()['member']}")
        links.cut_off(witness, feeder, member)
        until_out(witness, rest)
        rest[0].set_membership(room, member.user, "ban")
        require(within(20, lambda: witness.state(room).status == 503), "the replica does not doubt itself")
    require(within(30, lambda: look()["member"]["stale"]), f"30 s after its only witness began to answer 503, the member says stale: false, caught_up: {look().get('caught_up')}")


@must_hold
def replica_that_is_out_gives_no_redacted_words():
    """A replica is cut off from the other two, who take it out and redact a message. It answers 503 about the room, so it must not give
    that message to a Matrix server that asks for it by its ID. In the control that server asks by way of the room's `backfill`."""
    links, (replica, *rest), room = shared_room()
    with set_up():
        remote = Hostile()
        remote.become_member(rest[0], room)
        require_alike([replica, *rest], room, message := rest[0].say(room, "a secret"))
        path = f"/_matrix/federation/v1/backfill/{escape(room)}?limit=1&v={escape(message)}" if CONTROL else f"/_matrix/federation/v1/event/{escape(message)}"
        require(within(20, lambda: b"a secret" in remote.request(replica, "GET", path).body), "the message is not given at first")
        links.cut_off(replica)
        until_out(replica, rest)
        rest[0].send(room, "m.room.redaction", {"redacts": message})
        require(within(20, lambda: replica.call(in_room(room, f"events/{escape(message)}")).status == 503), "the replica does not doubt itself")
    require(b"a secret" not in remote.request(replica, "GET", path).body, "it gives the words, whose redaction its replicas have acknowledged")


run([replica_that_is_out_confirms_no_quiet_room, replica_that_is_out_gives_no_redacted_words])
