#!/usr/bin/env -S python3 -B
"""The self-test of the judge of `mixed`, on records that are written here, so that no timing matters.

Each false alarm must pass, and must be reported as soon as one piece of its evidence is missing.
"""
import os
import subprocess
import tempfile
import time
import unittest
from functools import partial
from pathlib import Path

from mixed import selftest
from mixed.judge import Judge
from mixed.machine import Machine, build
from mixed.record import DUMMY, MEMBER, MESSAGE, NOTE, REDACTION, REGISTER

ROOM = "!room"
ROLES = {"R1": "replica", "R2": "replica", "S1": "lone", "S2": "lone", "V1": "lone", "V2": "member", "V3": "default", "M1": "member"}


def user_id(label):
    return "@" + label.replace("@", ":")


class Story:
    """A record of one room, whose events form a line. The last reads begin at 100 seconds."""

    def __init__(self, visibility=None):
        self.lines, self.events, self.state = [], {}, {}
        servers = {label: {"name": label, "role": role, "witnesses": []} for label, role in ROLES.items()}
        self.note("set up", 0, rooms=[] if visibility else [ROOM], servers=servers, began=0)
        self.call("create", 0, "a@S2", visibility=visibility)
        for kind, at in ("load begins", 1), ("calm", 90), ("end", 100):
            self.note(kind, at)
        self.create = self.event("$create", 0, "a@S2", "m.room.create", "")

    def note(self, kind, at, **fields):
        self.lines.append({"kind": kind, "t0": at, "t1": at + 0.5} | fields)

    def call(self, kind, at, user, code=200, error="{}", **fields):
        self.note(kind, at, user=user, server=user.split("@")[1], room=ROOM, code=code, error=error, retry_after="1", **fields)

    def event(self, name, at, sender, kind, key=None, value=None):
        item = [name, kind, key, value]
        self.events[name] = {"item": item, "sender": user_id(sender), "prev": list(self.events)[-1:], "reason": None, "hash": name,
                             "at": at, "ts": at * 1000, "status": "accepted", "state_hash": "hash"}
        if key is not None:
            self.state[kind, key] = item
        return item

    def lose_disk(self, server, at, what="empty", copied=0):
        self.note("fault", at, what=what, servers=[server], copied=copied, ready=True, accepted=at + 5)

    def sync(self, at, user, items, section="join", limited=False):
        room = {"section": section, "limited": limited, "after": False, "items": items, "state": [], "status": {"caught_up": True, "unavailable": None}}
        self.call("sync", at, user, rooms={ROOM: room})

    def last_present(self, server, heads, at=101):
        self.call("present", at, "op@" + server, 200 if heads else 404, final=True, heads=heads, state_hash=heads and "hash", caught_up=heads and True,
                  member=None, waiting=0, unmerged=0, heard=[])

    def last_state(self, user):
        self.call("state", 101, user, final=True, items=list(self.state.values()))

    def record(self):
        state = [[*key, item[0]] for key, item in self.state.items()]
        return [*self.lines, {"kind": "truth", "t0": 200, "room": ROOM, "events": self.events, "heads": list(self.events)[-1:], "state_hash": "hash", "state": state}]


