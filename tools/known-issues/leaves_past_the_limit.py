"""The leave by which a server gives up a client's join of a room that is too large."""
from lib.clients import Person, homeserver
from lib.federation import escape
from lib.gaps import start_together
from lib.members import Front, Links
from lib.scenarios import CONTROL, eventually, must_hold, require, run, set_up, within


def fail_the_first_leave(crashes):
    failed = []

    def meddle(endpoint, body, forward):
        if b'"leave"' in body and not failed:
            failed.append(body)
            if crashes and not CONTROL:
                server.kill()
            return None if CONTROL else (502, b"Bad Gateway")
        return forward() if endpoint in ("history", "log", "packed") else None
    with set_up():
        links = Links()
        host = homeserver("A", links=links, flags=["--set=client.sends_per_second=2000"])
        server = homeserver("B", [host], links=links, flags=["--set=client.fetched_events=100"])
        Front(links, server, host).meddle = meddle
        start_together(host, server)
        ada, bob = Person(host, "ada"), Person(server, "bob")
        room = ada.create()
        for _ in range(300):
            ada.say(room)
        bob.ask("POST", f"join/{escape(room)}", {}, server_name=host.name)
        require(within(30, lambda: failed), "his server does not try to leave")
        if crashes and not CONTROL:
            require(within(30, lambda: server.process.poll() is not None), "his server does not crash")
            server.start()

    def check():
        reply = bob.ask_in(room, "POST", "leave", {})
        require(ada.membership(room, bob) == "leave", f"the room keeps him joined, and his own leave gets {reply}")
    eventually(30, check)


@must_hold
def leave_past_the_fetch_limit_outlasts_a_failed_request():
    """Bob joins a room of over `fetched_events`, so his server leaves for him. A proxy answers that one request with 502, but not in the control."""
    fail_the_first_leave(crashes=False)


@must_hold
def leave_past_the_fetch_limit_outlasts_a_crash():
    """The same, and his server crashes during that request."""
    fail_the_first_leave(crashes=True)


run([leave_past_the_fetch_limit_outlasts_a_failed_request, leave_past_the_fetch_limit_outlasts_a_crash])
