"""Backlogs for a Synapse, and how their arrival is confirmed."""
import time

from lib import module
from lib.federation import API, Server, require_alike
from lib.gaps import Home, start_together
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within

ROUNDS = 70


@must_hold
def synapse_gets_a_backlog_of_several_residents():
    """Five residents take turns to talk while a Synapse is down. When none of them owes it anything any more, its user must find all their
    messages by scrolling back. In the control one resident sends them all."""
    home, servers = Home(), [Server(it) for it in "ABCDE"]
    with set_up():
        start_together(home, *servers)
        room = servers[0].create()
        for server in servers[1:]:
            server.settle_in(room, servers[:1])
        home.join(room, servers[0])
        require_alike(servers, room, home.tell(room))
        first = [it.say(room) for it in servers]
        require(within(60, lambda: all(map(home.has, first))), "Synapse lacks the first messages")
        home.stop()
        said = []
        for server in servers[:1] * 5 * ROUNDS if CONTROL else servers * ROUNDS:
            said.append(server.say(room))
            require_alike(servers, room, said[-1]) if len(said) % 25 == 0 else time.sleep(0.01)
        home.start()
        home.tell(room)
        debts = lambda: [it for server in servers for it in server.ok("the status", f"{API}/status").json["rooms"][0]["detail"]["undelivered"]]
        require(within(200, lambda: not debts()), f"they still owe events, or have given some up: {debts()}")
        last = servers[0].say(room)
        require(within(60, lambda: home.has(last) and not home.rows("select 1 from federation_inbound_events_staging")), "Synapse is still busy")

    def scroll_back():
        found, start = set(), ""
        while True:
            page = home.in_room(home.token, room, "GET", f"messages?dir=b&limit=100{start}")
            found |= {it["event_id"] for it in page["chunk"]}
            if "end" not in page:
                return found
            start = f"&from={page['end']}"
    outliers = set(said) & {it for it, in home.rows("select event_id from events where outlier")}
    lacked = set(said) - scroll_back()  # This makes Synapse fetch them in the background, so a second pass has them.
    require(not lacked, f"scrolling back misses {len(lacked)} of {len(said)} messages, and Synapse had {len(outliers)} as outliers")


@must_hold
def backlog_is_confirmed_with_few_questions():
    """A resident sends 300 messages while a Synapse is down. In the control it sends 10."""
    with set_up():
        home, server = Home(), Server("A")
        stand_in = module.Home.__new__(module.Home)
        stand_in.settings, stand_in.folder, stand_in.port = home.settings, home.folder, home.port
        front = module.Front(stand_in)
        start_together(home, server)
        home.join(room := server.create(), server)
        require(within(60, lambda: not home.rows("select 1 from partial_state_rooms")), "Synapse does not finish its join")
        home.stop()
        said = [server.say(room) for _ in range(10 if CONTROL else 300)]
        front.asked.clear()
        home.start(), home.tell(room)
        debts = lambda: server.ok("the status", f"{API}/status").json["rooms"][0]["detail"]["undelivered"]
    require(within(200, lambda: all(map(home.has, said)) and not debts()), f"A still owes {debts()}")
    # How often the last event of a batch is asked for depends on Synapse's speed, so each question counts once.
    questions = {it for it in front.asked if any(part in it for part in ("/v1/event/", "/timestamp_to_event/", "/backfill/"))}
    require(len(questions) <= 100, f"{len(said)} messages take {len(questions)} questions")
    return f"{len(questions)} questions, in {len(front.asked)} requests of all kinds"


run([synapse_gets_a_backlog_of_several_residents, backlog_is_confirmed_with_few_questions], seconds=300)
