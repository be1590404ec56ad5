"""What a member still answers once its join has lost in a merge."""
from lib.federation import in_room, require_alike
from lib.members import Front, Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


@must_hold
def member_gives_the_state_at_its_own_join_that_has_lost():
    """A member verifies its join while its user is banned beyond a cut, and no feed brings it that join. After the heal it is
    out of the room. It must still give the state that it has certified. In the control somebody else is banned."""
    room = Room("F")
    with set_up():
        member = room.newcomer()
        for resident in room.residents:
            Front(room.links, member, resident).meddle = lambda endpoint, *_: (503, b"") if endpoint == "updates" else None
        member.start()
        room.links.separate([room.admin], room.residents[1:])
        ban = room.admin.set_membership(room.id, "@other:elsewhere.example" if CONTROL else member.user, "ban")
        require(member.join(room.id, room.others).reached("verified"), "the join is not verified")
        status = lambda: member.ok("the join", in_room(room.id, "join")).json
        join = status()["event_id"]
        require(not within(1, lambda: join.encode() in member.state(room.id).body and room.standing(member)["feeder"]), "the member is fed")
        room.links.heal()
        for event in ban, join:
            require_alike(room.residents, room.id, event, 60)
        room.settle()
        require(CONTROL or within(60, lambda: status().get("withdrawn") and room.standing(member).get("removed")), f"the join stands: {status()}")
    eventually(15, lambda: require(member.state_hash(room.id, join) == room.admin.state_hash(room.id, join), "the states differ"))


run([member_gives_the_state_at_its_own_join_that_has_lost], seconds=180)
