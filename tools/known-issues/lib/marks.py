"""The questions and answers of checked moves, as `crates/certificate/src/marks/wire.rs` encodes them, and witnesses that lie in them."""
import base64
import hashlib
import io
from dataclasses import dataclass, field

from nacl.signing import SigningKey

from lib.federation import in_room
from lib.scenarios import FOLDER

QUESTION, ANSWER = b"RSC\x01\x01\x0a", b"RSC\x01\x01\x0b"
PURPOSE = b"roomstate\0\x05\x01"
LEVELS = ["unknown", "none", "safe", "whole"]
JUDGEMENTS = ["rejected", "hidden", "wait", "shown", "redacts_own", "redacts_any"]
FAR, IN = 4, 8


def varint(number):
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def sized(data):
    return varint(len(data)) + data


def id_bytes(event):
    return base64.urlsafe_b64decode(event[1:] + "=")


class Input(io.BytesIO):
    """A hash is written out once, and later as how far back in a table it is."""

    def __init__(self, data):
        super().__init__(data)
        self.table = [bytes(32)]

    def byte(self):
        return self.read(1)[0]

    def varint(self):
        return byte if (byte := self.byte()) < 0x80 else byte & 0x7F | self.varint() << 7

    def sized(self):
        return self.read(self.varint())

    def list(self, read):
        return [read() for _ in range(self.varint())]

    def hash(self):
        if not (back := self.varint()):
            self.table.append(self.read(32))
        return self.table[-(back or 1)]

    def id(self):
        return "$" + base64.urlsafe_b64encode(self.hash()).decode().rstrip("=")

    def ids(self):
        return self.list(self.id)


class Hashes:
    """Writes what `Input.hash` reads."""

    def __init__(self):
        self.places = {bytes(32): 0}

    def hash(self, value):
        if value in self.places:
            return varint(len(self.places) - self.places[value])
        self.places[value] = len(self.places)
        return b"\0" + value

    def ids(self, events):
        return varint(len(events)) + b"".join(self.hash(id_bytes(it)) for it in sorted(events))


@dataclass
class Question:
    create: str
    heads: list
    bases: list = field(default_factory=list)
    events: dict = field(default_factory=dict)  # each with the hash of the state before it
    span: tuple = (None, None)  # each end is a timestamp and an ID

    @classmethod
    def read(cls, data):
        source = Input(data.removeprefix(QUESTION))
        create, heads, bases = source.id(), source.ids(), source.list(source.ids)
        span = tuple((int.from_bytes(source.read(8), signed=True), source.id()) if source.byte() else None for _ in range(2))
        return cls(create, heads, bases, dict(source.list(lambda: (source.id(), source.hash()))), span)

    def __bytes__(self):
        out = Hashes()
        data = QUESTION + out.hash(id_bytes(self.create)) + out.ids(self.heads) + varint(len(self.bases)) + b"".join(map(out.ids, self.bases))
        for end in self.span:
            data += b"\1" + end[0].to_bytes(8, signed=True) + out.hash(id_bytes(end[1])) if end else b"\0"
        return data + varint(len(self.events)) + b"".join(out.hash(id_bytes(it)) + out.hash(state) for it, state in self.events.items())


@dataclass
class Mark:
    judgement: str
    is_in: bool
    new_for: int


@dataclass
class Answer:
    word: bytes
    levels: list  # indices into `LEVELS`, with flags
    marks: list  # None for an event that the witness lacks
    missing: list
    signer: str
    key_id: str
    signature: bytes

    @classmethod
    def read(cls, data):
        source = Input(data.removeprefix(ANSWER))
        mark = lambda: Mark(JUDGEMENTS[(byte & ~IN) - 1], bool(byte & IN), source.varint()) if (byte := source.byte()) else None
        return cls(source.sized(), source.list(source.byte), source.list(mark), source.ids(), source.sized().decode(), source.sized().decode(), source.read())

    def _said(self):
        mark = lambda it: bytes([1 + JUDGEMENTS.index(it.judgement) + IN * it.is_in]) + varint(it.new_for) if it else b"\0"
        return ANSWER + sized(self.word) + sized(bytes(self.levels)) + varint(len(self.marks)) + b"".join(map(mark, self.marks))

    def _signer(self):
        return sized(self.signer.encode()) + sized(self.key_id.encode())

    def sign(self, question, witness):
        """Signs it anew, with that server's key."""
        seed = base64.b64decode((FOLDER / f"{witness.label}.key").read_text().split()[2] + "==")
        digest = hashlib.sha256(hashlib.sha256(bytes(question)).digest() + self._said()).digest()
        self.signature = SigningKey(seed).sign(PURPOSE + self._signer() + digest).signature

    def __bytes__(self):
        return self._said() + Hashes().ids(self.missing) + self._signer() + self.signature


def question_about(server, room, heads, bases=(), events=()):
    """A question in a room of version 12, with the state hashes that this server has."""
    listed = {it: bytes.fromhex(server.state_hash(room, it)) for it in events}
    return Question("$" + room[1:], list(heads), list(bases), listed)


def ask(asker, witness, room, question):
    return asker.request(witness, "POST", in_room(room, "marks"), bytes(question))
