"""A late event lets a banned server read on under a further name."""
import time

from lib.federation import Server
from lib.hostile import Hostile, canonical, event_id
from lib.scenarios import CONTROL, must_hold, require, run, set_up, throughout, within


@must_hold
def second_name_s_lost_join_does_not_come_back_after_a_ban():
    """A user of the hostile server's second name has a join that has lost, so no moderator sees it. After the ban a late message makes it win.
    In the control that message's parent never comes."""
    with set_up():
        server, evil, alias = Server("A").start(), Hostile(), Hostile("127.0.0.67")
        room, second = server.create(), f"@second:{evil.name}"
        join, (levels, _) = evil.become_member(server, room)
        alias.introduce(server, room)
        as_newcomer = evil.join_auth[:-1]

        def deliver(event):
            is_taken = lambda: server.state(room, event_id(event)).status == 200
            require(evil.push(server, [event]) and within(10, is_taken), f"{event['content']} is not taken")
            return event_id(event)

        def change(signer, sender, user, membership, parent, auth):
            return deliver(signer.event(room, "m.room.member", {"membership": membership}, [parent], auth, state_key=user, sender=sender))

        message = lambda *parents: evil.message(room, parents, [levels, join])
        joined = change(evil, second, second, "join", join, as_newcomer)
        rules = server.send(room, "m.room.join_rules", {"join_rule": "invite"}, state_key="")
        change(evil, second, second, "leave", rules, [levels, joined])
        server.say(room)
        deliver(message(joined))
        invite = change(evil, second, alias.user, "invite", rules, [levels, joined, rules])
        withheld = message(change(alias, alias.user, alias.user, "join", invite, as_newcomer))
        evil.push(server, [message(event_id(withheld))])
        require(server.membership(room, alias.user) is None, "the second name's user shows")
        server.set_membership(room, evil.user, "ban")
        secret = server.say(room, "SECRET")
        require(CONTROL or server.post([canonical(withheld)]), "the parent is not taken")
        time.sleep(1)
        server.say(room)
    throughout(5, lambda: require(b"SECRET" not in alias.read(server, room, [secret]), "its second name reads a message from after the ban"))


run([second_name_s_lost_join_does_not_come_back_after_a_ban], seconds=120)
