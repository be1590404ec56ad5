# A redacted topic lived on in an open invite

**How it showed.** The resident had obeyed the redaction, and the words were still in `/sync`, `GET /invites` and `server.db`.

**Found by.** A model that tested the client API.

**Cause.** The invite's description of the room was stored twice, and no redaction reached either copy.

**Fix.** Once our own view of the room has the invite, the stored description is dropped, and the room gives it.

**Test.** The scenario `redacted-topic-is-gone-from-an-open-invite`.

**Cost.** None known. A server outside the room never hears of the redaction.

**What the first fix got wrong.** A model that tested it found that an invite lost its room's name once the member had left. A member now stores the description that it last read, anew at least every five minutes.
