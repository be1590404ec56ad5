# A mirror stopped for good at the first event that it might not read

**How it showed.** A server joined through a mirror, and a Matrix server joined through that one. All later events stayed unresolved on the mirror, which said `caught_up: true`.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** A server offered a mirror only its own users' events, and refused it their ancestors.

**Fix.** A contact that the operator chose may read a public room that has never hidden its history, as anybody may who joins. Otherwise a mirror that a server of the room refuses says `caught_up: false`, and signs no fresh time.

**Test.** `converging::a_mirror_follows_the_server_that_joined_through_it_or_says_that_it_cannot`.

**Cost.** Any server of the room can put a mirror in doubt by refusing it, [unless another shares with it](one-refusal-put-a-mirror-in-doubt.md). A witness should therefore have a user in the room.
