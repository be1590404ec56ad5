"""What members send and are sent."""
import json
import time

from lib.federation import Server, in_room, require_alike, start_all
from lib.hand_made import HandMade
from lib.members import Front, Links, Room
from lib.scenarios import CONTROL, Background, eventually, require, run, set_up, within


def overlapping_retries_of_a_join_make_one_event():
    """A member's second user joins a restricted room, which a resident must vouch for. The request comes three times at once, under one
    transaction ID, and must make one event. In the control each waits for the answer to the last."""
    room = Room()
    member = room.let_in()
    user = f"@other:{member.name}"
    with set_up():
        space = room.admin.create()
        for server in [*room.residents[1:], member]:
            server.settle_in(space, [room.admin])
        require_alike(room.residents, space, member.set_membership(space, user, "join"))
        rules = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": space}]}
        room.await_shown(member, room.admin.send(room.id, "m.room.join_rules", rules, state_key=""))
        time.sleep(3)

    def join():
        return member.call(in_room(room.id, "membership"), {"user_id": user, "sender": user, "membership": "join", "txn_id": "once"})
    replies = [join() for _ in range(3)] if CONTROL else [it.result() for it in [Background(join) for _ in range(3)]]
    time.sleep(3)
    joins = sum(json.loads(line).get("state_key") == user for line in room.admin.export(room.id).splitlines())
    require(joins == 1, f"the room has {joins} joins, and the answers were {[it.status for it in replies]}")


def feeder_holds_back_nothing_where_no_witness_has_a_user():
    """A member's witness is a mirror, and has no user. It gets a message that lags 1,100 events, and the room falls quiet. The feeder does not
    take it, and goes on asking the witness. The member must show the message, or say that it is stale. In the control the feeder takes it."""
    room, links = HandMade(), Links()
    fork = room.heads
    room.say("early", 1100)
    files = room.write()
    feeder, witness = mirrors = [Server(label, data=files.imported) for label in "AB"]
    for mirror in mirrors:
        mirror.name_as("peer", mirrors)
    links.attach(*mirrors)
    fronts = [Front(links, feeder, witness), Front(links, witness, feeder)]
    member = Server("M", witnesses=[witness], keys=files.keys)
    start_all([*mirrors, member])
    room.heads = fork
    late = room.say("late")
    with set_up():
        require((join := member.join(files.id, [feeder])).reached("verified"), f"the join: {join}")
        require_alike(mirrors, files.id, member.say(files.id, patience=30))
        for front in fronts * (not CONTROL):
            front.meddle = lambda endpoint, *_: None if endpoint == "statement" else (404, b"{}")
        time.sleep(4)
        witness.post(room.lines[-1:])
        require(within(10, lambda: witness.state(files.id, late).status == 200), f"the witness says {witness.state(files.id, late)}")

    def check():
        page = member.ok("the timeline", in_room(files.id, "timeline?limit=50"))
        require(late.encode() in page.body or page.json["member"]["stale"], f"the member lacks the message, and says {page.json['member']}")
    eventually(75, check)


run([overlapping_retries_of_a_join_make_one_event,
     feeder_holds_back_nothing_where_no_witness_has_a_user], seconds=200)
