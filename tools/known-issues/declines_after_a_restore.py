"""Declines of an invite that had been accepted before a disk was put back."""
from lib.clients import Person, accept_loss, homeserver
from lib.federation import patiently, start_all
from lib.operating import Operated
from lib.scenarios import CONTROL, require, run, set_up, within


def owed_decline_ends_a_join_that_a_restore_has_forgotten():
    """Bob accepts an invite, and his server is put back to when it stood. He declines it while Ada's server is down.
    If that gets 200, he must be out of the room once her server is back. In the control he had not accepted."""
    home, server = homeserver("A"), Operated("B", clients=True)
    with set_up():
        start_all([home, server])
        ada, bob = Person(home, "ada"), Person(server, "bob")
        ada.do(room := ada.create(preset="private_chat"), "invite", bob)
        require(within(30, lambda: room in bob.sync()["invite"]), "no invite comes")
        backup = server.backup()
        CONTROL or bob.join(room, home)
        home.kill()
        server.restore(backup), accept_loss(server), patiently(20, bob.try_to_log_in)
        reply = patiently(20, lambda: bob.ask_in(room, "POST", "leave", {}))
        require(reply.status != 401, "he is logged out")
        home.start()
    require(reply.status != 200 or within(45, lambda: home.membership(room, bob.id) == "leave"), "the leave got 200, and he stays in the room")


run([owed_decline_ends_a_join_that_a_restore_has_forgotten], seconds=240)
