"""An emptied server that knows of its loss does not tell a newcomer that there is no such room."""
from lib.federation import Server, start_all
from lib.scenarios import CONTROL, must_hold, require, run, set_up


@must_hold
def join_through_an_emptied_server_is_not_refused_for_good():
    """B loses its folder, and answers its own API with 503 for the room. A join through B must get 502 or 503. In the control B is down."""
    with set_up():
        group = a, b, newcomer = [Server(it) for it in "ABC"]
        start_all(group)
        room = a.create()
        b.settle_in(room, [a])
        a.kill()
        b.wipe()
        if not CONTROL:
            require(b.start().state(room).status == 503, "B knows of no loss")
    join = newcomer.join(room, [b], patience=50)
    require(join.status in (502, 503), f"the join gets {join}")


run([join_through_an_emptied_server_is_not_refused_for_good], seconds=90)
