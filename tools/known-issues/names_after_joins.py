"""The display name of a client's user, in a room that it joins through another server."""
from lib.clients import MEMBER, homeserver
from lib.federation import escape
from lib.outside import person, synapse
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


@must_hold
def kick_just_after_a_join_stays():
    """In five public rooms, Sam kicks Ada as soon as her join is answered. She asks for nothing more. In the control he waits until he sees her name."""
    with set_up():
        sam, ada, rooms = person(synapse(), "sam"), person(homeserver("A").start(), "ada"), []
        for _ in range(5):
            ada.join(room := sam.create(), sam.server)
            CONTROL and within(30, lambda room=room: "displayname" in sam.ok_in(room, "GET", f"state/{MEMBER}/{escape(ada.id)}"))
            sam.do(room, "kick", ada), rooms.append(room)
    throughout(5, lambda: require(all(sam.membership(it, ada) == "leave" for it in rooms), "a kick got 200, and is undone"))


run([kick_just_after_a_join_stays])
