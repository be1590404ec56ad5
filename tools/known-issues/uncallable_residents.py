"""Residents that can call other servers, and that those cannot call at roomstate's own endpoints."""
import time

from lib.clients import Person, homeserver
from lib.federation import HONEST, Server, escape, ports, require_alike, tls_files
from lib.gaps import await_state, has_state, unreachable
from lib.scenarios import (
    CONTROL,
    FOLDER,
    must_hold,
    require,
    run,
    set_up,
    spawn,
    within,
)

PROXY = """daemon off; master_process off; pid {folder}/pid; events {{}}
http {{ access_log off; client_body_temp_path {folder}/body; proxy_temp_path {folder}/proxy;
  server {{ listen {name} ssl http2; ssl_certificate {certificate}; ssl_certificate_key {key}; root {folder}/nothing;
    location {paths} {{ proxy_pass https://{inner}; proxy_http_version 1.1; proxy_buffering off;
      proxy_set_header Host $http_host; proxy_set_header X-Forwarded-For $remote_addr; }} }} }}"""


@set_up()
def behind_a_matrix_proxy():
    """A running server whose proxy forwards only /_matrix, as a homeserver's does. In the control it forwards every path."""
    server, inner, folder = homeserver("A"), f"{HONEST}:{next(ports)}", FOLDER / "nginx"
    server.flags[server.flags.index("--listen") + 1] = inner
    server.flags += ["--set=federation.quic=false", f"--set=limits.proxies={HONEST}"]
    folder.mkdir()
    _, certificate, key = tls_files()
    paths = "/" if CONTROL else "/_matrix"
    (folder / "conf").write_text(PROXY.format(folder=folder, name=server.name, inner=inner, paths=paths, certificate=certificate, key=key))
    spawn(["nginx", "-c", folder / "conf", "-e", folder / "log"])
    require(within(10, (folder / "pid").exists), "nginx does not start")
    return server.start()


def has_warned(server):
    return any("WARN" in it and "/_roomstate" in it for it in server.log.read_text().splitlines())


@must_hold
def messages_from_behind_a_matrix_proxy_arrive():
    """That server's user joins another roomstate server's room, and talks."""
    with set_up():
        server, other = behind_a_matrix_proxy(), homeserver("B").start()
        ada, bob = Person(server, "ada"), Person(other, "bob")
        ada.join(room := bob.create(), other)
        said = [ada.say(room)]
        time.sleep(5)
        said.append(ada.say(room))
    require(within(60, lambda: all(bob.sees(room, it) for it in said)), "two messages got 200, and have not arrived after 60 s")


@must_hold
def backlog_from_behind_a_matrix_proxy_arrives_and_warns():
    """While the room's other server is down, that user sends 150 messages and leaves. Its server is then restarted."""
    with set_up():
        server, other = behind_a_matrix_proxy(), homeserver("B").start()
        server.settle_in(room := other.create(), [other])
        other.kill()
        said = [server.say(room) for _ in range(150)] + [server.set_membership(room, server.user, "leave")]
        server.kill(), server.start(), other.start()
    require(within(60, lambda: has_state(other, room, said[-1])), "the backlog has not arrived after 60 s")
    require(has_warned(server) != CONTROL, f"its server has warned: {has_warned(server)}")


@must_hold
def ban_from_behind_a_matrix_proxy_arrives(is_down=False):
    """That user speaks, bans the other server's only user, and speaks again. The other server must get all up to the ban, and no more."""
    with set_up():
        server, other = behind_a_matrix_proxy(), homeserver("B").start()
        ada, bob = Person(server, "ada"), Person(other, "bob")
        ada.join(room := bob.create(room_version="11"), other)
        ada.await_event(room, bob.put(room, "m.room.power_levels", {"users": {ada.id: 100}}))
        is_down and other.kill()
        said = [ada.say(room) for _ in range(150 if is_down else 1)]
        ada.do(room, "ban", bob), ada.say(room, "after the ban")
        if is_down:
            server.kill(), server.start(), other.start()
    is_out = lambda: room not in bob.ask("GET", "joined_rooms").json.get("joined_rooms", [room])
    require(within(90, is_out), "the banned user still lists the room after 90 s")
    require(has_state(other, room, said[-1]), "the message before the ban is lacking")
    time.sleep(5)
    require(not any(b"after the ban" in it.read_bytes() for it in other.data.rglob("*") if it.is_file()), "a later message has leaked")


@must_hold
def ban_from_behind_a_matrix_proxy_arrives_after_restarts():
    """The same while the other server is down, after 150 messages. The banning server is then restarted."""
    ban_from_behind_a_matrix_proxy_arrives(is_down=True)


@must_hold
def events_from_behind_a_new_firewall_arrive():
    """A has a message of C's, which then vanishes, and speaks itself. When B is back, nobody can connect to A. In the control they can."""
    with set_up():
        server, other, third = (Server(it).start() for it in "ABC")
        room = other.create()
        server.settle_in(room, [other]), third.settle_in(room, [other])
        require_alike([server, other, third], room, third.say(room))
        other.kill()
        await_state(server, room, third.say(room))
        third.kill()
        last = server.say(room)
        CONTROL or unreachable(server)
        other.start()
    await_state(other, room, last, 60)


@must_hold
def join_through_a_matrix_proxy_works_or_says_why():
    """That server is the contact."""
    with set_up():
        server, other = behind_a_matrix_proxy(), homeserver("B").start()
        room, bob = Person(server, "ada").create(), Person(other, "bob")
    reply = bob.ask("POST", f"join/{escape(room)}", {}, server_name=server.name)
    require(reply.status == 200 or b"/_roomstate" in reply.body, f"the join gets {reply}")


run([messages_from_behind_a_matrix_proxy_arrive, backlog_from_behind_a_matrix_proxy_arrives_and_warns,
     ban_from_behind_a_matrix_proxy_arrives, ban_from_behind_a_matrix_proxy_arrives_after_restarts,
     events_from_behind_a_new_firewall_arrive, join_through_a_matrix_proxy_works_or_says_why], seconds=180)
