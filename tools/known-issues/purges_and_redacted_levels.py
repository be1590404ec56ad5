"""Synapse's purges beside users who only read or who have left, and power levels that lose their notification levels."""
import time

from lib.clients import Person, become_member, homeserver
from lib.federation import escape
from lib.gaps import Home, start_together
from lib.scenarios import (
    CONTROL,
    eventually,
    must_hold,
    require,
    run,
    set_up,
    stated_limit,
    throughout,
    within,
)

LEVELS, GUEST = "m.room.power_levels", "@guest:example.org"


def user_of(home, name):
    person = Person(home, name, register=False)
    person.token = home.register(name)
    return person


@set_up()
def sam_and_ada(*others):
    """Sam's server is a Synapse, and Ada's is not."""
    start_together(home := Home(), server := homeserver("A"), *others)
    return user_of(home, "sam"), Person(server, "ada")


def levels_with_notifications(admin, room, *moderators):
    levels = admin.ok_in(room, "GET", f"state/{LEVELS}/") | {"users": {it.id: 50 for it in moderators}, "notifications": {"room": 100}}
    levels["events"][LEVELS] = 50
    return levels


@set_up()
def room_with_redacted_levels(by_synapse=False):
    """In version 12, moderators may change the power levels, and only admins may notify the room. Ada or Sam redacts those, but not in the control."""
    sam, ada = sam_and_ada()
    mod, room = Person(ada.server, "mod"), ada.create()
    sam.join(room, ada.server), mod.join(room)
    sam.await_event(room, event := ada.put(room, LEVELS, levels_with_notifications(ada, room, sam, mod)))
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


@stated_limit
def edit_of_redacted_notification_levels_during_an_outage_splits_no_room():
    """While A is down, a moderator on Synapse redacts the power levels, and then changes them. In the control it redacts a message."""
    with set_up():
        sam, ada = sam_and_ada()
        sam.join(room := ada.create(), ada.server)
        sam.await_event(room, event := ada.put(room, LEVELS, levels_with_notifications(ada, room, sam)))
        sam.await_event(room, message := ada.say(room))
        ada.server.kill()
        sam.redact(room, message if CONTROL else event)
        sam.set_level(room, "@new:example.org", 10)
        last = sam.say(room)
        ada.server.start()
    ada.await_event(room, last, 20)


@must_hold
def member_sends_redacted_power_levels_again():
    """In a room of version 10, the highest user is a member's. A moderator on Synapse redacts the power levels. In the control that
    user is a resident's."""
    with set_up():
        witness, feeder = homeserver("W"), homeserver("F")
        member = homeserver("M", witnesses=[witness])
        start_together(home := Home(), witness, feeder, member)
        sam, wes, mia = user_of(home, "sam"), Person(witness, "wes"), Person(member, "mia")
        sam.join(room := wes.create(room_version="10"), witness)
        member.user = mia.id
        feeder.settle_in(room, [witness]), become_member(member, room, feeder)
        levels = wes.ok_in(room, "GET", f"state/{LEVELS}/") | {"invite": 100, "users": {(wes if CONTROL else mia).id: 100, sam.id: 50}}
        sam.await_event(room, event := wes.put(room, LEVELS, levels))
        mia.await_event(room, sam.redact(room, event))
    require(within(20, lambda: sam.ask_in(room, "GET", f"state/{LEVELS}/", format="event").json["event_id"] != event),
            "Synapse keeps the redacted power levels")
    restored = sam.ok_in(room, "GET", f"state/{LEVELS}/", format="event")
    require(restored["content"] == levels and restored["origin_server_ts"] == wes.ok_in(room, "GET", f"event/{escape(event)}")["origin_server_ts"],
            f"the new power levels are {restored}")
    sam.await_event(room, mia.say(room)), mia.await_event(room, sam.say(room))
    require(mia.ok_in(room, "GET", f"state/{LEVELS}/", format="event")["event_id"] == restored["event_id"], "the member has other power levels")


@must_hold
def muted_user_s_events_whose_parents_synapse_has_purged_arrive(events_default=0):
    """While Synapse is down, Ada changes her name three times. While her server is down, Sam mutes everybody, and Synapse goes on and
    purges, which leaves it no gap. In the control nobody is muted."""
    with set_up():
        sam, ada = sam_and_ada()
        ada.join(room := sam.create(power_level_content_override={"events_default": events_default}), home := sam.server)
        ada.await_event(room, sam.say(room))
        home.stop()
        sent = [ada.put(room, "m.room.member", {"membership": "join", "displayname": name}, ada.id) for name in "ABC"]
        ada.server.kill(), home.start()
        CONTROL or sam.put(room, LEVELS, sam.ok_in(room, "GET", f"state/{LEVELS}/") | {"events_default": 50})
        for number in range(20):
            sam.put(room, "org.example.entry", {}, str(number))
        home.purge(room, sam.say(room))
        home.stop(), home.start(), ada.server.start()
    eventually(60, lambda: require((count := sum(map(home.has, sent))) == 3, f"Synapse has {count} of her 3 names"))


@must_hold
def reader_s_events_whose_parents_synapse_has_purged_arrive():
    """The same if she could never speak there, but for the control."""
    muted_user_s_events_whose_parents_synapse_has_purged_arrive(0 if CONTROL else 50)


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


