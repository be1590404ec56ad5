"""What a member's timeline shows of the messages that are concurrent with a ban, a kick or a mute."""
import json

from lib.federation import in_room, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.joins import Reader
from lib.members import Front, Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


class ModeratedRoom(Room):
    """A member, a moderator and some trolls, whose events are written by hand."""

    @set_up()
    def __init__(self, trolls, judges=True):
        super().__init__()
        self.moderator, self.trolls, self.member = Hostile(), [Hostile() for _ in range(trolls)], self.newcomer()
        self.joins = {it: it.become_member(self.admin, self.id)[0] for it in (self.moderator, *self.trolls)}
        self.levels = self.set_levels(users={self.moderator.user: 100})
        self.settle()
        for witness in [] if judges else self.witnesses:
            Front(self.links, self.member, witness).meddle = lambda endpoint, *_: (503, b"") if endpoint == "shown" else None
        self.reader = Reader(self.let_in(self.member), self.id)

    def spread(self, event):
        for resident in self.residents:
            resident.post([canonical(event)])
        require_alike(self.residents, self.id, event_id(event))
        return event_id(event)

    def speak(self, troll, parent, words):
        return self.spread(troll.message(self.id, [parent], [self.levels, self.joins[troll]], words))

    def restrict(self, troll, parent, how):
        auth = [self.levels, self.joins[self.moderator]]
        if how != "mute":
            return self.spread(self.moderator.event(self.id, MEMBER, {"membership": how}, [parent], [*auth, self.joins[troll]], state_key=troll.user))
        content = self.admin.ok("an entry", in_room(self.id, f"entry?type={LEVELS}&state_key=&inline=false")).json["event"]["content"]
        content["users"][troll.user] = -1
        return self.spread(self.moderator.event(self.id, LEVELS, content, [parent], auth, state_key=""))

    def merge(self, *parents):
        merge = self.spread(self.moderator.message(self.id, list(parents), [self.levels, self.joins[self.moderator]], "merge"))
        self.await_shown(self.member, merge)
        return merge


@must_hold
def member_never_shows_a_restriction_beside_a_message_that_evades_it():
    """A message comes first, and then a ban, a kick or a mute that does not descend from it. The witnesses judge nothing. No page of
    the member's timeline may have both, and each must keep the goodbye before. In the control the restrictions come after both."""
    room = ModeratedRoom(3, judges=False)
    for troll, how in zip(room.trolls, ["ban", "leave", "mute"], strict=True):
        with set_up():
            goodbye = room.speak(troll, room.admin.say(room.id), f"goodbye before the {how}")
            room.await_shown(room.member, evasion := room.speak(troll, goodbye, f"evades the {how}"))
            restriction = room.restrict(troll, evasion if CONTROL else goodbye, how)
            read = lambda: json.dumps(room.member.ok("the timeline", in_room(room.id, "timeline?limit=50")).json["events"])
            require(page := within(30, lambda: restriction in (it := read()) and it), f"the member lacks the {how}")  # noqa: B023
        require(f"goodbye before the {how}" in page, f"the {how} hides its own ancestor")
        require((f"evades the {how}" in page) == CONTROL, f"one page has the {how} and a message that evades it")


@must_hold
def member_gives_a_hidden_message_late_only_if_its_ban_has_lost():
    """Two messages evade bans. One ban is lifted, and its user joins again. The other loses to its moderator's concurrent demotion.
    A reader that follows the member must get the second message once, and never the first. In the control the demotion comes after the ban."""
    room = ModeratedRoom(2)
    forgiven, troll = room.trolls
    with set_up():
        fork = room.admin.say(room.id)
        room.await_shown(room.member, ban := room.admin.set_membership(room.id, forgiven.user, "ban"))
        room.merge(ban, first := room.speak(forgiven, fork, "first"))
        room.admin.set_membership(room.id, forgiven.user, "leave")
        forgiven.become_member(room.admin, room.id)
        require_alike(room.residents, room.id, fork := room.admin.say(room.id))
        if not CONTROL:
            room.links.cut_off(room.residents.pop(0))
        room.await_shown(room.member, ban := room.restrict(troll, fork, "ban"))
        room.merge(ban, second := room.speak(troll, fork, "second"))
        require(not {first, second} & set(room.reader.read()), "the member shows a message that evades a ban")
        demotion = room.set_levels(users={})
        room.links.heal()
        room.await_shown(room.member, demotion, 60)
    require(CONTROL or within(30, lambda: second in room.reader.read()), "the reader never gets the message whose ban has lost")
    expected = [] if CONTROL else [second]
    throughout(3, lambda: require([it for it in room.reader.read() if it in (first, second)] == expected, "the reader gets too much"))


run([member_never_shows_a_restriction_beside_a_message_that_evades_it, member_gives_a_hidden_message_late_only_if_its_ban_has_lost])