def ordinary_run():
    story = Story()
    story.sync(2, "a@R1", [story.create])
    doomed = story.event("$doomed", 3, "a@R1", MESSAGE)
    redaction = story.event("$redaction", 4, "a@R1", REDACTION, value="$doomed")
    story.call("redact", 4, "a@R1", txn="t0", target="$doomed", event="$redaction")
    counter = story.event("$counter", 5, "a@R1", REGISTER, "R1", 1)
    story.call("put", 5, "a@R1", key="R1", n=1, event="$counter")
    story.call("get", 6, "a@R1", type=REGISTER, key="R1", items=[counter])
    ban = story.event("$ban", 7, "op@R1", MEMBER, "@v1:S1", "ban")
    story.call("victim", 7, "op@R1", change="ban", target="@v1:S1", event="$ban")
    story.call("entry", 8, "op@R1", type=MEMBER, key="@v1:S1", items=[ban], member=None)
    for at, kind, code in (10, "login", 200), (11, "logout", 200), (12, "whoami", 401):
        story.call(kind, at, "a@R1", code, token="token")
    story.call("send", 20, "a@R1", 503, txn="t1", event=None)
    message = story.event("$message", 91, "a@R1", MESSAGE, value="words-t2.")
    story.call("send", 91, "a@R1", txn="t2", event="$message")
    story.call("state at", 92, "op@R1", event="$message", state_hash="hash", status="accepted")
    story.call("event", 92, "a@R1", event="$message", items=[message])
    items = [doomed, redaction, counter, ban, message]
    story.sync(93, "a@R1", items)
    story.call("timeline", 93, "op@R1", items=items, hashes=["hash"] * len(items), limited=False, member=None)
    story.last_present("R1", ["$message"])
    story.last_state("a@R1")
    story.call("scroll", 101, "a@R1", items=items, start=None, final=True)
    story.call("export", 102, "op@R1", items=items)
    return story


def failed_join(code=502, asked_at=10, joins_again=False, has_other_user=False, heads=None, by_operator=True, maybe_saved=("$join",), client_asks_too=False):
    story = Story()
    if has_other_user:
        story.event("$other", 5, "op@V1", MEMBER, "@op:V1", "join")
    story.event("$join", 10, "b@V1", MEMBER, "@b:V1", "join")
    story.call("member", asked_at, "b@V1", code, change="join", target="@b:V1", **{"status": {"maybe_saved": maybe_saved}} if by_operator else {})
    if client_asks_too:
        story.call("member", 20, "b@V1", 502, change="join", target="@b:V1")
    if joins_again:
        story.call("member", 20, "b@V1", change="join", target="@b:V1")
    story.last_present("V1", heads)
    story.call("joined rooms", 101, "b@V1", final=True, rooms=[])
    return story


def late_event(kind=DUMMY, made_at=100.5, read_at=101, heads=("$create",)):
    story = Story()
    story.event("$late", made_at, "op@S2", kind)
    story.last_present("S1", list(heads), read_at)
    story.call("more export", read_at, "op@S1", hashes=["$create"])
    return story


def lost_entry(server="S1", copied=0, shown_elsewhere=False):
    story = Story()
    for user in [f"a@{server}"] + ["a@S2"] * shown_elsewhere:
        story.sync(10, user, [story.create, ["$lost", "m.room.topic", "", None]])
    story.lose_disk(server, 30, "old", copied)
    story.last_state(f"a@{server}")
    return story


def entry_lost_twice(second="S2"):
    story = lost_entry(shown_elsewhere=True)
    story.lose_disk(second, 40)
    return story


def uncopied_join(code=429, error="$lost is saved here", lost="R1", shown_elsewhere=False):
    story = Story()
    message = story.event("$message", 5, "b@S2", MESSAGE, value="words")
    story.call("put", 9, "b@R1", code, error, key="R1", n=1, event="$other")
    for user in ["b@R1"] + ["a@S2"] * shown_elsewhere:
        story.sync(10, user, [story.create, message, ["$lost", MEMBER, "@b:R1", "join"]])
    story.lose_disk(lost, 30)
    story.last_state("b@R1")
    return story


def member_s_lost_entry(code="silent", lost="M1", is_member=True, is_acknowledged=False, shown_elsewhere=False, kind="note", text="words"):
    story = Story()
    story.call("timeline", 4, "op@M1", items=[], hashes=[], limited=False, member=is_member)
    story.call(kind, 5, "a@M1", code, event=None, text=text, txn="t1")
    if is_acknowledged:
        story.call("note", 6, "a@M1", event="$lost", text="words")
    for user in ["a@R1"] + ["a@S2"] * shown_elsewhere:
        story.sync(10, user, [story.create, ["$lost", NOTE, "1", "words"]])
    story.lose_disk(lost, 20)
    story.lose_disk("R1", 30)
    story.last_state("a@R1")
    return story


