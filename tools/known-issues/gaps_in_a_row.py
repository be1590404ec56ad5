"""Messages between two gaps that a server has yet to cross."""
from lib.clients import Person, bodies, homeserver
from lib.gaps import Home, await_state, start_together
from lib.scenarios import CONTROL, must_hold, require, run, set_up, within
from lib.tellers import Teller


@must_hold
def sync_skips_no_message_between_two_gaps_without_saying_so():
    """While A is down, two small servers join and vanish with their keys, and somebody talks in between. A follows Synapse. Its client's
    next sync must have that message, or say `limited`. In the control the first small server stays."""
    with set_up():
        home, server = Home(), homeserver("A")
        server.flags += [f"--set=assume.from={home.name}", "--set=assume.patience_s=2"]
        start_together(home, server)
        (ada := Person(server, "ada")).join(room := home.create(), home)
        await_state(server, room, home.tell(room))
        ada.sync(), server.kill()
        for stays, text in (CONTROL, "between"), (False, "after"):
            require((small := Teller()).try_join(home, room)[1].status == 200, "a small server cannot join")
            small.shown = small.key if stays else None
            home.tell(room, text)
        await_state(server.start(), room, last := home.tell(room), 90)
        ada.await_event(room, last)
    timeline = within(10, lambda: ada.sync()["join"].get(room))["timeline"]
    require(timeline.get("limited") or "between" in bodies(timeline["events"]), f"the sync has only {bodies(timeline['events'])}, and is not limited")


run([sync_skips_no_message_between_two_gaps_without_saying_so])
