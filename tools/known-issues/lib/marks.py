"""The questions and answers of checked moves, as `crates/certificate/src/marks/wire.rs` encodes them, and witnesses that lie in them."""
import base64
import hashlib
import io
import json
from dataclasses import dataclass, field

from lib.federation import in_room
from lib.members import Front
from lib.scenarios import CONTROL, FOLDER, require, set_up
from nacl.signing import SigningKey

QUESTION, ANSWER = b"RSC\x01\x01\x0a", b"RSC\x01\x01\x0b"
PURPOSE = b"roomstate\0\x05\x01"
LEVELS = ["unknown", "none", "safe", "whole"]
JUDGEMENTS = ["rejected", "hidden", "wait", "shown", "redacts_own", "redacts_any"]
FAR, IN = 4, 8
ANY_STATE = b"\xff" * 32  # in a question that is only about descent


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


def asks_for(endpoint, body):
    """What a member wants with a request: a gap's "page", a "judgement" outside its feed, "descent", or else just that endpoint."""
    if endpoint == "marked" and json.loads(body):
        return "page" if "page" in json.loads(body)["subject"] else "judgement"
    if endpoint == "marks":
        return "descent" if set(Question.read(body).events.values()) <= {ANY_STATE} else "judgement"
    return endpoint


def rejudge(question, answer, is_meant, judgement):
    """Changes the judgement of each event for which `is_meant(event, mark)` holds."""
    for (event, state), mark in zip(question.events.items(), answer.marks, strict=True):
        if mark and state != ANY_STATE and is_meant(event, mark):
            mark.judgement = judgement


def put_off_redactions(question, answer):
    rejudge(question, answer, lambda _, mark: mark.judgement.startswith("redacts"), "wait")


class Liars:
    """The residents as one member hears them. `lie(signer, question, answer)` may change any answer, whether that comes directly
    or through a feeder. It is then signed with that resident's key. `meddle` is a `Front`'s, and goes first."""

    def __init__(self, room, member, lie, meddle=lambda *_: None):
        self.lie, self.told, self.signers = lie, 0, {it.name: it for it in room.residents}
        for resident in room.residents:
            front = Front(room.links, member, resident)
            front.meddle, front.change_message = lambda *request: meddle(*request) or self._answer(*request), self._message

    @set_up()
    def require_lies(self):
        require(CONTROL or self.told, "no answer was changed")

    def _answer(self, endpoint, body, forward):
        if endpoint in ("marks", "marked"):
            status, data = forward()
            return status, data if status != 200 else self._update(data) if endpoint == "marked" else self._changed(Question.read(body), data)

    def _message(self, message):
        return b"\0" + self._update(message[1:]) if message.startswith(b"\0") else message

    def _update(self, data):
        source = Input(data)
        answers, question, own = source.list(source.sized), source.sized(), source.sized()
        *answers, own = (sized(self._changed(Question.read(question), it)) for it in (*answers, own))
        return varint(len(answers)) + b"".join(answers) + sized(question) + own + source.read()

    def _changed(self, question, data):
        answer = Answer.read(data)
        self.lie(signer := self.signers[answer.signer], question, answer)
        if answer == Answer.read(data):
            return data
        self.told += 1
        answer.sign(question, signer)
        return bytes(answer)