def heads_of_a_cut_off_replica(cut=(5, 25), others=("R2",), copied=0, lost="R1", shown_at=50, acknowledged_at=50):
    story = Story()
    story.note("fault", cut[0], what="cut", servers=["R1", "M1"], others=list(others), t1=cut[1])
    message = story.event("$message", 10, "b@M1", MESSAGE, value="words")
    for at, head in (15, "$message"), (30, "$create"):
        story.last_present("R1", [head], at)
        story.lines[-1]["final"] = False
    story.lose_disk(lost, 20, "old", copied)
    story.sync(shown_at, "a@S2", [message])
    story.call("send", acknowledged_at, "b@M1", txn="t1", event="$message")
    return story


def join_of_a_lost_room():
    story = Story("shared")
    story.call("member", 10, "c@S1", change="join", target="@c:S1")
    story.lose_disk("S2", 20)
    story.events, story.state = {}, {}
    return story


def join_after_a_decline(code=200, declined_at=20, invited_at=10, error="no server is known"):
    story = Story("shared")
    story.call("member", invited_at, "c@S1", change="invite", target="@c:S2")
    story.call("member", declined_at, "c@S2", code, change="leave", target="@c:S2")
    story.call("member", 30, "c@S2", 404, error, change="join", target="@c:S2")
    return story


def visit_after_the_backup(server="S2", copied=5, left_at=12, holders=("S1",), lost_at=30, visitor="S1", shown_at=13, cut=None):
    story = Story("joined")
    story.event("$own", 1, f"c@{server}", MEMBER, f"@c:{server}", "join")
    known = list(story.state.values())
    user = f"c@{visitor}"
    visit = [story.event("$join", 10, user, MEMBER, user_id(user), "join"), story.event("$message", 11, user, MESSAGE, value="words")]
    visit += [story.event("$leave", left_at, user, MEMBER, user_id(user), "leave")] if left_at else []
    if shown_at:
        story.call("event", shown_at, f"c@{server}", event="$message", items=visit)
    if cut:
        story.note("fault", 9, what="cut", servers=[cut], others=["R2"], t1=29)
    story.lose_disk(server, lost_at, "old", copied)
    story.call("state", 101, f"c@{server}", final=True, items=known)
    story.call("scroll", 101, f"c@{server}", items=[], start=None, final=True)
    for holder in holders:
        story.call("export", 102, f"op@{holder}", items=visit)
    story.call("export", 102, "op@R2", items=[[*visit[1][:3], None]])
    return story


def late_redaction(server="V2", kind=REDACTION, limited=True):
    story = Story()
    late, next_one = story.event("$late", 5, "a@S2", kind, value="$other"), story.event("$next", 6, "a@S2", MESSAGE, value="words")
    story.sync(2, f"a@{server}", [story.create])
    story.sync(10, f"a@{server}", [next_one, late], limited=limited)
    return story


def late_target(server="V2", limited=True, value=None, redacts="$late"):
    story = Story()
    late, redaction = story.event("$late", 5, "a@S2", MESSAGE, value=value), story.event("$redaction", 6, "a@S2", REDACTION, value=redacts)
    story.call("redact", 6, "a@S2", txn="t1", target="$late", event="$redaction")
    story.sync(2, f"a@{server}", [story.create])
    story.sync(10, f"a@{server}", [redaction, late], limited=limited)
    return story


def write_after_a_step(step=20, stepped="$second"):
    story = Story()
    first = story.event("$first", 5, "a@S1", REGISTER, "S1", 1)
    story.event("$second", 10, "a@S1", REGISTER, "S1", 2)
    story.events[stepped]["ts"] -= step * 1000
    story.state[REGISTER, "S1"] = first
    story.call("put", 10, "a@S1", key="S1", n=2, event="$second")
    story.call("get", 12, "a@S1", type=REGISTER, key="S1", items=[first])
    return story


def membership_after_a_step(step=20, first="join", then="leave", mended_at=50, by="b@S1"):
    """The user has left, and its join is back. So it reads on, and a new join makes no event."""
    story = Story()
    for name, at, membership in ("$first", 5, first), ("$second", 10, then), ("$third", mended_at, "leave"):
        story.event(name, at, by if name == "$second" else "b@S1", MEMBER, "@b:S1", membership)
    story.events["$second"]["ts"] -= step * 1000
    story.sync(20, "b@S1", [story.event("$message", 15, "a@S2", MESSAGE, value="words")])
    story.call("member", 21, "b@S1", change="join", target="@b:S1")
    return story


