"""A branch vanishes with its only holders, after a member has moved to it."""
import time

import lib.members
from lib.federation import in_room, require_alike
from lib.joins import NotarisedRoom
from lib.members import Front, Room
from lib.operating import Upgraded
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


@set_up()
def far_side(room, member):
    feeder = room.others[0]
    require_alike(room.residents, room.id, room.set_levels(users={feeder.user: 50, member.user: 50}))
    room.let_in(member)
    time.sleep(3)
    room.links.cut_off(member, feeder, room.witnesses[1])
    time.sleep(1)
    return feeder


def follow_after_a_vanished_ban(room, member, membership="ban"):
    feeder = far_side(room, member)
    with set_up():
        feeder.set_membership(room.id, user := f"@other:{feeder.name}", membership)
        eventually(40, lambda: require(member.membership(room.id, user) == membership, f"the member lacks the {membership}"))
        time.sleep(20)
        for server in feeder, room.witnesses[1], member:
            server.kill()
    if isinstance(member, Upgraded) and not CONTROL:
        for server in member, room.admin, room.witnesses[2], room.others[1]:
            server.kill()
            server.is_upgraded = True
            server.launch()
            server is member or server.require_ready()
        member.require_ready()
    else:
        member.start()
    room.links.heal()
    event = room.admin.say(room.id)
    is_shown = within(60, lambda: event.encode() in member.call(in_room(room.id, "timeline?limit=50")).body)
    require(is_shown, f"after 60 s the member lacks a new message: {room.standing(member) or member.state(room.id)}")
    member.say(room.id, patience=20)


@must_hold
def vanished_ban_pins_no_member_of_notaries():
    """A member without witnesses of its own moves to a ban that only one notary and its feeder have. Both vanish 20 s later. After
    a restart it must follow the other two notaries. In the control it moves to a join."""
    room = NotarisedRoom("F G")
    follow_after_a_vanished_ban(room, room.newcomer(), "join" if CONTROL else "ban")


@must_hold
def vanished_ban_pins_no_member_without_a_copy():
    """The same with a threshold of one of three witnesses. Each holder is too busy for `backfill` until it vanishes. In the control none is."""
    room = Room("F G")
    member = room.newcomer(["--threshold=1"])

    def meddle(endpoint, *_):
        if endpoint.startswith(("!", "%21")) and not CONTROL:
            return 429, b'{"errcode":"M_LIMIT_EXCEEDED","error":"busy","retry_after_ms":1000}'
    for server in room.others[0], room.witnesses[1]:
        Front(room.links, member, server).meddle = meddle
    follow_after_a_vanished_ban(room, member)


@must_hold
def member_of_notaries_talks_on_although_its_state_event_s_parent_has_vanished():
    """A member without witnesses of its own sets the topic after a message that only one notary and its feeder have. Both vanish
    20 s later. It must get the acknowledged topic into the room, and talk on. In the control the partition heals first."""
    room = NotarisedRoom("F G")
    feeder = far_side(room, member := room.newcomer())
    with set_up():
        last = feeder.say(room.id)
        require(within(60, lambda: last.encode() in member.state(room.id).body), "the message does not become the member's head")
        topic = member.send(room.id, "m.room.topic", {"topic": "acknowledged"}, state_key="", patience=30)
        if CONTROL:
            room.links.heal()
            require_alike(room.residents, room.id, topic, 60)
        time.sleep(20)
        feeder.kill(), room.witnesses[1].kill()
    room.links.heal()
    require(within(60, lambda: room.admin.state(room.id, topic).status == 200), "after 60 s the room lacks the acknowledged topic")
    require_alike([room.admin], room.id, member.say(room.id, patience=30))


@must_hold
def upgraded_member_passes_on_a_vanished_ban():
    """All servers run e11930f4, whose members store no signatures in their timelines, but fetch spare copies of such a ban. The others are
    upgraded after the holders have vanished. In the control they are not."""
    class Earlier(Upgraded):
        earlier = "ROOMSTATE_E11930F4_BIN"

    lib.members.Server = Earlier
    room = Room("F G", resident=Earlier)
    member = room.newcomer(["--threshold=1"])
    follow_after_a_vanished_ban(room, member)


run([vanished_ban_pins_no_member_of_notaries, upgraded_member_passes_on_a_vanished_ban,
     vanished_ban_pins_no_member_without_a_copy, member_of_notaries_talks_on_although_its_state_event_s_parent_has_vanished], seconds=240)
