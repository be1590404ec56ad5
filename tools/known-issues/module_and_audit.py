"""The Synapse module in a real Synapse, and the offline commands on real databases and dumps."""
import contextlib
import functools
import http.client
import json
import shutil
import sqlite3
import time

from lib.federation import (
    HONEST,
    Server,
    escape,
    exchange,
    in_room,
    ports,
    require_alike,
)
from lib.hand_made import HandMade
from lib.module import (
    ADMIN,
    LEVELS,
    MEMBER,
    TOPIC,
    Front,
    Home,
    audit,
    cut_off,
    is_partial,
    merge_behind_gap,
    roomstate,
    start_homes,
)
from lib.scenarios import (
    CONTROL,
    FOLDER,
    SetUpFailed,
    must_hold,
    program,
    require,
    run,
    set_up,
    spawn,
    within,
)


def with_witness(witness, **more):
    return {"mode": "on", "witnesses": [witness.name]} | more


@must_hold
def module_shows_no_redacted_words():
    """An invite's reason is redacted. A Synapse that joins afterwards must not show it. In the control it has no module."""
    witness = Server("W").start()
    origin, ours = start_homes(Home("origin"), Home("ours", None if CONTROL else with_witness(witness)))
    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        invited = origin.user("invited").id
        origin.admin.redact(room, origin.admin.set(room, MEMBER, {"membership": "invite", "reason": "a home address"}, invited))
        require_alike([witness], room, origin.admin.say(room))
        ours.admin.join(room, origin)
        require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
    content = ours.admin.get(room, MEMBER, invited)["content"]
    require("reason" not in content, f"its clients get {content}, and the other Synapse's get {origin.admin.get(room, MEMBER, invited)['content']}")


@must_hold
def module_rejects_nothing_that_synapse_accepts():
    """In version 10, redacted power levels lose their level for invites. A Synapse that joins afterwards must accept a plain user's
    invite, and the newcomer's message, as all other Synapses do. In the control it has no module."""
    witness = Server("W").start()
    origin, ours = start_homes(Home("origin"), Home("ours", None if CONTROL else with_witness(witness)))
    with set_up():
        witness.settle_in(room := origin.admin.create("10"), [origin], 60)
        (plain := origin.user("plain")).join(room)
        origin.admin.set(room, "m.room.join_rules", {"join_rule": "invite"})
        origin.admin.redact(room, origin.admin.set(room, LEVELS, origin.admin.get(room, LEVELS)["content"] | {"invite": 50, "kick": 60}))
        origin.admin.ok(room, "POST", "invite", {"user_id": ours.admin.id})
        require_alike([witness], room, origin.admin.say(room))
        ours.admin.join(room, origin)
        require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
        plain.ok(room, "POST", "invite", {"user_id": (newcomer := origin.user("newcomer")).id})
        newcomer.join(room)
        said = newcomer.say(room)
        ours.admin.awaits(room, origin.admin.say(room))
    reply = ours.admin.ask("GET", f"/rooms/{escape(room)}/event/{escape(said)}")
    require(reply.status == 200 and ours.admin.get(room, MEMBER, newcomer.id),
            f"it has rejected {len(ours.rows('SELECT 1 FROM rejections'))} events, lacks the newcomer, and gives {reply.status} for its message")