def denial_after_a_wipe(code=404, asked_at=25):
    story = Story()
    story.lose_disk("S1", 20)
    story.lines[-1]["t1"] = 30
    story.call("send", asked_at, "op@S1", code, txn="t1", event=None)
    return story


def lost_answer(server="S2", copied=15, wiped="S1", heads=None):
    story, user = Story("shared"), f"c@{server}"
    story.event("$invite", 10, "c@S1", MEMBER, user_id(user), "invite")
    story.event("$leave", 20, user, MEMBER, user_id(user), "leave")
    story.lose_disk(server, 30, "old", copied)
    story.lose_disk(wiped, 30)
    story.sync(40, user, [], "invite")
    story.last_present("S1", heads)
    return story


def join_by_a_lost_invite(server="S2", copied=5, syncs_again=False, error="no server is known"):
    story, user = Story("shared"), f"c@{server}"
    story.event("$invite", 10, "c@S1", MEMBER, user_id(user), "invite")
    story.sync(11, user, [], "invite")
    story.lose_disk(server, 20, "old", copied)
    if syncs_again:
        story.call("sync", 25, user, rooms={})
    story.call("member", 30, user, 404, error, change="join", target=user_id(user))
    return story


def refused_message(named="$message", member=True):
    story = Story()
    story.event("$message", 10, "b@S1", MESSAGE, value="words-t1.")
    story.call("send", 10, "b@S1", 403, txn="t1", event=named)
    story.call("timeline", 11, "op@S1", items=[], hashes=[], limited=False, member=member)
    return story


def visitor_s_refused_message(server="V2", named="$message", code=403):
    """Nobody reads a visitor's timeline, so only its settings say that it is a member."""
    story = Story()
    story.event("$message", 10, f"b@{server}", MESSAGE, value="words-t1.")
    story.call("send", 10, f"b@{server}", code, txn="t1", event=named)
    return story


def page_after_a_heal(is_beside=True, whole=False, seen_at=12):
    story = Story()
    older = story.event("$older", 5, "b@S2", MESSAGE, value="words")
    story.event("$own", 10, "a@S1", MESSAGE, value="words-t1.")
    story.events["$own"]["prev"] = ["$create" if is_beside else "$older"]
    story.call("send", 10, "a@S1", txn="t1", event="$own")
    story.call("scroll", 11, "a@S1", items=[older], start=None, whole=whole)
    story.sync(seen_at, "a@S1", [older])
    return story


def heads_after_a_wipe(server="S1", sender="S1", what="empty", shown_at=50):
    story = Story()
    message = story.event("$message", 10, f"b@{sender}", MESSAGE, value="words")
    for at, head in (11, "$message"), (30, "$create"):
        story.last_present(server, [head], at)
        story.lines[-1]["final"] = False
    story.lose_disk(server, 20, what)
    story.sync(shown_at, "a@S2", [message])
    return story


def redaction_of_a_lost_message(is_held=False, lost="S1"):
    story = Story()
    if is_held:
        story.event("$message", 10, "b@S1", MESSAGE)
    story.sync(11, "a@S1", [story.create, ["$message", MESSAGE, None, "words"]])
    story.lose_disk(lost, 20)
    story.event("$redaction", 30, "a@S2", REDACTION, value="$message")
    story.last_state("a@S1")
    return story


def lost_invite(inviter="S1", copied=0, is_revoked=False):
    story = Story("shared")
    story.call("member", 10, f"c@{inviter}", change="invite", target="@c:S2")
    story.sync(11, "c@S2", [], "invite")
    if is_revoked:
        story.event("$kick", 40, f"c@{inviter}", MEMBER, "@c:S2", "leave")
    story.lose_disk(inviter, 30, "old", copied)
    return story


