"""Replicas keep what was acknowledged, and come back without an operator."""
import contextlib
import os
import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor

from lib.federation import API, Server, escape, in_room, require_alike, start_all
from lib.hostile import Hostile, canonical, event_id, new_key, public
from lib.members import Front, Links
from lib.replicas import (
    Gaps,
    SlowLinks,
    put,
    replicas,
    version_10_message,
    version_10_room,
)
from lib.replicas_disk import OnFaultyDisk
from lib.scenarios import (
    CONTROL,
    FOLDER,
    execute,
    must_hold,
    program,
    require,
    run,
    set_up,
    within,
)
from lib.synapse import Synapse


@must_hold
def refill_keeps_messages_between_gaps():
    """Three replicas follow a Synapse across two gaps, as the guide says, and A's user speaks after each. The machines
    are then replaced one by one, each when the last is ready. Both messages must remain. In the control there is one gap."""
    home, group = Synapse(), replicas("ABC", assume__patience_s=2)
    first, sent = group[0], []
    with set_up():
        for server in group:
            server.set(assume__from=",".join(it.name for it in [home, *group]))
        start_all(group)
        home.start()
        token = home.register("sam")
        room = home.call(token, "POST", "/createRoom", {"preset": "public_chat", "room_version": "12"})["room_id"]
        first.settle_in(room, [home])
        for has_gap in True, not CONTROL:
            if has_gap:
                for server in group:
                    server.stop()
                purged, _ = home.say(token, room), home.say(token, room)
                home.stop()
                with contextlib.closing(sqlite3.connect(home.database)) as database, database:
                    for table in "events", "event_json", "event_edges", "event_to_state_groups":
                        database.execute(f"DELETE FROM {table} WHERE event_id = ?", [purged])
                    database.execute("DELETE FROM destinations")
                start_all(group)
                home.start()
                latest = home.say(token, room)
                require(within(60, lambda: all(b'"assumed"' in it.state(room, latest).body for it in group)), "the gap is not crossed")  # noqa: B023
            sent.append(first.say(room, patience=40))
            path = f"/rooms/{escape(room)}/event/{escape(sent[-1])}"
            require(within(30, lambda: home._ask("GET", path, None, token).status == 200), "Synapse does not get the message")  # noqa: B023
    for server in group:
        server.lose()
        server.launch()
        server.require_ready(60)
        within(8, lambda: server.event(room, sent[0]).status == 200)  # noqa: B023
    found = {str(server): [server.event(room, it).status for it in sent] for server in group}
    require(all(it == [200, 200] for it in found.values()), f"all are ready, and the two acknowledged messages get {found}")


@must_hold
def replica_restarts_beside_an_assumption():
    """A's operator assumes a state by hand. B, which makes no use of that, is stopped and started. It must become ready.
    In the control the event just waits."""
    group = a, b, _ = replicas("ABC")
    with set_up():
        start_all(group)
        event = (gaps := Gaps(a)).post_after_gap()
        require(within(20, lambda: all(it.event(gaps.room, event).status == 200 for it in group)), "the event does not spread")
        if not CONTROL:
            gaps.assume(event)
    b.stop()
    b.launch()
    b.require_ready(60)


@must_hold
def intact_replica_refills_a_restored_one():
    """A's machine was replaced, and that is over. Later B is restored from a backup from before that, and A is restarted
    meanwhile. A's disk is intact, so both must become ready, and A has no loss. In the control A's machine stays."""
    pair = a, b = replicas("AB")
    with set_up():
        start_all(pair)
        require_alike(pair, room := a.create(), a.say(room))
        backup = b.backup()
        if not CONTROL:
            a.lose()
            a.start().accept_loss()
        require_alike(pair, room, event := a.say(room))
        time.sleep(2)
        require(not a.losses() and not b.losses(), "a loss is left")
    b.restore(backup)
    a.stop()
    b.launch()
    within(20, b.losses)
    time.sleep(2)
    a.launch()
    are_ready = within(60, lambda: all(it.call("/ready").status == 200 for it in pair))
    told = [it["detail"] for it in a.losses()]
    require(are_ready, f"after 60 s /ready is {[it.call('/ready').status for it in pair]}, and the intact A says {told}")
    require(not told, f"the intact A says {told}")
    require_alike(pair, room, event)