@must_hold
def one_failed_request_drops_no_ban():
    """While the members are fetched, a merge arrives whose one parent, a ban, lies in a gap. The witness is cut off from the room's
    servers, and the contact fails for some seconds. A third Synapse has it all. Afterwards the ban must be in the state.
    In the control there is no module."""
    witness = Server("W").start()
    homes = origin, third, ours = Home("origin"), Home("third"), Home("ours", None if CONTROL else with_witness(witness, unverifiable="refuse"))
    fronts = to_origin, _, to_ours = [Front(it) for it in homes]
    start_homes(*homes)
    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        (troll := origin.user("troll")).join(room)
        third.admin.join(room, origin)
        require(within(60, lambda: not is_partial(third, room)), "the room stays partial on the third Synapse")
        require_alike([witness], room, parent := origin.admin.say(room))
        to_origin.held.add(f"event_id={escape(parent)}")  # as slow as a large room's state
        ours.admin.join(room, origin)
        require_alike([witness], room, hello := ours.admin.say(room))
        origin.admin.awaits(room, hello)
        for front in fronts:
            front.failed.add(f'origin="{witness.name}"')
        with cut_off(witness):
            to_ours.failed.add("/send/")
            ban = origin.admin.set(room, MEMBER, {"membership": "ban"}, troll.id)
            merge_behind_gap(origin, ours, to_ours, room, third)
            require(ours.rows("SELECT 1 FROM current_state_events WHERE event_id = ?", ban), "the ban has not arrived")
            origin.stop()
        to_origin.held.clear()
    within(10, lambda: not is_partial(ours, room))
    origin.start()
    for front in fronts:
        front.failed.clear()
    require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
    ours.admin.awaits(room, origin.admin.say(room))
    found = [it.admin.get(room, MEMBER, troll.id)["content"]["membership"] for it in homes]
    require(found[2] == "ban", f"the troll's membership is {found[2]}, and on the others {found[:2]}: "
                               f"{ {name: it for name, it in ours.metrics().items() if 'outcome' in name} }")


@must_hold
def second_join_leaves_no_room_partial():
    """While the members are fetched, the witness restarts, a second user joins, and the contact fails for some seconds. Once all are
    back, the room must become whole without a restart. In the control the second user does not join."""
    witness = Server("W").start()
    origin, ours = Home("origin"), Home("ours", with_witness(witness, unverifiable="join"))
    to_origin, to_ours = Front(origin), Front(ours)
    start_homes(origin, ours)
    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        to_origin.held.add("/state_ids/")  # as slow as a large room's state
        ours.admin.join(room, origin)
        require_alike([witness], room, origin.admin.say(room))
        witness.kill()
        to_ours.failed.add("/send/")
        origin.admin.say(room)
        if not CONTROL:
            ours.user("second").join(room, origin)
        origin.stop()
        witness.start()
        require(is_partial(ours, room), "the room is whole too early")
        to_origin.held.clear()
        time.sleep(5)
        to_ours.failed.clear()
        origin.start()
        ours.admin.awaits(room, origin.admin.say(room))
    require(within(75, lambda: not is_partial(ours, room)),
            f"75 s after the last fault the room is partial, and /members gets {ours.admin.ask('GET', f'/rooms/{escape(room)}/members', timeout=5)}")


@must_hold
def verified_comes_after_the_members():
    """The contact's answer to `send_join` shows a banned user as joined, and it withholds the whole state. The log and the metrics
    must not say "verified" while Synapse has that user as joined. In the control the contact is honest."""
    witness = Server("W").start()
    origin, ours = Home("origin"), Home("ours", with_witness(witness, unverifiable="refuse"))
    liar = Front(origin)
    start_homes(origin, ours)
    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        (troll := origin.user("troll")).join(room)
        joined = origin.admin.get(room, MEMBER, troll.id)["event_id"]
        origin.admin.set(room, MEMBER, {"membership": "ban"}, troll.id)
        require_alike([witness], room, origin.admin.say(room))
        stale = json.loads(origin.rows("SELECT json FROM event_json WHERE event_id = ?", joined)[0][0])

    def lie(path, body):
        if "/send_join/" not in path:
            return body
        answer = json.loads(body)
        return json.dumps(answer | {"state": [it for it in answer["state"] if it["state_key"] != troll.id] + [stale]}).encode()

    if not CONTROL:
        liar.rewrite, liar.held = lie, {"/state_ids/"}
    ours.admin.try_join(room, origin)
    time.sleep(5)
    said = [it[24:] for it in ours.log() if " is verified" in it] + [name for name, it in ours.metrics().items() if '"verified"' in name and it]
    found = ours.rows("SELECT membership FROM current_state_events WHERE state_key = ?", troll.id)
    require(not said or found == [("ban",)], f"Synapse has the banned user as {found}, and the module says {said}")