def lost_content(home="S1", kept=None, shown_elsewhere=False):
    story = Story("joined")
    story.event("$join", 5, "c@S2", MEMBER, "@c:S2", "join")
    story.event("$message", 10, f"c@{home}", MESSAGE, value=kept)
    if shown_elsewhere:
        story.sync(11, "c@S2", [["$message", MESSAGE, None, "words"]])
    story.lose_disk(home, 30)
    story.call("scroll", 101, "c@S2", items=[], start=None, final=True)
    return story


def content_lost_twice(second="S2", lost_at=40):
    story = lost_content(shown_elsewhere=True)
    story.lose_disk(second, lost_at)
    return story


def content_of_a_restored_reader(home_lost_at=32):
    story = Story("joined")
    story.event("$join", 5, "c@S2", MEMBER, "@c:S2", "join")
    story.event("$message", 10, "c@S1", MESSAGE)
    for user in "c@S1", "c@S2":
        story.sync(11, user, [["$message", MESSAGE, None, "words"]])
    story.lose_disk("S2", 30, "old", 8)
    story.lose_disk("S1", home_lost_at)
    story.call("scroll", 101, "c@S2", items=[], start=None, final=True)
    return story


def late_content():
    story = Story("joined")
    first, second = (story.event(name, 10, "a@S2", MESSAGE, value="words") for name in ("$first", "$second"))
    story.sync(11, "a@S1", [second])
    story.sync(12, "a@S1", [first])
    story.call("export", 102, "op@R1", items=[[*first[:3], None]])
    return story


def refused_retry(server="S1", what="empty", lost_at=20, joined_at=40):
    story, user = Story(), f"b@{server}"
    story.event("$message", 10, user, MESSAGE, value="words-t1.")
    story.call("send", 10, user, "silent", txn="t1", event=None)
    story.lose_disk(server, lost_at, what)
    story.call("send", 30, user, 403, txn="t1", event=None)
    story.call("join", joined_at, f"op@{server}")
    return story


def refused_join(wiped="S1", lost_at=20, refuser="S1"):
    story = Story("shared")
    story.event("$invite", 10, "c@S1", MEMBER, "@c:S2", "invite")
    story.lose_disk(wiped, lost_at)
    story.call("member", 30, "c@S2", 403, f"{refuser} refuses", change="join", target="@c:S2")
    return story


def unknown_room(contact="S1", wiped="S1", lost_at=20):
    story = Story("shared")
    story.lose_disk(wiped, lost_at)
    story.call("member", 30, "c@V1", 404, f"{contact}: no such room. @c:V1 may be in it", change="join", target="@c:V1")
    return story


def room_after_the_backup(contact="S1", restored="S1", copied=-1, lost_at=20):
    story = Story("shared")
    story.lose_disk(restored, lost_at, "old", copied)
    story.call("member", 30, "c@V1", 404, f"{contact}: no such room. @c:V1 may be in it", change="join", target="@c:V1")
    return story