@must_hold
def replica_that_deleted_a_room_does_not_vouch_for_it():
    """A bans a user after its backup. B deletes its copy of the room, and A is restored while the resident O, which has the
    ban, is down. A must wait, or show the ban. In the control B keeps the room."""
    a, b = replicas("AB")
    other, guest = Server("O"), f"@guest:{a.name}"
    with set_up():
        start_all([a, b, other])
        other.settle_in(room := a.create(), [a])
        require_alike([a, b, other], room, a.set_membership(room, guest, "join"))
        time.sleep(2)
        backup = a.backup()
        require_alike([a, b, other], room, ban := a.set_membership(room, guest, "ban"))
        require(CONTROL or b.delete_room(room).status == 200, "the room is not deleted")
    other.kill()
    a.restore(backup)
    a.launch()
    if within(25, lambda: a.state(room).status == 200):
        require(a.membership(room, guest) == "ban", f"A shows the banned user as joined, and its ban gets {a.event(room, ban)}")


@must_hold
def failed_sync_of_a_new_room_loses_nothing():
    """The first fsync of a new room's file fails. The server should exit. Whatever it acknowledges all the same must survive
    a power cut. In the control no fsync fails."""
    server, sent = OnFaultyDisk("A"), []
    server.faults = {"FAILING_SYNC": "*/rooms/*.db*"}
    server.start()
    if not CONTROL:
        server.is_bad.touch()
    if (reply := server.call(f"{API}/rooms", {"creator": server.user})).status != 200:
        return f"the room gets {reply}"
    room = reply.json["room_id"]
    for number in range(5):
        reply = server.call(in_room(room, "send"), {"sender": server.user, "type": "m.room.message", "content": {"body": str(number)}})
        sent += [reply.json["event_id"]] if reply.status == 200 else []
    server.cut_power()
    server.launch()
    server.gets_ready(10)
    found, losses = [server.state(room, it).status for it in sent], [it["detail"] for it in server.losses()]
    require(set(found) <= {200} and not losses, f"after the power cut the acknowledged messages get {found}, and the losses are {losses}")


@must_hold
def unreadable_sector_is_a_known_loss():
    """One sector of one file gives EIO when it is read, on a server whose replica has everything. The server must repair that
    and become ready, at its second start at the latest. This tries four files. In the control the sector is in a room's third page."""
    places = [("rooms/*.db", 16_896)] if CONTROL else [("rooms/*.db-wal", 12_288), ("rooms/*.db", 0), ("rooms/*.count", 0), ("server.db-wal", 12_288)]
    failures = []
    for number, (pattern, offset) in enumerate(places):
        pair = a, _ = replicas([f"A{number}", f"B{number}"], kind=OnFaultyDisk)
        with set_up():
            start_all(pair)
            event = a.say(room := a.create())
            a.stop() if CONTROL else a.kill()
            require((file := next(a.data.glob(pattern))).stat().st_size > offset, f"{pattern} is too short")
        a.spoil_sector(file, offset)
        for _ in range(2):
            a.launch()
            if a.gets_ready(25):
                break
            a.kill()
        if a.state(room, event).status != 200:
            failures.append(f"{pattern}: exit {a.process.poll()}")
        for server in pair:
            server.kill()
    require(not failures, f"the server does not start again: {failures}")


@must_hold
def proxy_s_404_ends_no_refill():
    """A deletes a room, and its machine is replaced. The reverse proxy before its replica answers one request of the refill
    with a plain 404. The room must stay deleted. In the control that answer is 502."""
    links, pair = Links(), replicas("AB")
    links.attach(*pair)
    (a, b), refusals = pair, []

    def meddle(endpoint, _, forward):
        if endpoint == "rows" and refusals:
            return refusals.pop(), b"no such backend"
        return forward() if endpoint in ("log", "packed") else None
    Front(links, a, b).meddle = meddle
    with set_up():
        start_all(pair)
        require(a.delete_room(room := a.create()).status == 200, "the room is not deleted")
        time.sleep(1)
    a.lose()
    refusals.append(502 if CONTROL else 404)
    a.launch()
    a.require_ready()
    time.sleep(10)
    require(a.state(room).status == 404, f"10 s after it became ready, A answers {a.state(room).status} for the room that it had deleted")