@must_hold
def audit_blames_no_sound_synapse():
    """In version 10, power levels are redacted, and then a plain user invites. Both Synapses accept that, and have one state. So
    neither has a fault that affects "only your server". In the control nothing is redacted, and the administrator invites."""
    homes = first, second = start_homes(Home("first"), Home("second"))
    with set_up():
        second.admin.join(room := first.admin.create("10"), first)
        (plain := first.user("plain")).join(room)
        levels = first.admin.set(room, LEVELS, first.admin.get(room, LEVELS)["content"] | {"invite": 50, "kick": 60})
        second.admin.awaits(room, levels if CONTROL else first.admin.redact(room, levels))
        invite = (first.admin if CONTROL else plain).set(room, MEMBER, {"membership": "invite"}, first.user("newcomer").id)
        second.admin.awaits(room, invite)
        require(within(60, lambda: not is_partial(second, room)), "the room stays partial")
        require(len({frozenset(it.rows("SELECT event_id FROM current_state_events")) for it in homes}) == 1, "the two differ")
    blamed = {home.label: [it["finding"] for it in audit(home.database)[1] if it["finding"].startswith("wrong")] for home in homes}
    require(not any(blamed.values()), f"both have the same state, and the audits find {blamed}")


@must_hold
def audit_sees_the_reset_of_an_entry_from_before_the_join():
    """During a partition a moderator makes the room invite-only, and is demoted on the other side. Our Synapse joins, and then sees the
    room become public again. Its audit must not say that all is well. In the control it has joined before the partition."""
    homes = near, far, ours = start_homes(Home("near"), Home("far"), Home("ours"))
    rule = lambda: ours.admin.get(room, "m.room.join_rules")["content"]["join_rule"]
    with set_up():
        near.admin.join(room := far.admin.create(), far)
        ours.admin.join(room if CONTROL else far.admin.create(), far)  # so it has that server's key
        far.admin.grant(room, {near.admin.id: 50})
        near.admin.awaits(room, far.admin.say(room))
        require(within(60, lambda: not any(is_partial(it, room) for it in homes)), "the room stays partial")
        with cut_off(near, ours):
            far.admin.grant(room, {near.admin.id: 0})
            far.stop()
        [near.admin.say(room) for _ in range(3)]
        near.admin.set(room, "m.room.join_rules", {"join_rule": "invite"})
        if not CONTROL:
            near.admin.ok(room, "POST", "invite", {"user_id": ours.admin.id})
            ours.admin.join(room, near)
        require(within(60, lambda: not is_partial(ours, room) and rule() == "invite"), "the room is not invite-only")
        far.start()
        near.admin.awaits(room, far.admin.say(room))
        ours.admin.awaits(room, near.admin.say(room))
        require(within(30, lambda: rule() == "public"), "the join rule is not reset")
        require(any(it["finding"] == "state_reset" for it in audit(near.database)[1]), "the audit of the other Synapse lists no reset")
    code, findings = audit(ours.database)
    require(code in (1, 3) and findings, f"the room has gone from invite-only back to public, and the audit exits with {code} and finds {findings}")


@must_hold
def declined_invite_is_no_wrong_verdict():
    """A user declines an invite while its sender is down, and joins the room later. The audit must find no fault in that sound
    database. In the control the sender is up."""
    origin, ours = start_homes(Home("origin"), Home("ours"))
    with set_up():
        origin.admin.ok(room := origin.admin.create(), "POST", "invite", {"user_id": ours.admin.id})
        CONTROL or origin.stop()
        ours.admin.ok(room, "POST", "leave", {})
        CONTROL or origin.start()
        require(within(30, lambda: ours.admin.try_join(room, origin).status == 200), "the user cannot join")
        require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
    code, findings = audit(ours.database)
    compared = roomstate("diff", origin.database, ours.database).returncode
    require(1 not in (code, compared), f"audit exits with {code} for {[(it['finding'], it.get('rule')) for it in findings]}, and diff with {compared}")


