"""What a removed member's last pages show. A resident's timeline has the right answer."""
import time

from lib.federation import ACCOMPLICE, in_room, require_alike
from lib.hostile import Hostile, event_id
from lib.members import Room
from lib.scenarios import CONTROL, require, run, set_up, within


def removed_member_judges_its_last_page_as_a_resident_does():
    """On a branch without their kick and demotion, a user who has since knocked speaks, and a moderator redacts. The member is banned there.
    It must hide the message and ignore the redaction. In the control it is not banned."""
    room = Room(others="F")
    admin, member = room.admin, room.let_in()

    def entry(server, event):
        reply = server.call(in_room(room.id, "timeline?limit=500&all=true"))
        return next((it for it in reply.json["events"] if it["event_id"] == event), None) if reply.status == 200 else None
    with set_up():
        trolls, moderator = Hostile(), Hostile(ACCOMPLICE)
        kicked, demoted, joins = f"@kicked:{trolls.name}", f"@demoted:{trolls.name}", {}
        for trolls.user in kicked, demoted:
            joins[trolls.user] = trolls.become_member(admin, room.id)[0]
        its_join = moderator.become_member(admin, room.id)[0]
        levels = room.set_levels(users={moderator.user: 50, demoted: 50})
        victim = admin.say(room.id)
        fork = admin.send(room.id, "m.room.join_rules", {"join_rule": "knock"}, state_key="")
        kick = admin.set_membership(room.id, kicked, "leave")
        knock = trolls.event(room.id, "m.room.member", {"membership": "knock"}, [kick], [levels, kick, fork], sender=kicked, state_key=kicked, depth=90)
        trolls.push(admin, [knock])
        require(within(10, lambda: admin.membership(room.id, kicked) == "knock"), "the knock is not taken")
        room.set_levels(users={moderator.user: 50})
        room.await_shown(member, admin.say(room.id))
        room.await_calm(member)
        member.kill()

        message = trolls.event(room.id, "m.room.message", {"body": "still here"}, [fork], [levels, joins[kicked]], sender=kicked, depth=100)
        redaction = trolls.event(room.id, "m.room.redaction", {"redacts": victim}, [event_id(message)], [levels, joins[demoted]], sender=demoted, depth=101)
        trolls.push(admin, [message, redaction])
        target = admin.ok("an entry", in_room(room.id, f"entry?type=m.room.member&state_key={member.user}&inline=false")).json["entry"]
        parents, auth = [event_id(redaction)], [levels, its_join]
        last = (moderator.event(room.id, "m.room.message", {"body": "no ban"}, parents, auth, depth=102) if CONTROL else
                moderator.event(room.id, "m.room.member", {"membership": "ban"}, parents, [*auth, target], state_key=member.user, depth=102))
        moderator.push(admin, [last])
        require_alike(room.residents, room.id, event_id(last), 40)
        if CONTROL:
            admin.say(room.id)
        time.sleep(2)
        member.start()
        require(within(45, lambda: entry(member, event_id(redaction))), "the member never gets the branch")
    time.sleep(2)
    ours, theirs = ({"hidden": entry(it, event_id(message))["hidden"], "erased": entry(it, victim)["redacted"]} for it in (member, admin))
    require(ours == theirs, f"the member has {ours}, and a resident {theirs}")


run([removed_member_judges_its_last_page_as_a_resident_does], seconds=170)