@must_hold
def refill_keeps_a_parked_event_of_version_10():
    """An event of a room of version 10 is acknowledged while its key is unknown. It has `origin`, as Synapse's older events do.
    Both machines are replaced, one after the other is ready. The event must still be saved. In the control it has no `origin`."""
    pair, gone = replicas("AB"), Hostile()
    first, gone.shown = pair[0], None
    with set_up():
        start_all(pair)
        room = first.ok("a new room", f"{API}/rooms", {"creator": first.user, "room_version": "10", "notaries": []}).json["room_id"]
        head = first.say(room)
        line = version_10_message(gone, room, [head], [head], **({} if CONTROL else {"origin": gone.name}))
        answer = first.ok("posting", f"{API}/events", line).json
        require(answer["saved"] and answer["copies"] == 1, f"posting gets {answer}")
    for server in pair:
        server.lose()
        server.launch()
        server.require_ready()
        within(15, lambda: server.state(room, answer["saved"][0]).status == 409)  # noqa: B023
    found = {str(server): server.state(room, answer["saved"][0]).status for server in pair}
    require(set(found.values()) == {409}, f"both are ready, and the acknowledged event gets {found}")


@must_hold
def posted_room_outlasts_a_disk_while_its_key_is_missing():
    """The operator posts a whole room while its server's key cannot be had, and gets `copies: 1`. A's machine is replaced, and
    the key turns up. The room must then serve. In the control A is only restarted."""
    pair, remote = replicas("AB"), Hostile()
    first, (room, events), remote.shown = pair[0], version_10_room(remote), None
    with set_up():
        start_all(pair)
        require(len(first.post(map(canonical, events))) == 3, "the room is not acknowledged")
    first.kill() if CONTROL else first.lose()
    first.launch()
    first.require_ready()
    first.accept_loss()
    remote.shown = remote.key
    with set_up():
        require(within(90, lambda: all(room.encode() in it.call(f"{API}/rooms").body for it in pair)), "the key is not fetched")
    require_alike(pair, room, patience=40)


@must_hold
def long_absent_replica_brings_no_deletion_back():
    """A room is deleted on three replicas. While C is down it is undeleted on A and B, posted again, and used. Both then record
    4,400 more wanted rooms. C returns, and they restart. The room must stay. In the control they record 400."""
    group = a, b, c = replicas("ABC")
    with set_up():
        start_all(group)
        require_alike(group, room := a.create())
        export = a.export(room).splitlines()
        require(all(it.delete_room(room).status == 200 for it in group), "the room is not deleted")
        time.sleep(3)
        c.kill()
        for server in a, b:
            server.ok("undeleting", in_room(room, "undelete"), b"")
        require(within(20, lambda: a.post(export)), "the room is not taken")
        require_alike([a, b], room, event := a.say(room))
        # This writes the same row as each join and each posted room does, and as `accept-loss` does for every room.
        others = [(server, f"!{number}:other") for number in range(400 if CONTROL else 4400) for server in (a, b)]
        list(ThreadPoolExecutor(16).map(lambda it: it[0].call(in_room(it[1], "undelete"), b""), others))
        c.start()
    for server in a, b:
        server.stop()
        server.launch()
        server.require_ready()
    found = {str(server): str(server.event(room, event)) for server in (a, b) if server.event(room, event).status != 200}
    require(not found, f"the acknowledged message gets {found}")


@must_hold
def forgotten_join_stays_forgotten():
    """The operator forgets a join while the only replica is down. If that is confirmed, it must outlast the disk.
    In the control the replica is up."""
    pair, other = replicas("AB"), Server("O")
    a, b = pair
    with set_up():
        start_all([a, b, other])
        a.settle_in(room := other.create(), [other])
        require_alike(pair, room)
        time.sleep(2)
    if not CONTROL:
        b.kill()
    if (reply := a.delete(in_room(room, "join"))).status != 200:
        return f"it gets {reply}"
    time.sleep(2)
    a.lose()
    b.kill()
    start_all(pair)
    require(a.call(in_room(room, "join")).status == 404, "the join that was confirmed as forgotten is back")