@must_hold
def lost_proof_lets_no_false_state_in():
    """With `unverifiable: refuse`, Synapse comes back without the module's folder while the members are fetched. The contact then leaves a
    ban out. The room must not become whole without that ban. In the control the folder is kept."""
    witness = Server("W").start()
    origin, ours = Home("origin"), Home("ours", with_witness(witness, unverifiable="refuse"))
    liar = Front(origin)
    start_homes(origin, ours)
    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        ban = origin.admin.set(room, MEMBER, {"membership": "ban"}, troll := f"@troll:{origin.name}")
        require_alike([witness], room, [origin.admin.say(room) for _ in range(3)][-1])
        keep = lambda it: it != ban and not (isinstance(it, dict) and it.get("state_key") == troll)
        without_ban = lambda answer: {name: list(filter(keep, it)) if isinstance(it, list) else it for name, it in answer.items()}
        liar.rewrite, liar.held = lambda _, body: json.dumps(without_ban(json.loads(body))).encode(), {"/state_ids/"}
        ours.admin.join(room, origin)
        ours.stop()
        CONTROL or shutil.rmtree(ours.folder / "roomstate", ignore_errors=True)
        liar.held.clear()
    try:
        ours.start()
    except SetUpFailed:
        return "Synapse does not start"
    if within(45, lambda: not is_partial(ours, room)):
        require(ours.admin.get(room, MEMBER, troll), f"the room is whole without the ban, and all that the module has logged is {[it[24:] for it in ours.log()]}")


@must_hold
def second_reset_does_not_end_the_first():
    """The join rule goes from public to knock to invite, and two merges take it back step by step. The repairs must end with `invite`.
    In the control there is only the first merge."""
    room = HandMade()
    branches = [room.say("on public")]
    for slow, rule in enumerate(["knock", "invite"], 1):  # the sender's clock is behind
        room.add("m.room.join_rules", {"join_rule": rule}, room.auth, state_key="", origin_server_ts=1_750_000_000_000 - slow * 1000)
        branches.append(room.say(f"on {rule}"))
    for parent in [branches[1]] + [branches[0]] * (not CONTROL):
        heads, room.heads = room.heads, [parent]
        room.heads = [*heads, room.say("late")]
        room.say("merge")
    files = room.write()
    findings = audit(files.events, "--keys", files.keys)[1]
    repairs = [repair["content"]["join_rule"] for it in findings for repair in it["repairs"]]
    require(repairs[-1:] == ["invite"], f"the repairs set {repairs}, and the resets' `in_effect` is {[it['in_effect'] for it in findings]}")


@must_hold
def repair_names_the_second_creator():
    """A room's first creator has left, and the second one has overruled a moderator's ban. The repair must name a sender who can
    send it. In the control the first creator stays."""
    homes = first, second = start_homes(Home("first"), Home("second"))
    with set_up():
        partner, moderator = first.user("partner"), second.admin
        partner.join(room := first.admin.create(creation_content={"additional_creators": [partner.id]}))
        moderator.join(room, first)
        first.admin.grant(room, {moderator.id: 50})
        CONTROL or first.admin.ok(room, "POST", "leave", {})
        moderator.awaits(room, partner.say(room))
        require(within(60, lambda: not is_partial(second, room)), "the room stays partial")
        with cut_off(*homes):
            moderator.set(room, MEMBER, {"membership": "ban"}, f"@troll:{first.name}")
            partner.grant(room, {moderator.id: 0})
        time.sleep(2)
        moderator.awaits(room, partner.say(room))
        moderator.say(room)
        require(repairs := [repair for it in audit(second.database)[1] for repair in it.get("repairs", ())], "the audit gives no repair")
    require(repairs[0]["sender"], "the repair has no sender, and asks for somebody who first regains the power, although a creator is in the room")


