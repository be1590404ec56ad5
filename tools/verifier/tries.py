"""The state trie and the closure trie: "Tries" and "Chunks and entry proofs" in docs/protocol/msc.md."""

from typing import NamedTuple

from events import CREATE, JOIN_RULES, POWER_LEVELS, read_event
from notation import CHUNK, ZERO, H, Reader, Refused, require, require_order

SETTINGS = {CREATE: "000", JOIN_RULES: "001", POWER_LEVELS: "01"}


def bits(path):
    return f"{int.from_bytes(path, 'big'):0256b}"


def starting_with(start, path):
    return int(start + bits(path)[len(start) :], 2).to_bytes(32, "big")


def state_path(key):
    event_type, state_key = key[0].encode(), key[1].encode()
    digest = H(len(event_type).to_bytes(4, "big"), event_type, state_key)
    return starting_with("1" if key[0] == "m.room.member" else "0", digest)


def closure_path(event_id, key):
    return starting_with(SETTINGS.get(key, "1"), event_id)


class Branch(NamedTuple):
    left: bytes
    right: bytes

    @property
    def hash(self):
        return H(b"\x01", self.left, self.right)


class StateLeaf(NamedTuple):
    path: bytes
    id: bytes

    @property
    def hash(self):
        return H(b"\x00", self.path, self.id)


class ClosureLeaf(NamedTuple):
    path: bytes
    id: bytes
    seal: bytes
    count: int

    @property
    def hash(self):
        return H(b"\x00", self.path, self.id, self.seal, self.count.to_bytes(4, "big"))


def read_node(r):
    match r.byte():
        case 0:
            node = Branch(r.hash(), r.hash())
        case 1:
            node = StateLeaf(r.hash(), r.hash())
        case 2:
            first, event_id = r.take(1), r.hash()
            node = ClosureLeaf(first + event_id[1:], event_id, r.hash(), r.uint())
            require(node.count < 2**32, "a count is too large")
        case _:
            raise Refused("there is no such kind of node")
    r.implied(node.hash)
    return node


def look_up(root, path, open_node):
    """The leaf that has this path, or None."""
    node_hash, way = root, bits(path)
    for depth in range(257):
        if node_hash == ZERO:
            return None
        node = open_node(node_hash)
        if not isinstance(node, Branch):
            return node if node.path == path else None
        require(depth < 256, "a trie is too deep")
        node_hash = node.right if way[depth] == "1" else node.left


def subtree_hash(leaves, depth=0, nodes=None):
    """The leaves must have different paths. The subtree's nodes are added to `nodes`, by their hashes."""
    if not leaves:
        return ZERO
    node = leaves[0]
    if len(leaves) > 1:
        sides = ([leaf for leaf in leaves if bits(leaf.path)[depth] == side] for side in "01")
        node = Branch(*(subtree_hash(side, depth + 1, nodes) for side in sides))
    if nodes is not None:
        nodes[node.hash] = node
    return node.hash


def verify_chunk(data, room, state_hash, start):
    """The events of all entries whose paths begin with the bits `start`."""
    r = Reader(data, CHUNK, 4 << 20)
    siblings, events = r.list(r.hash, len(start)), []
    if r.flag():
        leaves = [StateLeaf(r.hash(), r.hash())]
        require(not bits(leaves[0].path).startswith(start), "the other leaf is in the range")
    else:
        events = r.list(lambda: read_event(r, room), 8192)
        require(all(event.key for event in events), "an entry is not a state event")
        leaves = [StateLeaf(state_path(event.key), event.id) for event in events]
        require(all(bits(leaf.path).startswith(start) for leaf in leaves), "an entry is outside the range")
        require_order((leaf.path for leaf in leaves), "the entries")
    r.end()

    way = start[: len(siblings)]
    require(all(bits(leaf.path).startswith(way) for leaf in leaves), "a leaf is off the range's way")
    require(way == start or len(leaves) <= 1, "the siblings end above the range")
    node_hash = subtree_hash(leaves, len(way))
    for side, sibling in zip(reversed(way), reversed(siblings)):
        node_hash = (Branch(sibling, node_hash) if side == "1" else Branch(node_hash, sibling)).hash
    require(node_hash == state_hash, "the proof does not lead to the state hash")
    return events


def verify_entry(data, room, state_hash, key):
    """The event that the state has for this type and state key, or None."""
    return next(iter(verify_chunk(data, room, state_hash, bits(state_path(key)))), None)