@set_up()
def sam_s_room(ada_s_level, *others):
    """Sam has made it, in version 12. Moderators may change the power levels, and only admins may notify the room."""
    sam, ada = sam_and_ada(*others)
    ada.join(room := sam.create(room_version="12"), sam.server)
    levels = sam.ok_in(room, "GET", f"state/{LEVELS}/") | {"users": {ada.id: ada_s_level}, "notifications": {"room": 100}}
    levels["events"][LEVELS] = 50
    ada.await_event(room, event := sam.put(room, LEVELS, levels))
    return sam, ada, room, event


@must_hold
def renewal_of_notification_levels_splits_no_room():
    """Sam redacts the power levels, and nobody changes them. Then Ada, a moderator, speaks. In the control nothing is redacted."""
    sam, ada, room, levels = sam_s_room(50)
    with set_up():
        CONTROL or ada.await_event(room, sam.redact(room, levels))
        time.sleep(3)
    said = ada.say(room)
    require(within(30, lambda: sam.sees(room, said)),
            f"Synapse rejects {sam.server.rows('select type, reason from events join rejections using (event_id)')}")


@must_hold
def renewal_by_the_highest_user_below_a_lost_level_splits_no_room():
    """In version 10, nobody outranks Ada, and invites take a level above hers. Sam redacts the power levels, but not in the control."""
    with set_up():
        sam, ada = sam_and_ada()
        sam.join(room := ada.create(room_version="10"), ada.server)
        levels = {"users": {ada.id: 50, sam.id: 50}, "invite": 100}
        sam.await_event(room, event := ada.put(room, LEVELS, levels))
        CONTROL or ada.await_event(room, sam.redact(room, event))
        time.sleep(3)
    sam.await_event(room, ada.say(room))


@must_hold
def renewal_of_levels_undoes_no_change_by_a_creator():
    """Five times, Sam redacts the power levels and at once changes them. Ada is an admin. In the control nothing is redacted."""
    sam, ada, room, event = sam_s_room(100)
    levels, undone = sam.ok_in(room, "GET", f"state/{LEVELS}/"), 0
    for level in range(1, 6):
        CONTROL or sam.redact(room, event)
        levels["users"][GUEST] = level
        ada.await_event(room, sam.put(room, LEVELS, levels))
        sam.await_event(room, ada.say(room))
        found = sam.ok_in(room, "GET", f"state/{LEVELS}/", format="event")
        event, undone = found["event_id"], undone + (found["content"]["users"].get(GUEST) != level)
    require(not undone, f"{undone} of his 5 changes got 200, and are undone")


@must_hold
def renewal_of_levels_undoes_no_demotion_by_a_creator():
    """Sam demotes Tom, whose server is down, as is Ada's. Then Sam's is down, and Tom redacts the power levels that he knows.
    In the control he does not."""
    sam, ada, room, event = sam_s_room(100, other := Home("T"))
    with set_up():
        (tom := user_of(other, "tom")).join(room, sam.server)
        ada.await_event(room, tom.say(room))
        levels = sam.ok_in(room, "GET", f"state/{LEVELS}/")
        levels["users"][tom.id] = 50
        tom.await_event(room, event := sam.put(room, LEVELS, levels))
        ada.await_event(room, event)
        ada.server.kill()
        other.stop()
        del levels["users"][tom.id]
        demotion = sam.put(room, LEVELS, levels)
        sam.server.stop()
        start_together(other, ada.server)
        CONTROL or ada.await_event(room, tom.redact(room, event))
        time.sleep(3)
        sam.server.start()
        ada.await_event(room, sam.say(room)), ada.await_event(room, demotion), sam.await_event(room, ada.say(room))

    def check():
        found = [it.ok_in(room, "GET", f"state/{LEVELS}/")["users"].get(tom.id, 0) for it in (sam, ada)]
        require(found == [0, 0], f"Tom's level is {found[0]} on Synapse, and {found[1]} here")
    throughout(5, check)


@must_hold
def reader_s_leave_whose_parents_synapse_has_purged_arrives():
    """In a room in which only moderators may speak, Ada leaves while Synapse is down. While her server is down, Synapse goes on and
    purges. In the control everybody may speak."""
    with set_up():
        sam, ada = sam_and_ada()
        room = sam.create(power_level_content_override={"events_default": 0 if CONTROL else 50})
        ada.join(room, home := sam.server)
        ada.await_event(room, sam.say(room))
        home.stop()
        ada.leave(room)
        ada.server.kill(), home.start()
        for number in range(20):
            sam.put(room, "org.example.entry", {}, str(number))
        home.purge(room, sam.say(room))
        home.stop(), home.start(), ada.server.start()
    eventually(60, lambda: require(sam.membership(room, ada) == "leave", "Synapse still has her joined"))


run([renewal_of_notification_levels_splits_no_room, renewal_of_levels_undoes_no_change_by_a_creator,
     renewal_of_levels_undoes_no_demotion_by_a_creator, reader_s_leave_whose_parents_synapse_has_purged_arrives,
     renewal_by_the_highest_user_below_a_lost_level_splits_no_room, reader_s_events_whose_parents_synapse_has_purged_arrive,
     synapse_s_edit_of_redacted_notification_levels_splits_no_room, our_edit_of_redacted_notification_levels_splits_no_room,
     edit_of_redacted_notification_levels_during_an_outage_splits_no_room, member_sends_redacted_power_levels_again,
     muted_user_s_events_whose_parents_synapse_has_purged_arrive,
     last_user_s_events_whose_parents_synapse_has_purged_arrive, events_whose_parents_a_silent_synapse_has_purged_arrive], seconds=240)
