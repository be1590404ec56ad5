"""What a resident has computed about an event: "Records and seals" in docs/protocol/msc.md."""

from typing import NamedTuple

from notation import H, Writer, require


class Link(NamedTuple):
    id: bytes
    seal: bytes

    @staticmethod
    def read(r):
        return Link(r.hash(), r.hash())

    def write(self, w):
        w.hash(self.id)
        w.hash(self.seal)


class Roots(NamedTuple):
    state: bytes
    closure: bytes
    entries: int

    @staticmethod
    def read(r):
        return Roots(r.hash(), r.hash(), r.uint())

    def write(self, w):
        w.hash(self.state)
        w.hash(self.closure)
        w.uint(self.entries)


class Record(NamedTuple):
    id: bytes
    accepted: bool
    roots: Roots
    key: tuple | None  # the type and the state key
    height: int
    depth: int
    power_levels: Link | None
    skip: Link | None
    prev_events: list
    auth_events: list

    @staticmethod
    def read(r):
        def link():
            return Link.read(r)

        def name():
            text = r.str()
            require(len(text.encode()) <= 1020, "a type or a state key is too long")
            return text

        start = r.hash(), r.flag(), Roots.read(r), r.maybe(lambda: (name(), name())), r.uint(), r.uint()
        record = Record(*start, r.maybe(link), r.maybe(link), r.list(link, 20), r.list(link, 11))
        r.implied(record.link.seal)
        return record

    def write(self, w):
        def link(it):
            it.write(w)

        w.hash(self.id)
        w.byte(self.accepted)
        self.roots.write(w)
        w.maybe(self.key, lambda key: (w.str(key[0]), w.str(key[1])))
        w.uint(self.height)
        w.uint(self.depth)
        w.maybe(self.power_levels, link)
        w.maybe(self.skip, link)
        w.list(self.prev_events, link)
        w.list(self.auth_events, link)

    @property
    def link(self):
        """The event's ID, with the seal of this record."""
        w = Writer(has_table=False)
        self.write(w)
        return Link(self.id, H(b"\x02\x01", w.data))

    @property
    def links(self):
        return [*filter(None, [self.power_levels, self.skip]), *self.prev_events, *self.auth_events]
