"""The tokens that a member of the earlier program has given, after an upgrade that changes how it is fed."""
from urllib.parse import quote

from lib.clients import Person, become_member
from lib.federation import in_room
from lib.joins import Reader
from lib.members import Room
from lib.operating import Upgraded
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within


class Earlier(Upgraded):
    earlier = "ROOMSTATE_E11930F4_BIN"


def restart(*servers):
    for server in servers:
        server.kill()
        server.is_upgraded = not CONTROL
    for server in servers:
        server.start()


def scroll(member, room, token):
    events = []
    while token:
        page = member.ok("a page", in_room(room, f"messages?limit=7&from={quote(token)}"), patience=30).json
        events, token = events + [it["event_id"] for it in page["events"]], page.get("next")
    return events


def require_tokens_to_outlast(is_member_first):
    room = Room(resident=Earlier)
    with set_up():
        member = Earlier("M", [room.admin], room.witnesses, clients=True)
        room.links.attach(member)
        old = [room.admin.say(room.id) for _ in range(20)]
        become_member(member.start(), room.id, room.others[0])
        (ada := Person(member, "ada")).join(room.id)
        old += [room.admin.say(room.id) for _ in range(20)]
        ada.await_event(room.id, old[-1])
        timeline = ada.sync()["join"][room.id]["timeline"]
        page = ada.ok_in(room.id, "GET", "messages", dir="b", limit=30)
        local_page = member.ok("a page", in_room(room.id, "messages?limit=5")).json
        reader = Reader(member, room.id)
        room.await_shown(member, unread := room.admin.say(room.id))
        restart(*[member] if is_member_first else room.residents)
        between = room.admin.say(room.id, patience=30)
        restart(*room.residents if is_member_first else [member])
        new = [unread, between, room.admin.say(room.id, patience=30)]

    require(within(60, lambda: set(new) <= set(reader.read())), "a reader of the timeline lacks a message")
    require(not reader.was_limited and sorted(it for it in reader.read() if it in old + new) == sorted(new), "a reader gets `limited`, or a message twice")
    ada.timelines.clear()
    news = ada.sync()["join"][room.id]["timeline"]
    synced = [it["event_id"] for it in news["events"] if it["event_id"] in old + new]
    require(not news.get("limited") and sorted(synced) == sorted(new), f"the next sync has {len(synced)} of 3 messages, and limited is {news.get('limited')}")
    ids = lambda events: [it["event_id"] for it in events]
    for name, found in {"prev_batch": ids(timeline["events"] + ada.scroll(room.id, timeline["prev_batch"], limit=7)),
                        "a client's page": ids(page["chunk"] + ada.scroll(room.id, page["end"], limit=7)),
                        "a local page": ids(local_page["events"]) + scroll(member, room.id, local_page["next"])}.items():
        require(all(found.count(it) == 1 for it in old), f"scrolling on from {name} loses or repeats a message")
    ada.await_event(room.id, ada.say(room.id))


@must_hold
def member_s_tokens_outlast_an_upgrade_that_begins_with_it():
    """A member of e11930f4 is upgraded, and then its residents. Syncs and pages go on from its old tokens, and neither lose nor
    repeat a message. In the control the servers only restart."""
    require_tokens_to_outlast(is_member_first=True)


@must_hold
def member_s_tokens_outlast_an_upgrade_that_ends_with_it():
    """The same, but the residents are upgraded first."""
    require_tokens_to_outlast(is_member_first=False)


run([member_s_tokens_outlast_an_upgrade_that_begins_with_it, member_s_tokens_outlast_an_upgrade_that_ends_with_it], seconds=180)
