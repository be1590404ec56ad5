"""What a member's timeline shows of the messages that are concurrent with a ban, a kick or a mute."""
import json
import threading
import time

from lib.federation import API, in_room, require_alike
from lib.hostile import Hostile, canonical, event_id
from lib.joins import Reader
from lib.marks import Liars, asks_for, rejudge
from lib.members import Room
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within

MEMBER, LEVELS = "m.room.member", "m.room.power_levels"


class ModeratedRoom(Room):
    """A member, a moderator and some trolls, whose events are written by hand. Unless it has `judges`, the member gets no marks but those in its feed."""

    @set_up()
    def __init__(self, trolls, judges=True, meddle=lambda *_: None):
        super().__init__()
        self.moderator, self.trolls, self.member = Hostile(), [Hostile() for _ in range(trolls)], self.newcomer()
        self.joins = {it: it.become_member(self.admin, self.id)[0] for it in (self.moderator, *self.trolls)}
        self.levels = self.set_levels(users={self.moderator.user: 100})
        self.settle()
        self.refused, self.refusals = set() if judges else {"judgement"}, []

        def refuse(endpoint, body, forward):
            if (wanted := asks_for(endpoint, body)) not in self.refused:
                return meddle(wanted, body, forward)
            self.refusals.append(wanted)
            return 503, b""
        self.liars = None if judges else Liars(self, self.member, lambda *_: None, refuse)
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

    @set_up()
    def open_gap(self, parent):
        """The member misses more events than an update holds, and nobody gives it those. Returns the last."""
        self.refused.add("page")
        self.member.kill()
        lines = []
        for number in range(1200):
            lines.append(canonical(event := self.moderator.message(self.id, [parent], [self.levels, self.joins[self.moderator]], str(number))))
            parent = event_id(event)
        for resident in self.residents:
            resident.ok("posted events", f"{API}/events", b"\n".join(lines) + b"\n", 60)
        require_alike(self.residents, self.id, parent, 60)
        self.member.start()
        require(within(60, lambda: parent.encode() in self.member.state(self.id).body), "the member lacks the new heads")
        require(self.standing(self.member).get("has_gap"), "the member has no gap")
        require(within(30, lambda: "page" in self.refusals), "the member asks for no page")
        return parent

    def page(self):
        """All of the member's timeline."""
        reader = Reader(self.member, self.id)
        reader.token = self.reader.token
        return reader.read()

    def merge(self, *parents):
        merge = self.spread(self.moderator.message(self.id, list(parents), [self.levels, self.joins[self.moderator]], "merge"))
        self.await_shown(self.member, merge)
        return merge


