"""What witnesses sign, and when that is enough: "Statements" in docs/protocol/msc.md, and their format."""

import math
from typing import NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from notation import STATEMENT, H, Reader, Writer, from_base64, id_text, require, require_order
from records import Link, Roots

FOR_STATEMENT, FOR_CERTIFICATE, FOR_MARKS = 0, 1, 5  # the purposes of signatures


def public_key(keys, server, key_id):
    """`keys` is what the verifier's own sources say, as {server: {key ID: base64}}."""
    text = keys.get(server, {}).get(key_id)
    return text and from_base64(text)


def ed25519_holds(key, message, signature):
    try:
        return bool(key and VerifyKey(key).verify(message, signature))
    except BadSignatureError:
        return False


class Signature(NamedTuple):
    server: str
    key_id: str
    value: bytes

    @staticmethod
    def read(r):
        return Signature(r.str(), r.str(), r.take(64))

    def key(self, keys):
        return public_key(keys, self.server, self.key_id)

    def covered(self, purpose, digest):
        w = Writer()
        w.put(b"roomstate\x00" + bytes([purpose, 1]))
        w.str(self.server)
        w.str(self.key_id)
        return w.data + digest

    def holds(self, keys, purpose, digest):
        return ed25519_holds(self.key(keys), self.covered(purpose, digest), self.value)


class Claim(NamedTuple):
    links: list
    roots: Roots | None  # None if the claim is about one event's seal

    @staticmethod
    def read(r):
        if not r.flag():
            return Claim([Link.read(r)], None)
        claim = Claim(r.list(lambda: Link.read(r), 16384), Roots.read(r))
        require(claim.links, "a claim has no heads")
        require_order(claim.events, "a claim's heads")
        return claim

    def write(self, w):
        w.byte(self.roots is not None)
        if self.roots is None:
            self.links[0].write(w)
        else:
            w.list(self.links, lambda link: link.write(w))
            self.roots.write(w)

    @property
    def events(self):
        return [id_text(link.id) for link in self.links]

    def resolves(self, heads):
        """Whether this is a claim on what exactly these heads resolve to."""
        return self.roots is not None and self.events == sorted(heads)


class Vouch(NamedTuple):
    """One server's signature on a claim, with the two times that it covers."""

    complete_until: int
    restrictions_until: int
    signature: Signature
    clock: int | None = None  # the signer's time, if this came in a reply to the verifier's own question

    @staticmethod
    def read(r):
        return Vouch(r.uint(), r.uint(), Signature.read(r))

    def digest(self, create, claim):
        w = Writer()
        w.hash(create)
        claim.write(w)
        w.uint(self.complete_until)
        w.uint(self.restrictions_until)
        return H(w.data)

    def holds(self, keys, create, claim):
        return self.signature.holds(keys, FOR_STATEMENT, self.digest(create, claim))

    def age(self, which, now):
        """The age in milliseconds by the time that `which` names."""
        signed = getattr(self, which)
        return max(0, (now if self.clock is None else self.clock) - signed) if signed else math.inf


class Statement(NamedTuple):
    create: bytes
    claim: Claim
    vouch: Vouch

    @staticmethod
    def parse(data):
        r = Reader(data, STATEMENT)
        statement = Statement(r.hash(), Claim.read(r), Vouch.read(r))
        r.end()
        return statement

    def require_from(self, server, keys):
        require(self.vouch.signature.server == server, "a statement is not by the server that was asked")
        require(self.vouch.holds(keys, self.create, self.claim), "a statement's signature is not good")


def read_seals_signature(r):
    return r.bytes(), Signature.read(r)


def verify_reply(data, witness, heads, keys):
    """The statement in a witness's reply to a question about these heads."""
    r = Reader(data, limit=16 << 10)
    _behind, clock, _seals_signature = r.uint(), r.uint(), r.maybe(lambda: read_seals_signature(r))
    statement = Statement.parse(r.rest())
    statement.require_from(witness, keys)
    require(statement.claim.resolves(heads), "a reply is about other events")
    return statement._replace(vouch=statement.vouch._replace(clock=clock))


def vouches_on(statements, create, claim):
    return [it.vouch for it in statements if (it.create, it.claim) == (create, claim)]


class Trust(NamedTuple):
    """The verifier's own configuration. Nothing in it comes from a response."""

    keys: dict
    witnesses: list
    threshold: int

    def uphold(self, create, claim, vouches, sender):
        """The signatures by which the policy upholds a claim. No name or key counts twice, and the sender's never."""
        names, keys, counted = {sender.server}, {sender.key(self.keys)}, []
        for vouch in vouches:
            name, key = vouch.signature.server, vouch.signature.key(self.keys)
            is_new = name not in names and key not in keys
            if name in self.witnesses and is_new and vouch.holds(self.keys, create, claim):
                names.add(name)
                keys.add(key)
                counted.append(vouch)
        require(len(counted) >= self.threshold, f"only {len(counted)} witnesses vouch")
        return counted

    def age(self, counted, which, now):
        """The age of a claim: that of the oldest of its freshest signatures, as many as the threshold."""
        return sorted(vouch.age(which, now) for vouch in counted)[self.threshold - 1]