class SelfTest(unittest.TestCase):
    def assert_narrow(self, tell, promises, *real_faults):
        """The story is excused as it is, and breaks just these promises with each of the changes."""
        verdict = Judge(tell().record())
        self.assertEqual(verdict.broken, {})
        self.assertTrue(any(name.startswith("(excused") for name in verdict.counts))
        for change in real_faults:
            with self.subTest(**change):
                self.assertEqual({int(name.split(":")[0]) for name in Judge(tell(**change).record()).broken}, promises)

    def test_each_planted_fault_is_caught(self):
        self.assertEqual(Judge(ordinary_run().record()).broken, {})
        self.assertEqual(selftest.run(ordinary_run().record()), 0)

    def test_a_record_without_an_end_fails(self):
        self.assertEqual(list(Judge([]).broken), ["0: the record is complete"])

    def test_a_failed_join_of_the_local_api_may_be_saved(self):
        self.assert_narrow(failed_join, {20, 149}, {"code": 200}, {"asked_at": 15}, {"joins_again": True}, {"has_other_user": True}, {"heads": ["$create"]},
                           {"by_operator": False}, {"client_asks_too": True}, {"maybe_saved": None}, {"maybe_saved": ["$other"]})
        self.assert_narrow(partial(failed_join, code="silent"), {20, 149}, {"by_operator": False}, {"code": "down"}, {"joins_again": True})

    def test_a_change_may_lose_to_an_earlier_one_with_a_later_timestamp(self):
        self.assert_narrow(write_after_a_step, {9, 19}, {"step": 3}, {"stepped": "$first"})
        self.assert_narrow(membership_after_a_step, {149, 150}, {"step": 3}, {"first": "invite"}, {"then": "ban"}, {"mended_at": 12})
        self.assert_narrow(membership_after_a_step, {150}, {"by": "a@S2"})

    def test_a_dummy_event_may_come_during_the_last_reads(self):
        self.assert_narrow(late_event, {20, 113}, {"kind": MESSAGE}, {"made_at": 99}, {"read_at": 110})
        self.assert_narrow(late_event, {20}, {"heads": ["$create", "$unknown"]})

    def test_what_has_no_copies_may_go_with_its_disk(self):
        self.assert_narrow(lost_entry, {51}, {"server": "R1"}, {"copied": 20}, {"shown_elsewhere": True})
        self.assert_narrow(lost_invite, {51}, {"inviter": "R1"}, {"copied": 20}, {"is_revoked": True})
        self.assert_narrow(lost_content, {47}, {"home": "R1"}, {"kept": "words"}, {"shown_elsewhere": True})

    def test_so_may_what_only_lost_disks_had(self):
        self.assert_narrow(heads_after_a_wipe, {2}, {"server": "R1", "sender": "R1"}, {"sender": "S2"}, {"what": "old"}, {"shown_at": 15})
        self.assert_narrow(redaction_of_a_lost_message, {45}, {"is_held": True}, {"lost": "S2"})
        self.assert_narrow(content_lost_twice, {47}, {"second": "V1"}, {"lost_at": 8})
        self.assert_narrow(content_of_a_restored_reader, {47}, {"home_lost_at": 60})
        self.assert_narrow(entry_lost_twice, {51}, {"second": "V1"})
        self.assert_narrow(uncopied_join, {51, 150}, {"code": 503}, {"error": "busy"}, {"lost": "S1"}, {"shown_elsewhere": True})
        self.assert_narrow(lost_answer, {51}, {"server": "R1"}, {"copied": 5}, {"copied": 25}, {"wiped": "V1"}, {"heads": ["$leave"]})
        self.assert_narrow(join_by_a_lost_invite, {6, 148}, {"server": "R1"}, {"copied": 15}, {"syncs_again": True}, {"error": "no such room"})

    def test_a_replica_may_lose_what_it_alone_had_and_nobody_acknowledged(self):
        self.assert_narrow(member_s_lost_entry, {51}, {"code": 503}, {"lost": "S1"}, {"is_member": None}, {"shown_elsewhere": True},
                           {"kind": "send"}, {"text": "other words"})
        self.assertIn("51: /sync builds the true state", Judge(member_s_lost_entry(is_acknowledged=True).record()).broken)
        self.assert_narrow(heads_of_a_cut_off_replica, {2}, {"cut": (12, 25)}, {"cut": (5, 18)}, {"others": ["S1"]}, {"copied": 12}, {"lost": "R2"},
                           {"shown_at": 15}, {"acknowledged_at": 15})

    def test_an_acknowledged_join_may_not_go_with_another_server_s_disk(self):
        self.assertEqual(list(Judge(join_of_a_lost_room().record()).broken), ["149: an acknowledged join or leave is made"])

    def test_a_join_may_find_no_contact_after_a_decline(self):
        self.assert_narrow(join_after_a_decline, {6}, {"code": 503}, {"declined_at": 35}, {"invited_at": 25}, {"error": "no such room"})

    def test_a_restored_server_may_lack_what_only_a_passer_by_has(self):
        self.assert_narrow(visit_after_the_backup, {47, 51}, {"server": "R1"}, {"left_at": None}, {"holders": ["S1", "S2"]}, {"lost_at": 8}, {"copied": 10.5},
                           {"left_at": 31}, {"visitor": "R1", "holders": ["R1"]}, {"shown_at": None})
        self.assert_narrow(partial(visit_after_the_backup, shown_at=None, cut="S2"), {47, 51}, {"cut": "V1"})

    def test_a_member_may_give_a_redaction_late_if_it_says_limited(self):
        self.assert_narrow(late_redaction, {45}, {"server": "S1"}, {"kind": MESSAGE}, {"limited": False})
        self.assert_narrow(late_target, {45}, {"server": "S1"}, {"limited": False}, {"value": "words"}, {"redacts": "$other"})

    def test_a_member_s_refusal_may_name_its_event(self):
        self.assert_narrow(refused_message, {93}, {"named": None}, {"named": "$other"}, {"member": None})

    def test_so_may_that_of_a_visitor_which_joins_as_a_member(self):
        for server in "V2", "V3":
            tell = partial(visitor_s_refused_message, server=server)
            self.assert_narrow(tell, {93}, {"named": None}, {"named": "$other"}, {"server": "V1"}, {"server": "M1"})
            self.assert_narrow(tell, {6, 93}, {"code": 400}, {"code": 404})

    def test_a_heal_may_fill_the_newest_page(self):
        self.assert_narrow(page_after_a_heal, {47}, {"is_beside": False}, {"whole": True}, {"seen_at": 6})

    def test_a_blank_copy_elsewhere_excuses_no_message_that_is_out_of_order(self):
        self.assertEqual(list(Judge(late_content().record()).broken), ["45: /sync gives events in order"])

    def test_a_wiped_server_denies_nothing_until_its_loss_is_accepted(self):
        for tell, promises in (partial(refused_retry, lost_at=28), {15, 99}), (partial(refused_join, lost_at=28), {148}), (partial(unknown_room, lost_at=28), {6}), \
                (partial(denial_after_a_wipe, asked_at=22), {99}), (partial(denial_after_a_wipe, code=500), {6}), (denial_after_a_wipe, set()):
            self.assertEqual({int(name.split(":")[0]) for name in Judge(tell().record()).broken}, promises)

    def test_a_second_wipe_ends_the_excuse_of_the_first(self):
        story = unknown_room(lost_at=10)
        story.lose_disk("S1", 28)
        self.assertEqual([name[:2] for name in Judge(story.record()).broken], ["6:"])

    def test_a_timestamp_gives_the_true_time_although_the_clock_was_set_back(self):
        with tempfile.TemporaryDirectory() as folder:
            machine = Machine(Path(folder) / "machine", build(Path(folder)))
            began, readings = time.time(), []
            machine.set_skew(100)
            for step in machine.correct_clock, partial(machine.step_clock, 0, 60, -3), machine.correct_clock:
                step()
                before = time.time() - began
                readings.append((before, int(subprocess.check_output(["date", "+%s%3N"], env=os.environ | machine.environment)), time.time() - began))
            for (before, timestamp, after), error in zip(readings, (100, 97, 100)):
                self.assertTrue(before - 0.003 <= machine.true_time(timestamp, began) <= after)
                self.assertAlmostEqual(timestamp / 1000 - began - machine.true_time(timestamp, began), error, delta=0.003)
            self.assertFalse(machine.step_clock(30, 10, 3))

    def test_a_wiped_server_may_refuse_until_it_has_joined_again(self):
        self.assert_narrow(refused_retry, {15}, {"server": "R1"}, {"what": "old"}, {"lost_at": 5}, {"joined_at": 25})
        self.assert_narrow(refused_join, {148}, {"refuser": "V1"}, {"wiped": "V1"}, {"lost_at": 5}, {"lost_at": 35})
        self.assert_narrow(unknown_room, {6}, {"contact": "S2"}, {"contact": "R1", "wiped": "R1"}, {"lost_at": 35})
        self.assert_narrow(room_after_the_backup, {6}, {"contact": "S2"}, {"contact": "R1", "restored": "R1"}, {"copied": 5}, {"lost_at": 28})


if __name__ == "__main__":
    unittest.main(buffer=True)
