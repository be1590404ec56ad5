"""Synapse's purges beside users who only read or who have left, and power levels that lose their notification levels."""
from lib.clients import Person, homeserver
from lib.federation import escape
from lib.gaps import Home, start_together
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within

LEVELS = "m.room.power_levels"


def user_of(home, name):
    person = Person(home, name, register=False)
    person.token = home.register(name)
    return person


@set_up()
def sam_and_ada(*others):
    """Sam's server is a Synapse, and Ada's is not."""
    start_together(home := Home(), server := homeserver("A"), *others)
    return user_of(home, "sam"), Person(server, "ada")


@set_up()
def room_with_redacted_levels(by_synapse=False):
    """In version 12, moderators may change the power levels, and only admins may notify the room. Ada or Sam redacts those, but not in the control."""
    sam, ada = sam_and_ada()
    mod, room = Person(ada.server, "mod"), ada.create()
    sam.join(room, ada.server), mod.join(room)
    levels = ada.ok_in(room, "GET", f"state/{LEVELS}/") | {"users": {sam.id: 50, mod.id: 50}, "notifications": {"room": 100}}
    levels["events"][LEVELS] = 50
    sam.await_event(room, event := ada.put(room, LEVELS, levels))
    if not CONTROL and (reply := (sam if by_synapse else ada).ask_in(room, "PUT", f"redact/{escape(event)}/1", {})).status == 200:
        sam.await_event(room, reply.json["event_id"])
        within(30, lambda: sam.ask_in(room, "GET", f"state/{LEVELS}/", format="event").json["event_id"] != event)
    return sam, mod, room


@must_hold
def synapse_s_edit_of_redacted_notification_levels_splits_no_room():
    """A moderator on Synapse then promotes somebody, and speaks."""
    sam, mod, room = room_with_redacted_levels(by_synapse=True)
    sam.set_level(room, "@new:example.org", 10)
    mod.await_event(room, sam.say(room), 40)


@must_hold
def our_edit_of_redacted_notification_levels_splits_no_room():
    """A moderator of ours then promotes somebody, leaves the notification level as it was, and speaks."""
    sam, mod, room = room_with_redacted_levels()
    levels = mod.ok_in(room, "GET", f"state/{LEVELS}/") | {"notifications": {"room": 100}}
    levels["users"]["@new:example.org"] = 10
    mod.put(room, LEVELS, levels)
    sam.await_event(room, mod.say(room), 40)


@must_hold
def last_user_s_events_whose_parents_synapse_has_purged_arrive():
    """While Synapse is down, Ada speaks and leaves. While her server is down, Synapse goes on and purges, which leaves it no gap.
    In the control nothing is purged."""
    with set_up():
        sam, ada = sam_and_ada()
        ada.join(room := sam.create(), home := sam.server)
        ada.await_event(room, sam.say(room))
        home.stop()
        sent = [ada.say(room) for _ in range(3)]
        ada.leave(room)
        ada.server.kill(), home.start()
        for number in range(20):
            sam.put(room, "org.example.entry", {}, str(number))
        kept = sam.say(room)
        CONTROL or home.purge(room, kept)
        home.stop(), home.start(), ada.server.start()

    def check():
        count, membership = sum(map(home.has, sent)), sam.membership(room, ada)
        require((count, membership) == (3, "leave"), f"Synapse has {count} of her 3 messages, and her as {membership}")
    eventually(60, check)


@must_hold
def events_whose_parents_a_silent_synapse_has_purged_arrive():
    """Ada speaks while Synapse and B are down. While her server is down, Bob talks on B, and Synapse, whose user only reads, purges.
    Then all are up, and nobody speaks. In the control Synapse's user has spoken too."""
    with set_up():
        sam, ada = sam_and_ada(other := homeserver("B"))
        home, bob = sam.server, Person(other, "bob")
        ada.join(room := bob.create(), other), sam.join(room, other)
        sam.await_event(room, ada.say(room))
        home.stop(), other.kill()
        sent = [ada.say(room) for _ in range(5)]
        ada.server.kill()
        start_together(home, other)
        sam.await_event(room, kept := [bob.say(room) for _ in range(25)][-1])
        CONTROL and bob.await_event(room, sam.say(room))
        home.purge(room, kept)
        home.stop(), home.start(), ada.server.start()
        bob.await_event(room, sent[-1])
    lacking = lambda: [number for number, it in enumerate(sent) if not home.has(it)]
    require(within(60, lambda: not lacking()), f"of {len(sent)} messages, Synapse lacks {lacking()}")


run([synapse_s_edit_of_redacted_notification_levels_splits_no_room, our_edit_of_redacted_notification_levels_splits_no_room,
     last_user_s_events_whose_parents_synapse_has_purged_arrive, events_whose_parents_a_silent_synapse_has_purged_arrive], seconds=240)
