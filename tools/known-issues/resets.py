"""State resets that a server leaves behind."""
from lib.federation import Server
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, require, run, set_up, throughout, within


def waiting_message_brings_no_user_back_after_a_ban():
    """A server's second user leaves with an early timestamp, and its first is banned. Then the parent of an acknowledged message comes,
    and that message undoes the leave. The server must read nothing new. In the control the second user is banned too."""
    server, evil = Server("A").start(), Hostile()
    with set_up():
        room, second = server.create(), f"@second:{evil.name}"
        join, (levels, _) = evil.become_member(server, room)

        def change(membership, parent, auth, **fields):
            event = evil.event(room, "m.room.member", {"membership": membership}, [parent], auth, state_key=second, sender=second, **fields)
            require(evil.push(server, [event]) and within(10, lambda: server.membership(room, second) == membership), f"the {membership} is not taken")
            return event_id(event)
        as_newcomer = evil.join_auth[:-1]
        joined = change("join", join, as_newcomer)
        rules = server.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        joined_again = change("join", rules, [*as_newcomer, joined])
        left = change("leave", joined_again, [levels, joined_again], origin_server_ts=1)
        parent = evil.message(room, [joined_again], [levels, join])
        evil.push(server, [evil.message(room, [event_id(parent), left], [levels, join])])
        for user in [evil.user, second] if CONTROL else [evil.user]:
            server.set_membership(room, user, "ban")
        secret = server.say(room, "SECRET")
        require(b"SECRET" not in evil.read(server, room, [secret]), "the ban has not shut it out")
        require(server.post([canonical(parent)]), "the parent is not taken")
    throughout(10, lambda: require(b"SECRET" not in evil.read(server, room, [secret]), "it reads a message from after its ban"))


run([waiting_message_brings_no_user_back_after_a_ban], seconds=90)