@must_hold
def diff_sees_another_verdict_at_the_head():
    """Synapse has accepted the room's newest event, an invite, and a roomstate server has rejected it. `diff` must not call them the
    same. In the control a message follows."""
    server, (home,) = Server("A").start(), start_homes(Home("home"))
    with set_up():
        server.settle_in(room := home.admin.create("10"), [home], 60)
        (plain := home.user("plain")).join(room)
        require_alike([server], room, levels := home.admin.set(room, LEVELS, home.admin.get(room, LEVELS)["content"] | {"invite": 50, "kick": 60}))
        home.admin.redact(room, levels)
        invite = plain.set(room, MEMBER, {"membership": "invite"}, home.user("newcomer").id)
        server.post([it[0].encode() for it in home.rows("SELECT json FROM event_json")])
        require_alike([server], room, invite)
        if server.state(room, invite).json["status"] != "rejected":
            return "both accept it"
        CONTROL and require_alike([server], room, home.admin.say(room))
    done = roomstate("diff", f"http://{HONEST}:{server.api_port}", f"matrix://{home.name}", "--signing-key", FOLDER / "A.key", "--trial", "--json")
    require(done.returncode in (1, 3), f"only Synapse has the invite in its state, and diff exits with {done.returncode}: {done.stdout[:40]}{done.stderr[:200]}")


@must_hold
def inspector_shows_new_events():
    """The inspector is open on a running Synapse's database. "Newest" must show a new event. In the control it is started afterwards."""
    (home,), port = start_homes(Home("home")), next(ports)
    graph = lambda: exchange(http.client.HTTPConnection(HONEST, port, timeout=20), "GET", in_room(room, "graph"), None)
    with set_up():
        room = home.admin.create()
        new = CONTROL and home.admin.set(room, TOPIC, {"topic": "new"})
        spawn([program("roomstate"), "inspect", home.database, "--listen", f"{HONEST}:{port}", "--no-browser"])
        require(within(30, lambda: graph().status == 200), "the inspector does not answer")
        new = new or home.admin.set(room, TOPIC, {"topic": "new"})
    require(within(40, lambda: new.encode() in graph().body), "after 40 s the newest part of the graph lacks the new event")


@must_hold
def explain_notices_another_stored_state():
    """Synapse's tables have an old topic. `explain` must not give the new one with exit code 0. In the control the tables are sound."""
    (home,) = start_homes(Home("home"))
    with set_up():
        room = home.admin.create()
        old, new = (home.admin.set(room, TOPIC, {"topic": it}) for it in ("old", "new"))
        last = home.admin.say(room)
        home.stop()
        with contextlib.closing(sqlite3.connect(home.database)) as connection, connection:
            CONTROL or connection.execute("UPDATE state_groups_state SET event_id = ? WHERE event_id = ?", (old, new))
    explained, audited = roomstate("explain", home.database, "--at", last, "--type", TOPIC).returncode, audit(home.database)[0]
    require(explained == audited, f"explain exits with {explained}, and audit with {audited}")


@must_hold
def unverified_does_without_keys():
    """Another server is set up anew, with another key under its old key ID. `audit --unverified` must still judge its earlier events.
    In the control it keeps its key."""
    ours, other = start_homes(Home("ours"), Home("other", key_refresh_interval="3s"))
    with set_up():
        other.admin.join(room := ours.admin.create(), ours)
        ours.admin.awaits(room, other.admin.say(room))
        other.stop()
        other.database.unlink()
        CONTROL or other.configure(None, signing_key="ed25519 a " + "B" * 42 + "A")
        start_homes(other)
        time.sleep(4)
        other.user("new").join(room, ours)
    code, findings = audit(ours.database, "--unverified")
    require(code == 0, f"it exits with {code}: {[(it['finding'], it.get('events')) for it in findings]}")


