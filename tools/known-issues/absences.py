"""Nobody is there who could tell a server the truth."""
import time

from lib.federation import Server, escape, in_room, require_alike, start_all
from lib.joins import files_with
from lib.members import Front, Links, Room
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, throughout, within

STREAMED = ("history", "log", "packed", "chunk")  # a `Front` must give these a length


class FarSide(Room):
    """A member trusts one of three witnesses, and is cut off with W2 and its feeder."""

    @set_up()
    def __init__(self):
        super().__init__("F G")
        self.feeder = self.others[0]
        self.member = self.newcomer(["--threshold=1"])
        require_alike(self.residents, self.id, self.set_levels(users={self.feeder.user: 50, self.member.user: 50}))
        self.let_in(self.member)
        self.links.cut_off(self.member, self.feeder, self.witnesses[1])
        time.sleep(1)

    def vanish(self):
        """Those two go for good."""
        self.feeder.kill()
        self.witnesses[1].kill()


def follow_after_a_vanished_ban(messages_before):
    room = FarSide()
    member, feeder = room.member, room.feeder
    with set_up():
        for _ in range(messages_before):
            feeder.say(room.id)
        user, membership = f"@other:{feeder.name}", "join" if CONTROL else "ban"
        feeder.set_membership(room.id, user, membership)
        eventually(40, lambda: require(member.membership(room.id, user) == membership, f"the member lacks the {membership}"))
        room.vanish()
    member.kill()
    member.start()
    room.links.heal()
    event = room.admin.say(room.id)
    is_shown = within(45, lambda: event.encode() in member.call(in_room(room.id, "timeline?limit=50")).body)
    require(is_shown, f"after 45 s the member lacks a new message, and says stale: {room.standing(member).get('stale')}")
    eventually(20, lambda: require(CONTROL or member.membership(room.id, user) == room.admin.membership(room.id, user) == "ban", "the ban is lost"))


@must_hold
def vanished_ban_pins_no_restarted_member():
    """The member moves to a ban that only those two have, and both vanish. After a restart it must follow the other two witnesses
    again, and keep the ban. In the control it moves to a join."""
    follow_after_a_vanished_ban(0)


@must_hold
def vanished_ban_on_a_long_branch_pins_no_restarted_member():
    """The same, but 120 messages have vanished with the ban."""
    follow_after_a_vanished_ban(120)


@must_hold
def member_talks_on_although_its_state_event_s_parent_has_vanished():
    """The member sets the topic after a message that only those two have, and both vanish. It must get the topic into the room, and
    talk on. In the control the partition heals first."""
    room = FarSide()
    member = room.member
    with set_up():
        last = room.feeder.say(room.id)
        require(within(60, lambda: last.encode() in member.state(room.id).body), "the message does not become the member's head")
        topic = member.send(room.id, "m.room.topic", {"topic": "acknowledged"}, state_key="")
        if CONTROL:
            room.links.heal()
            require_alike(room.residents, room.id, topic, 60)
        room.vanish()
    room.links.heal()
    require(within(60, lambda: room.admin.state(room.id, topic).status == 200), "after 60 s the room lacks the acknowledged topic")
    require_alike([room.admin], room.id, member.say(room.id, patience=30))


@must_hold
def lying_contact_has_no_sound_join_withdrawn():
    """B and C join through L, which has no power. The room's maker goes down, and L refuses them and denies their joins.
    They must keep those joins. In the control the maker stays."""
    links, maker = Links(), Server("A")
    liar, *newcomers = others = [Server(label, [maker]) for label in "LBC"]
    links.attach(maker, *others)
    fronts = [Front(links, server, liar) for server in newcomers]
    for front in fronts:
        front.meddle = lambda endpoint, _, forward: forward() if endpoint in STREAMED else None
    maker.start()
    start_all(others)
    with set_up():
        liar.settle_in(room := maker.create(), [maker])
        for server in newcomers:
            server.settle_in(room, [liar])
        for server in others:
            require_alike([maker, *others], room, server.say(room))
        time.sleep(6)  # for them to meet each other
    if not CONTROL:
        maker.kill()

    def lie(endpoint, *_):
        if endpoint not in ("server", "version"):
            return (200, b"false") if endpoint == "joined" else (403, b'{"errcode":"M_FORBIDDEN","error":"not in this room"}')
    for front in fronts:
        front.meddle = lie

    def check():
        for server in newcomers:
            reason = server.ok("the join", in_room(room, "join")).json.get("withdrawn")
            require(not reason, f"the join of {server} is withdrawn as {reason}, with caught_up: {server.state(room).json.get('caught_up')}")
    throughout(50, check)


run([vanished_ban_pins_no_restarted_member, vanished_ban_on_a_long_branch_pins_no_restarted_member,
     member_talks_on_although_its_state_event_s_parent_has_vanished, lying_contact_has_no_sound_join_withdrawn], seconds=200)