@must_hold
def refill_destroys_nothing_on_an_assumption():
    """A redaction that rests on an assumption hides a message. Both machines are replaced, one after the other is ready, and
    the assumption is withdrawn. The message must have its words again. In the control both are only restarted."""
    pair = a, b = replicas("AB", assume__patience_s=2)
    with set_up():
        for server in pair:
            server.set(assume__from=f"{a.name},{b.name}")
        start_all(pair)
        room, remote = (gaps := Gaps(a)).room, gaps.remote
        [gaps.last] = [message] = a.post([canonical(remote.message(room, [gaps.last], gaps.auth, "precious"))])
        gaps.assume(after := gaps.post_after_gap())
        a.post([canonical(remote.event(room, "m.room.redaction", {"redacts": message}, [after], gaps.auth, depth=50))])
        a.say(room, patience=60)
        require(within(10, lambda: all(b"precious" not in it.event(room, message).body for it in pair)), "the message is not hidden")
    for server in b, a:
        server.kill() if CONTROL else server.lose()
        server.launch()
        server.require_ready(60)
        time.sleep(3)
    b.kill()  # or A would follow it across the gap again
    a.delete(in_room(room, f"assumptions/state/{escape(after)}"))
    with set_up():
        require(b"not_yet_resolvable" in a.state(room, after).body, "the assumption is not withdrawn")
    require(within(5, lambda: b"precious" in a.event(room, message).body), "after the withdrawal the acknowledged message has no content")


@must_hold
def failed_note_hides_no_old_folder():
    """One fsync in `age_notes` fails. If the server goes on, a snapshot is taken, a user is banned, and the snapshot is put back.
    That must be noticed. In the control no fsync fails."""
    server = OnFaultyDisk("A")
    server.faults, guest = {"FAILING_SYNC": "*-notes/*.count"}, f"@guest:{server.name}"
    room = server.start().create()
    time.sleep(1)
    if not CONTROL:
        server.is_bad.touch()
    if (reply := server.call(in_room(room, "membership"), {"user_id": guest, "membership": "join"})).status != 200:
        return f"the join gets {reply}"
    time.sleep(1)
    server.pause()
    shutil.copytree(server.data, FOLDER / "snapshot")
    server.resume()
    ban = server.call(in_room(room, "membership"), {"user_id": guest, "membership": "ban", "sender": server.user})
    server.wipe()
    (FOLDER / "snapshot").rename(server.data)
    server.launch()
    if ban.status == 200 and within(15, lambda: server.state(room).status == 200):
        require(server.membership(room, guest) == "ban",
                f"the banned user is joined, with caught_up: {server.state(room).json['caught_up']} and the losses {server.losses()}")


@must_hold
def emptied_server_gives_no_short_list_of_keys():
    """A's operator approves a key. A's machine is replaced while its replica is down. `GET /keys` must wait, or have that key.
    In the control the replica is up."""
    pair = a, b = replicas("AB")
    with set_up():
        start_all(pair)
        a.ok("approving", f"{API}/keys/approve", {"server": "127.0.0.66:1", "key_id": "ed25519:a", "key": (key := public(new_key()))})
    if not CONTROL:
        b.kill()
    a.lose()
    a.launch()
    a.gets_ready(10)
    reply = a.call(f"{API}/keys")
    require(reply.status == 503 or key.encode() in reply.body, f"/ready is {a.call('/ready').status}, and /keys is {reply.status} without that key")


@must_hold
def refill_keeps_the_room_s_create_event():
    """The server that made a room of version 10 pushes a second create event, under a key that it publishes only when A's
    machine is replaced. A must get the true room back from its replica. In the control that key stays unknown."""
    pair, maker = replicas("AB"), Hostile()
    a, maker.agent = pair[0], "Synapse/1"
    with set_up():
        start_all(pair)
        maker.introduce(a, a.create())
        list(ThreadPoolExecutor(4).map(lambda _: a.create(), range(100)))
        room, events = version_10_room(maker)
        a.post(map(canonical, events))
        require_alike(pair, room)
        a.set_membership(room, a.user, "join", via=[a.name])
        message, first_key = a.say(room), (maker.key_id, maker.key)
        maker.key_id, maker.key = "ed25519:b", (second_key := new_key())
        second = version_10_room(maker)[1][0]
        maker.key_id, maker.key = first_key
    maker.push(a, [second])
    time.sleep(15)
    a.lose()
    if not CONTROL:
        maker.other_keys = {"ed25519:b": {"key": public(second_key)}}
    a.launch()
    is_ready = a.gets_ready(60)
    require(is_ready and a.event(room, message).status == 200,
            f"/ready is {a.call('/ready').status}, our message gets {a.event(room, message).status}, "
            f"and the state at the second create event {a.state(room, event_id(second)).status}")


