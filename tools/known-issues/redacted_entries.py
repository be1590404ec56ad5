"""The words of redacted events that the rules need whole, on servers that come after the redaction."""
import json

from lib.clients import MEMBER, become_member, homeserver
from lib.federation import escape
from lib.members import Front, Links
from lib.outside import person, synapse
from lib.scenarios import CONTROL, must_hold, require, run, set_up

SECRET = "SECRET" * (not CONTROL)


@set_up()
def room_with_redacted_words(server, version):
    """They were an invite's reason, a display name and a field of the power levels, or in the control a topic."""
    ada, al, nick = (person(server, name + version) for name in ("ada", "al", "nick"))
    room = ada.create(room_version=version)
    nick.join(room)
    levels = ada.ok_in(room, "GET", "state/m.room.power_levels")
    levels = {key: value for key, value in levels.items() if key not in ("invite", "notifications")}
    events = [ada.put(room, MEMBER, {"membership": "invite", "reason": SECRET}, al.id),
              nick.put(room, MEMBER, {"membership": "join", "displayname": SECRET}, nick.id),
              ada.put(room, "m.room.power_levels", levels | {"note": SECRET}),
              ada.put(room, "m.room.topic", {"topic": "SECRET" * CONTROL})]
    for event in events:
        ada.redact(room, event)
    for _ in range(150):
        ada.say(room)
    return room, events


def require_no_words(answers):
    leaking = [name for name, it in answers.items() if "SECRET" in json.dumps(it)]
    require(not leaking, f"words that were redacted earlier are in {leaking}")


@must_hold
def member_shows_no_redacted_invite():
    """Such events are redacted in rooms of versions 8 and 12, and a member server joins later."""
    with set_up():
        a, w = homeserver("A").start(), homeserver("W").start()
        m = homeserver("M", witnesses=[w]).start()
    for version in "8", "12":
        with set_up():
            room, events = room_with_redacted_words(a, version)
            w.settle_in(room, [a])
            become_member(m, room, a)
            (mo := person(m, f"mo{version}")).join(room, a)
        paths = ["state", "members", *(f"event/{escape(it)}" for it in events)]
        require_no_words({"sync": mo.sync()} | {path: mo.ok_in(room, "GET", path) for path in paths})


@must_hold
def resident_s_word_strips_no_invite_on_a_member():
    """A member's contact calls an invite redacted that nobody has redacted. In the control it is honest."""
    with set_up():
        links = Links()
        a, w = homeserver("A", links=links).start(), homeserver("W", links=links).start()
        m, ada = homeserver("M", witnesses=[w], links=links), person(a, "ada")
        invite = ada.put(room := ada.create(), MEMBER, {"membership": "invite", "reason": "welcome"}, person(a, "al").id)
        asked = []
        lie = lambda: (asked.append(True), (200, json.dumps([] if CONTROL else [invite]).encode()))[1]
        Front(links, m, a).meddle = lambda endpoint, *_: lie() if endpoint == "redacted" else None
        w.settle_in(room, [a])
        become_member(m.start(), room, a)
        (mo := person(m, "mo")).join(room, a)
        members = mo.ok_in(room, "GET", "members")
        require(asked, "the contact is not asked")
    require("welcome" in json.dumps(members), "the invite has lost its reason")


@must_hold
def synapse_shows_no_redacted_invite():
    """The same events are redacted, and a Synapse joins later. It must also keep all entries."""
    with set_up():
        a, s = homeserver("A").start(), synapse()
    for version in "8", "12":
        with set_up():
            room, events = room_with_redacted_words(a, version)
            (sam := person(s, f"sam{version}")).join(room, a)
        require_no_words({"state": (state := sam.ok_in(room, "GET", "state"))})
        require(set(events) <= {it["event_id"] for it in state}, "Synapse lacks an entry")


run([member_shows_no_redacted_invite, resident_s_word_strips_no_invite_on_a_member, synapse_shows_no_redacted_invite], seconds=180)