@must_hold
def member_never_shows_a_restriction_beside_a_message_that_evades_it():
    """A message comes first, and then a ban, a kick or a mute that does not descend from it. The witnesses judge nothing twice. No page of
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


def judge_beside_a_gap(is_after_gap):
    room = ModeratedRoom(1, judges=False)
    troll = room.trolls[0]
    with set_up():
        require_alike(room.residents, room.id, start := room.admin.say(room.id))
        goodbye = room.speak(troll, room.open_gap(start) if is_after_gap else start, "goodbye")
        evasion = room.speak(troll, goodbye, "evades the ban")
        require(within(30, lambda: evasion in room.page()), "the member lacks the message")
        parent = evasion if CONTROL else goodbye
        ban = room.restrict(troll, parent if is_after_gap else room.open_gap(parent), "ban")
        require(within(30, lambda: ban in room.page()), "the member lacks the ban")
        page = room.page()
    require(goodbye in page, "the ban hides its own ancestor")
    require((evasion in page) == CONTROL, "one page has the ban and a message that evades it")


@must_hold
def member_with_an_earlier_gap_shows_no_message_that_evades_a_ban():
    """The member's timeline has a gap that stays open. After it come a message, and a ban that does not descend from that.
    The witnesses judge nothing twice. In the control the ban descends from the message."""
    judge_beside_a_gap(is_after_gap=True)


@must_hold
def member_shows_no_message_that_evades_a_ban_beyond_a_gap():
    """The same, but the gap lies between the message and the ban."""
    judge_beside_a_gap(is_after_gap=False)


@must_hold
def member_shows_no_message_that_evades_a_ban_within_a_gap():
    """The same, but the ban lies in the gap, and comes in a page. In the control it descends from the message."""
    room = ModeratedRoom(1, judges=False)
    troll = room.trolls[0]
    with set_up():
        require_alike(room.residents, room.id, start := room.admin.say(room.id))
        evasion = room.speak(troll, goodbye := room.speak(troll, start, "goodbye"), "evades the ban")
        require(within(30, lambda: evasion in room.page()), "the member lacks the message")
        room.member.kill()
        room.open_gap(ban := room.restrict(troll, evasion if CONTROL else goodbye, "ban"))
        room.refused.remove("page")
        require(page := within(60, lambda: ban in (it := room.page()) and it), "the member lacks the ban")
    require(goodbye in page, "the ban hides its own ancestor")
    require((evasion in room.page()) == CONTROL, "the timeline has the ban and a message that evades it")


@must_hold
def member_shows_no_message_that_evades_a_ban_while_proofs_are_slow():
    """The member lacks the present power levels, and residents refuse all proofs for three seconds. Meanwhile a ban comes that
    does not descend from a message. The witnesses judge nothing twice. In the control the proofs are given."""
    room = ModeratedRoom(1, judges=False)
    troll = room.trolls[0]
    with set_up():
        require_alike(room.residents, room.id, start := room.admin.say(room.id))
        evasion = room.speak(troll, start, "evades the ban")
        require(within(30, lambda: evasion in room.page()), "the member lacks the message")
        room.refused |= set() if CONTROL else {"chunks", "events"}
        room.member.kill()
        room.member.start()
        room.await_calm(room.member)
        ban = room.restrict(troll, start, "ban")
    threading.Timer(3, room.refused.difference_update, [{"chunks", "events"}]).start()
    require(within(60, lambda: ban in room.page()), "the member lacks the ban")
    require(evasion not in room.page(), "the timeline has the ban and a message that evades it")


@must_hold
def member_gives_no_message_late_that_evades_a_newer_ban():
    """A message is hidden for a ban, which loses. Its feed leaves the message open. While the witnesses' word that it may be shown is on its way, a second ban comes that
    it evades too. After that nobody gives proofs or judges. In the control there is no second ban, and the message must come."""
    is_asked, may_answer = threading.Event(), threading.Event()

    def delay(wanted, _, forward):
        if wanted == "judgement":
            answer = forward()
            is_asked.set()
            may_answer.wait(60)
            return answer
    room = ModeratedRoom(2, judges=False, meddle=delay)
    troll, other = room.trolls
    with set_up():
        room.levels = room.set_levels(users={room.moderator.user: 100, other.user: 50})
        require_alike(room.residents, room.id, fork := room.admin.say(room.id))
        auth = [room.levels, room.joins[other], room.joins[troll]]
        room.await_shown(room.member, ban := room.spread(other.event(room.id, MEMBER, {"membership": "ban"}, [fork], auth, state_key=troll.user)))
        merge = room.merge(ban, message := room.speak(troll, fork, "evades both"))
        require(message not in room.reader.read(), "the member shows a message that evades a ban")
        room.refused.clear()
        room.liars.lie = lambda _, *said: rejudge(*said, lambda event, _: event == message, "wait")
        room.merge(merge, demotion := room.restrict(other, fork, "mute"))
        require(is_asked.wait(30), "the member does not ask about the message")
        if not CONTROL:
            room.await_shown(room.member, room.restrict(troll, demotion, "ban"))
            room.refused |= {"judgement", "chunks"}
    may_answer.set()
    require(bool(within(30 if CONTROL else 5, lambda: message in room.reader.read())) == CONTROL, "the message comes after a ban that it evades")


@must_hold
def member_shows_no_muted_message_after_further_power_levels():
    """A user is muted beyond a short cut, and says something that a member stores. While the member restarts, the cut heals and the
    power levels change again, for somebody else. A reader that comes afterwards must not get that message, which residents hide.
    In the control the levels do not change again."""
    room = Room("F T")
    with set_up():
        member, troll = room.let_in(), room.others[1]
        room.await_shown(member, room.admin.say(room.id))
        room.settle()
        reader, resident_s_reader = Reader(member, room.id), Reader(room.admin, room.id)
        room.links.cut_off(room.admin)
        mute = room.set_levels(users={troll.user: -1})
        room.await_shown(member, evasion := troll.say(room.id, "evades the mute"))
        member.kill()
        room.links.heal()
        for event in mute, evasion:
            require_alike(room.residents, room.id, event, 60)
        room.settle()
        if not CONTROL:
            room.set_levels(users={troll.user: -1, "@somebody:else.invalid": 10})
        require_alike(room.residents, room.id, last := room.admin.say(room.id))
        shown = resident_s_reader.read()
        require(mute in shown and evasion not in shown, "the resident does not hide the message")
        member.start()
        room.await_shown(member, last)
        room.await_calm(member)
        time.sleep(10)
        require(mute in (shown := reader.read()), "the member lacks the mute")
        is_in_pages = evasion.encode() in member.ok("a page", in_room(room.id, "messages?limit=50")).body
    require(evasion not in shown, f"the member's timeline has the mute and a message that evades it, which `messages` {'has too' if is_in_pages else 'hides'}")


run([
    member_never_shows_a_restriction_beside_a_message_that_evades_it,
    member_gives_a_hidden_message_late_only_if_its_ban_has_lost,
    member_with_an_earlier_gap_shows_no_message_that_evades_a_ban,
    member_shows_no_message_that_evades_a_ban_beyond_a_gap,
    member_shows_no_message_that_evades_a_ban_within_a_gap,
    member_shows_no_message_that_evades_a_ban_while_proofs_are_slow,
    member_gives_no_message_late_that_evades_a_newer_ban,
    member_shows_no_muted_message_after_further_power_levels,
])