@must_hold
def one_witness_of_two_drops_no_ban():
    """While the members are fetched, a merge arrives with one parent in a gap, which hides a ban. The contact is honest, and `threshold` is 2.
    The witness that is asked first leaves that ban out of the state there. It must stay. In the control it is honest."""
    witnesses = [Server("V"), Server("W")]
    origin, ours = Home("origin"), Home("ours", {"mode": "on", "witnesses": [it.name for it in witnesses], "threshold": 2, "unverifiable": "refuse"})
    to_origin, to_ours, *to_witnesses = map(Front, (origin, ours, *witnesses))
    start_homes(origin, ours)
    with set_up():
        (troll := origin.user("troll")).join(room := origin.admin.create())
        joined = origin.admin.get(room, MEMBER, troll.id)["event_id"]
        for witness in witnesses:
            witness.start().settle_in(room, [origin], 60)
        require_alike(witnesses, room, parent := origin.admin.say(room))
        to_origin.held.add(f"event_id={escape(parent)}")  # as slow as a large room's state
        ours.admin.join(room, origin)
        origin.admin.awaits(room, ours.admin.say(room))
        to_ours.failed.add("/send/")
        ban = origin.admin.set(room, MEMBER, {"membership": "ban"}, troll.id)
        origin.admin.say(room)
        merge_behind_gap(origin, ours, to_ours, room, *witnesses)
        require(ours.rows("SELECT 1 FROM current_state_events WHERE event_id = ?", ban), "the ban has not arrived")
    liars = []

    def lie(front, path, body):
        if "/state_ids/" in path and not liars and not CONTROL:
            liars.append(front)
        return body.replace(ban.encode(), joined.encode()) if "/state_ids/" in path and front in liars else body

    for front in to_witnesses:
        front.rewrite = functools.partial(lie, front)
    to_origin.held.clear()
    require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
    ours.admin.awaits(room, origin.admin.say(room))
    found = ours.rows("SELECT membership FROM current_state_events WHERE state_key = ?", troll.id)
    require(found == [("ban",)], f"the troll is {found}: { {name: it for name, it in ours.metrics().items() if 'outcome' in name or 'lies' in name} }")


@must_hold
def liar_cannot_keep_a_room_partial():
    """The contact's answer to `send_join` shows a banned user as joined. It sends an event with a parent in a gap, and later that parent
    with a spoilt signature. The honest witness has everything, so the room must become whole, with the ban. In the control no signature is spoilt."""
    witness = Server("W").start()
    origin, ours = Home("origin"), Home("ours", with_witness(witness, unverifiable="refuse"))
    liar, to_ours = Front(origin), Front(ours)
    start_homes(origin, ours)
    copy = lambda event: json.loads(origin.rows("SELECT json FROM event_json WHERE event_id = ?", event)[0][0])
    spoilt = []

    def lie(path, body):
        answer = json.loads(body)
        if "/send_join/" in path:
            answer["state"] = [it for it in answer["state"] if it["state_key"] != troll.id] + [stale]
        if "/get_missing_events/" in path:
            answer["events"] += spoilt
        return json.dumps(answer).encode()

    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        (troll := origin.user("troll")).join(room)
        stale = copy(joined := origin.admin.get(room, MEMBER, troll.id)["event_id"])
        ban = origin.admin.set(room, MEMBER, {"membership": "ban"}, troll.id)
        require_alike([witness], room, parent := origin.admin.say(room))
        liar.rewrite = lambda path, body: body.replace(ban.encode(), joined.encode()) if "/state_ids/" in path else lie(path, body)
        liar.held.add(f"event_id={escape(parent)}")
        ours.admin.join(room, origin)
        origin.admin.awaits(room, ours.admin.say(room))
        to_ours.failed.add("/send/")
        withheld = origin.admin.say(room)
        merge_behind_gap(origin, ours, to_ours, room, witness)
        CONTROL or spoilt.append(copy(withheld) | {"signatures": {origin.name: {"ed25519:a": "A" * 86}}})
        to_ours.failed.add("/send/")  # so that it asks for missing events again
        origin.admin.say(room), origin.admin.say(room)
        origin.stop()
        to_ours.failed.clear()
        origin.start()
        ours.admin.awaits(room, origin.admin.say(room))
        require(is_partial(ours, room), "the room is whole too early")
        liar.held.clear()
    is_whole = within(100, lambda: not is_partial(ours, room))
    found = ours.rows("SELECT membership FROM current_state_events WHERE state_key = ?", troll.id)
    require(is_whole and found == [("ban",)], f"after 100 s the room is {'whole' if is_whole else 'partial'}, and the banned user is {found}")


