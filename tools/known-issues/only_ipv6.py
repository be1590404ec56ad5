"""Servers on a host without a route for IPv4. Every address here exists only in the scenario's own network namespace."""
import ctypes
import subprocess

from lib.federation import Server, start_all
from lib.scenarios import CONTROL, FOLDER, execute, must_hold, require, run, set_up


def at(server, host, address):
    """Gives a server another name, and an address on the namespace's loopback device."""
    require(execute("ip", "address", "replace", address, "dev", "lo", "nodad").returncode == 0, "no address of its own")
    server.name = f"{host}:{server.port}"
    server.user = f"@{server.label.lower()}:{server.name}"
    server.flags[server.flags.index("--name") + 1], server.flags[server.flags.index("--listen") + 1] = server.name, f"[::]:{server.port}"
    server.set_federation(accept_self_signed="true")
    return server


def use_hosts(text):
    """A hosts file that only this scenario sees."""
    new_mount_namespace = 0x20000
    require(not ctypes.CDLL(None).unshare(new_mount_namespace), "no mounts of its own")
    (FOLDER / "hosts").write_text(text)
    for words in ["--make-rprivate", "/"], ["--bind", FOLDER / "hosts", "/etc/hosts"]:
        require(execute("mount", *words).returncode == 0, "no hosts file of its own")


@must_hold
def join_over_quic_takes_the_address_that_has_a_route():
    """Each name has an IPv4 address without a route, and an IPv6 address. TCP is dropped, so only QUIC can verify the join.
    In the control the names have only the second."""
    with set_up():
        require(execute("ip", "route", "add", "unreachable", "192.0.2.1").returncode == 0, "no route of its own")
        use_hosts("192.0.2.1 both.test\n" * (not CONTROL) + "fd00::1 both.test\n")
        contact, witness = (at(Server(label), "both.test", "fd00::1") for label in "AW")
        start_all([contact, witness, newcomer := at(Server("N", witnesses=[witness]), "both.test", "fd00::1")])
        witness.settle_in(room := contact.create(), [contact])
        rules = "table ip6 cut {\nchain in {\ntype filter hook input priority 0;\ntcp flags syn drop\n}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    require((join := newcomer.join(room, [contact], hangs_up=True)).reached("verified"), f"the join gets {join}")


@must_hold
def server_behind_nat64_joins_a_room():
    """Two servers that allow no private addresses know each other by addresses under NAT64's prefix. In the control they allow them."""
    with set_up():
        addresses = {"A": "64:ff9b::102:304", "N": "64:ff9b::102:305"}
        contact, newcomer = servers = [at(Server(label), f"[{it}]", it) for label, it in addresses.items()]
        for server in servers * (not CONTROL):
            server.flags.remove("--set=federation.allow_private_addresses=true")
        start_all(servers)
        room = contact.create()
    require((join := newcomer.join(room, [contact], "resident")).reached("resident"), f"the join gets {join}")


run([join_over_quic_takes_the_address_that_has_a_route, server_behind_nat64_joins_a_room], seconds=90)