@must_hold
def joined_room_comes_back_after_a_lost_disk():
    """A joins a room as a resident, with `copies: 1`, and its machine is lost a moment later. The room's server stays up. A must
    get the room back, at the latest when the join is repeated. In the control the machine is lost once its replica serves the room."""
    pair, other = replicas("AB"), Server("O")
    a, b = pair
    start_all([a, b, other])
    for _ in range(3):
        with set_up():
            time.sleep(2)
            join = a.join(room := other.create(), [other], "resident")
            require(join.reached("resident") and join.last["copies"] == 1, f"the join ends with {join}")
            require_alike(pair, room) if CONTROL else time.sleep(0.1)
        a.lose()
        a.launch()
        a.require_ready()
        if not within(30, lambda: a.state(room).status == 200):
            again = a.join(room, [other], "resident")
            require(within(20, lambda: a.state(room).status == 200), f"the room gets {a.state(room)}, also after a new join has ended with {again}")


@must_hold
def assumption_comes_back_with_its_events():
    """A assumes a state `from` another server, which also gives an event of that state. After A's machine is replaced, the
    assumption must be in force again. In the control A is only restarted."""
    pair = a, _ = replicas("AB")
    with set_up():
        start_all(pair)
        room, remote = (gaps := Gaps(a)).room, gaps.remote
        purged = event_id(remote.message(room, [gaps.last], gaps.auth))
        profile = remote.event(room, "m.room.member", {"membership": "join", "displayname": "new"}, [purged], remote.join_auth,
                               state_key=remote.user, depth=10)
        state = [*set(gaps.state) - {gaps.last}, event_id(profile)]
        gaps.last = event_id(profile)
        after = gaps.post_after_gap()
        answers = {"state_ids": {"pdu_ids": state, "auth_chain_ids": gaps.state}, "state": {"pdus": [profile], "auth_chain": []}}
        remote.answer = lambda path, _: next((it for name, it in answers.items() if f"/v1/{name}/" in path), None)
        reply = put(a, in_room(room, f"assumptions/state/{escape(after)}"), {"from": remote.name})
        require(b"in_force" in reply.body, f"the assumption gets {reply}")
        answers.clear()
        time.sleep(5)
    a.kill() if CONTROL else a.lose()
    a.launch()
    a.require_ready()
    standings = lambda: [it["standing"] for it in a.ok("the list", in_room(room, "assumptions")).json["assumptions"]]
    require(within(40, lambda: standings() == ["in_force"]), f"the assumption is {standings()}, and its event gets {a.state(room, after)}")


@must_hold
def replica_holds_a_room_again_after_a_forgotten_join():
    """A's join stalls while it fetches the history, and the operator forgets it. Then B joins that room. B's user must be able
    to send. In the control A has not tried to join."""
    links, pair, other, is_stalled = Links(), replicas("AB"), Server("O"), [True]
    links.attach(*pair)
    a, b = pair

    def meddle(endpoint, _, forward):
        if endpoint in ("log", "packed") and is_stalled:
            return 502, b""
        return forward() if endpoint in ("history", "log", "packed", "chunk") else None
    for server in pair:
        Front(links, server, other).meddle = meddle
    with set_up():
        start_all([a, b, other])
        room = other.create()
        if not CONTROL:
            a.join(room, [other], "resident", patience=3)
            require(within(20, lambda: room.encode() in b.call(f"{API}/rooms").body), "B does not begin to hold the room")
            time.sleep(12)  # for A to read B's list of rooms
            require(a.delete(in_room(room, "join")).status == 200, "the join is not forgotten")
        is_stalled.clear()
        b.settle_in(room, [other], patience=60)
    b.say(room, patience=60)


@must_hold
def fast_clock_deletes_no_imported_room():
    """A deletes a room while its clock is an hour ahead. On the machine that replaces it, the operator imports that room.
    The earlier deletion must spare it. In the control the clock was right."""
    a, b = replicas("AB")
    with set_up():
        a.launch_with_clock("+0" if CONTROL else "+1h")
        b.start()
        (FOLDER / "events.jsonl").write_bytes(a.export(room := a.create()))
        (FOLDER / "keys.json").write_bytes(a.ok("the keys", f"{API}/keys").body)
        require(a.delete_room(room).status == 200, "the room is not deleted")
        a.lose()
        done = execute(program("roomstate"), "import", FOLDER / "events.jsonl", "--keys", FOLDER / "keys.json", "--data", a.data)
        require(done.returncode == 0, f"import exits {done.returncode}")
    a.launch()
    a.require_ready()
    require(within(10, lambda: a.state(room).status == 200), f"the imported room gets {a.state(room)}")