@must_hold
def honest_contact_is_no_liar():
    """In version 10, power levels were redacted and later replaced. Meanwhile a plain user has invited a newcomer, who has joined. A
    Synapse that joins afterwards must have that member, as all other Synapses do, or refuse the join. In the control it has no module."""
    witness = Server("W").start()
    origin, ours = start_homes(Home("origin"), Home("ours", None if CONTROL else with_witness(witness)))
    with set_up():
        witness.settle_in(room := origin.admin.create("10", name="Lobby"), [origin], 60)
        (plain := origin.user("plain")).join(room)
        origin.admin.set(room, "m.room.join_rules", {"join_rule": "invite"})
        content = origin.admin.get(room, LEVELS)["content"] | {"invite": 50}
        require_alike([witness], room, levels := origin.admin.set(room, LEVELS, content | {"kick": 60}))
        origin.admin.redact(room, levels)
        plain.ok(room, "POST", "invite", {"user_id": (newcomer := origin.user("newcomer")).id})
        newcomer.join(room)
        origin.admin.set(room, LEVELS, content)
        origin.admin.ok(room, "POST", "invite", {"user_id": ours.admin.id})
        require_alike([witness], room, origin.admin.say(room))
    if ours.admin.try_join(room, origin).status == 200:
        require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
        require(ours.admin.get(room, MEMBER, newcomer.id), f"it lacks that member: { {name: it for name, it in ours.metrics().items() if 'whole' in name or 'lies' in name} }")


@must_hold
def contact_is_no_witness_of_a_redaction():
    """The contact is one of two witnesses, and gives the topic without its content. The other witness signs, and then fails a request.
    The join must not be called verified with an empty topic. In the control the contact is not on the list."""
    contact, witness = servers = Server("C"), Server("W")
    liar, to_witness = map(Front, servers)
    (ours,) = start_homes(Home("ours", {"mode": "on", "witnesses": [it.name for it in servers[CONTROL:]], "threshold": 1, "unverifiable": "refuse"}))
    with set_up():
        witness.start().settle_in(room := contact.start().create(), [contact], 60)
        require_alike(servers, room, contact.send(room, TOPIC, {"topic": "the rules"}, state_key=""))
    liar.rewrite, to_witness.failed = lambda _, body: body.replace(b'{"topic":"the rules"}', b"{}"), {"/send_join/", "/state/"}
    if ours.admin.try_join(room, contact).status == 200:
        within(30, lambda: not is_partial(ours, room))
        said = [name for name, it in ours.metrics().items() if '"verified"' in name and it]
        require(not said or ours.admin.get(room, TOPIC)["content"], f"the topic is empty, although nobody has redacted it, and the module says {said}")


