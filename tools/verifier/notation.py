"""How numbers, texts, lists and hashes are written: "Notation" in docs/protocol/msc.md."""

import base64
import hashlib

ZERO = bytes(32)
WITNESSES, CHUNK, STATEMENT, MARKS_QUESTION, MARKS = 2, 4, 5, 10, 11  # the kinds of messages


class Refused(Exception):
    """Something is wrong with what another server gave."""


def require(condition, fault):
    if not condition:
        raise Refused(fault)


def H(*parts):
    return hashlib.sha256(b"".join(parts)).digest()


def unpadded(data):
    return base64.b64encode(data).decode().rstrip("=")


def from_base64(text):
    return base64.urlsafe_b64decode(text + "==")


def id_text(event_id):
    return "$" + base64.urlsafe_b64encode(event_id).decode().rstrip("=")


def id_bytes(text):
    return from_base64(text[1:])


def require_order(items, what):
    items = list(items)
    require(all(a < b for a, b in zip(items, items[1:])), f"{what} are not in order")


def prefix(kind):
    return b"RSC\x01\x01" + bytes([kind])


class Reader:
    """Reads one message. Without a `kind`, the message has no prefix."""

    def __init__(self, data, kind=None, limit=None):
        require(limit is None or len(data) <= limit, "the message is too long")
        self.data, self.at = data, 0
        self.table, self.known = [ZERO], {ZERO}
        require(kind is None or self.take(6) == prefix(kind), f"this is not a message of kind {kind}")

    def take(self, count):
        require(self.at + count <= len(self.data), "the message ends early")
        self.at += count
        return self.data[self.at - count : self.at]

    def rest(self):
        return self.take(len(self.data) - self.at)

    def byte(self):
        return self.take(1)[0]

    def flag(self):
        value = self.byte()
        require(value <= 1, "a flag is neither 0 nor 1")
        return value == 1

    def uint(self):
        value = 0
        for shift in range(0, 64, 7):
            group = self.byte()
            value |= (group & 0x7F) << shift
            if group < 0x80:
                require(value < 2**64 and (group or not shift), "a number is not in its shortest form")
                return value
        raise Refused("a number is too long")

    def bytes(self):
        return self.take(self.uint())

    def str(self, length=None):
        try:
            return self.take(self.uint() if length is None else length).decode()
        except UnicodeDecodeError:
            raise Refused("a text is not UTF-8") from None

    def list(self, item, most=None):
        """Every item takes a byte at least, so the message's length bounds a list that has no limit."""
        count = self.uint()
        require(most is None or count <= most, f"a list has {count} items, and may have {most}")
        return [item() for _ in range(count)]

    def maybe(self, item):
        return item() if self.flag() else None

    def hash(self):
        back = self.uint()
        require(back <= len(self.table), "a hash is beyond the table")
        value = self.table[-back] if back else self.take(32)
        require(back or value not in self.known, "a hash is spelt out twice")
        return self.implied(value)

    def implied(self, value):
        if value not in self.known:
            self.known.add(value)
            self.table.append(value)
        return value

    def end(self):
        require(self.at == len(self.data), "bytes follow the end")


class Writer:
    """The reverse of `Reader`. Seals and the digests of statements are hashes of what it writes."""

    def __init__(self, kind=None, has_table=True):
        self.data = b"" if kind is None else prefix(kind)
        self.places = {ZERO: 0} if has_table else None

    def put(self, data):
        self.data += data

    def byte(self, value):
        self.put(bytes([value]))

    def uint(self, value):
        while value >= 0x80:
            self.byte(value & 0x7F | 0x80)
            value >>= 7
        self.byte(value)

    def bytes(self, data):
        self.uint(len(data))
        self.put(data)

    def str(self, text):
        self.bytes(text.encode())

    def list(self, items, write):
        self.uint(len(items))
        for item in items:
            write(item)

    def maybe(self, item, write):
        self.list([] if item is None else [item], write)

    def hash(self, value):
        if self.places is None:
            self.put(value)
        elif value in self.places:
            self.uint(len(self.places) - self.places[value])
        else:
            self.put(b"\x00" + value)
            self.implied(value)

    def implied(self, value):
        self.places.setdefault(value, len(self.places))