@must_hold
def replica_restarts_over_a_slow_link():
    """Two replicas have 64 rooms whose create events have 60 KB, and a link of 4 Mbit/s. One restarts, and lacks nothing.
    It must become ready. In the control the create events are small."""
    links, pair = SlowLinks(), replicas("AB")
    links.attach(*pair)
    a, b = pair
    with set_up():
        start_all(pair)
        for _ in range(64):
            a.ok("a new room", f"{API}/rooms", {"creator": a.user, "creation_content": {"x": os.urandom(5 if CONTROL else 30_000).hex()}})
        time.sleep(3)
    links.rate = 500_000
    b.stop()
    b.launch()
    b.require_ready(120)


@must_hold
def repeated_deletion_outranks_a_lost_undeletion():
    """A is restored to when a room was deleted. Only B, which is out of reach, knows that this was undone. The operator deletes
    the room again. If that is confirmed, the room must stay gone. In the control B is in reach."""
    links, group = Links(), replicas("ABC")
    links.attach(*group)
    a, b, c = group
    with set_up():
        start_all(group)
        require_alike(group, room := a.create())
        require(a.delete_room(room).status == 200, "the room is not deleted")
        backup = a.backup()
        links.separate([a], [c])
        a.ok("undeleting", in_room(room, "undelete"), b"")
        a.restore(backup)
        links.heal()
        links.separate([a], [] if CONTROL else [b])
        a.launch()
        a.gets_ready(5)
    if (reply := a.delete_room(room)).status != 200:
        return f"it gets {reply}"
    links.heal()
    a.require_ready()
    time.sleep(5)
    require(a.state(room).status == 404, f"the room that was confirmed as deleted gets {a.state(room).status}")


@must_hold
def refills_in_turn_keep_every_kind_of_event():
    """A has a skipped event, an outlier, an assumed and a rejected event, by an assumption of its own, and one that waits. The three
    machines are replaced in turn, A's twice. All must keep those events. In the control they are only restarted."""
    group = a, b, c = replicas("ABC")
    with set_up():
        start_all(group)
        room, remote = (gaps := Gaps(a)).room, gaps.remote
        join, events = gaps.last, [gaps.post_after_gap()]
        events += a.post([canonical(remote.event(room, "m.room.member", {"membership": "join", "displayname": "new"}, events,
                                                 remote.join_auth, state_key=remote.user, depth=41))])
        gaps.state = [*set(gaps.state) - {join}, events[-1]]
        gaps.assume(after := gaps.post_after_gap())
        events += [after, *a.post([canonical(remote.event(room, "m.room.name", {}, [after], gaps.auth, state_key="", depth=61))])]
        events.append(gaps.post_after_gap())
    for server in a, b, c, a:
        server.kill() if CONTROL else server.lose()
        server.launch()
        server.require_ready(60)
    found = {str(server): [server.event(room, it).status for it in events] for server in group}
    require(all(it == [200] * 5 for it in found.values()), f"all are ready, and the acknowledged events get {found}")
    require(b'"assumed"' in a.state(room, after).body, f"the assumption is not in force again: {a.state(room, after)}")


run([refills_in_turn_keep_every_kind_of_event, refill_keeps_messages_between_gaps, joined_room_comes_back_after_a_lost_disk,
     refill_keeps_a_parked_event_of_version_10, refill_destroys_nothing_on_an_assumption, replica_restarts_beside_an_assumption,
     intact_replica_refills_a_restored_one, replica_that_deleted_a_room_does_not_vouch_for_it, failed_sync_of_a_new_room_loses_nothing,
     unreadable_sector_is_a_known_loss, assumption_comes_back_with_its_events, posted_room_outlasts_a_disk_while_its_key_is_missing,
     long_absent_replica_brings_no_deletion_back, refill_keeps_the_room_s_create_event, failed_note_hides_no_old_folder,
     replica_holds_a_room_again_after_a_forgotten_join, proxy_s_404_ends_no_refill, forgotten_join_stays_forgotten,
     fast_clock_deletes_no_imported_room, replica_restarts_over_a_slow_link, repeated_deletion_outranks_a_lost_undeletion,
     emptied_server_gives_no_short_list_of_keys], seconds=300)