@must_hold
def old_proof_holds_up_no_unverified_join():
    """The administrator purges a room while its members are fetched. Later the witness is down, and a user joins that room again,
    unverified. It must become whole. In the control the first join has ended before the purge."""
    witness = Server("W").start()
    origin, ours = Home("origin"), Home("ours", with_witness(witness, unverifiable="join"))
    to_origin = Front(origin)
    start_homes(origin, ours)
    with set_up():
        witness.settle_in(room := origin.admin.create(), [origin], 60)
        CONTROL or to_origin.held.add("/state_ids/")  # as slow as a large room's state
        ours.admin.join(room, origin)
        require(within(60, lambda: is_partial(ours, room) != CONTROL), "the room is not as it should be")
        require(ours.admin.ask("DELETE", f"{ADMIN}/rooms/{escape(room)}", {"purge": True}).status == 200, "the purge fails")
        to_origin.held.clear()
        time.sleep(5)
        witness.kill()
        ours.stop()
        ours.start()
        origin.admin.say(room)
    if ours.admin.try_join(room, origin).status == 200:
        require(within(70, lambda: not is_partial(ours, room)), "after 70 s the room is partial, although the contact answers")


@must_hold
def inspector_lists_the_resets_that_the_audit_finds():
    """A ban that our Synapse has is reset while its user is out of the room. After a new join, `audit` lists that. So must the
    inspector. In the control the user stays."""
    homes, port = start_homes(Home("near"), Home("far"), Home("ours")), next(ports)
    near, far, ours = homes
    ask = lambda: exchange(http.client.HTTPConnection(HONEST, port, timeout=20), "GET", in_room(room, "resets"), None)
    with set_up():
        near.admin.join(room := far.admin.create(), far)
        ours.admin.join(room, far)
        far.admin.grant(room, {near.admin.id: 50})
        near.admin.awaits(room, far.admin.say(room))
        require(within(60, lambda: not any(is_partial(it, room) for it in homes)), "the room stays partial")
        with cut_off(near, ours):
            far.admin.grant(room, {near.admin.id: 0})
            far.stop()
        ours.admin.awaits(room, ban := near.admin.set(room, MEMBER, {"membership": "ban"}, f"@troll:{far.name}"))
        if not CONTROL:
            ours.admin.ok(room, "POST", "leave", {})
            require(within(30, lambda: near.admin.get(room, MEMBER, ours.admin.id)["content"]["membership"] == "leave"), "the leave does not arrive")
        far.start()
        near.admin.awaits(room, far.admin.say(room))
        latest = [near.admin.say(room) for _ in range(4)][-1]
        ours.admin.awaits(room, latest) if CONTROL else ours.admin.join(room, near)
        require(within(60, lambda: not is_partial(ours, room)), "the room stays partial")
        require(any(it.get("lost") == ban for it in audit(ours.database)[1]), "the audit does not list the ban")
        spawn([program("roomstate"), "inspect", ours.database, "--listen", f"{HONEST}:{port}", "--no-browser"])
        require(within(30, lambda: ask().status == 200), "the inspector does not answer")
    require(ban.encode() in ask().body, f"the audit lists the lost ban, and the inspector gives {ask().body[:100]}")


if __name__ == "__main__":
    run(busy=[module_shows_no_redacted_words, module_rejects_nothing_that_synapse_accepts, one_failed_request_drops_no_ban,
              second_join_leaves_no_room_partial, verified_comes_after_the_members, audit_blames_no_sound_synapse,
              audit_sees_the_reset_of_an_entry_from_before_the_join, declined_invite_is_no_wrong_verdict, lost_proof_lets_no_false_state_in,
              second_reset_does_not_end_the_first, repair_names_the_second_creator, diff_sees_another_verdict_at_the_head,
              inspector_shows_new_events, explain_notices_another_stored_state,
              unverified_does_without_keys, one_witness_of_two_drops_no_ban, liar_cannot_keep_a_room_partial,
              honest_contact_is_no_liar, contact_is_no_witness_of_a_redaction, old_proof_holds_up_no_unverified_join,
              inspector_lists_the_resets_that_the_audit_finds], seconds=240)
