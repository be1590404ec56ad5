# Verifying a join from the proposal's text

**Problem.** [The proposal](../docs/protocol/msc.md) claims to be precise enough to implement from. Its author cannot test that, knowing what the code does.
The Python verifier stopped at certificates without steps, so no second implementation had ever checked a join.

**Decision.** Somebody who had read none of the Rust extended `tools/verifier` to a whole welcome, from the proposal and the Matrix specification. Each gap was mended in the text.
The text was enough for every honest vector. It fell short on what to refuse, and one of those gaps was a bug in roomstate too.

## How it was tested

The earlier verifier's reader of events was kept. It had been [written from the same description of the format](attacking-the-certificates.md#a-verifier-from-the-document-alone).
The new code accepted the three recorded joins on its first run, with the seals that roomstate gives. It later accepted two more without a change for them: a restricted join,
and one with an `ancestor_path`. It refuses a transcript with anything unread, so the table of what the rules read is exact for these five.

`python tools/verifier/test_vectors.py` runs all of the following but the last point. It took 26 s at a load of 30.

- **Changed bytes.** One bit is changed in each of 10,563 bytes of the five certificates, which are then signed again with the contact's key. All are refused.
  So are changes to two welcomes, except in the list of residents and the create event's signatures, and changes to replies, except in `behind` and `clock`.
- **Forgeries of the real joins**: another state, an anchor that only the contact signs, each item of the transcript left out, changed records, and so on. Each test names the fault that it expects.
- **Small rooms.** The vectors publish only the contact's key, so they cannot show a banned user's join under an honest anchor. `forge.py` therefore makes rooms whose witnesses' keys are known,
  in room versions 6 to 12, with each join rule and each earlier membership.
- **roomstate as a black box.** `ROOMSTATE=target/debug/roomstate python tools/verifier/test_small_rooms.py` also gives the small rooms' certificates to `roomstate verify`.
  Both verifiers accept the same 126, with the same seals, and refuse the same 233. So the text also suffices to *write* a certificate.

The honest vectors showed only one gap, the times of the contact's statement. The others came from asking what a lying contact could do, and from giving odd events to both verifiers.

## Where the text was wrong

The author of the proposal answered the first four, and the next section's first four, from the code.

1. **The welcome's create event was checked by its ID alone.** Before room version 11, an ID covers the content only through the content hash. The text let a contact change
   `org.roomstate.notaries`, and roomstate itself accepted a redacted copy, which names no notaries. Both now demand that the content hash matches.
2. **Signatures in the anchor were said to count**, without the limit of 30 seconds that holds for those from the template. A contact supplies both, so it could have evaded the limit.
   roomstate's newcomer does not let them help, and the text now says so.
3. **The keys for the step's signatures.** By the section on notaries, a server's own sources are never enough for an event, but a welcome has no key documents. The newcomer does use its own sources,
   whatever `valid_until_ts` says.
4. **Frames could have a redacted copy of any hidden event**, while the section on events said that some need to be whole everywhere. The latter holds.
5. **"Members" in the closure trie's count** meant the trie's events. The proposal defines a member as a kind of server.

## Where the text was silent

1. Which of a witness's signatures counts, and by which of the two times one from the template is aged. A fetched one comes first, and the time is `restrictions_until`.
2. Whether a bad signature hides a later good one of the same server. In an anchor or an update, roomstate tries only the first. The text now allows that.
3. That a join cannot be verified by a welcome if it cites an event outside its parents' past.
4. That nothing checks the create event's signatures in a welcome.
5. Where the newcomer gets the room version, which a join event does not have. The template has it.
6. That the contact's own statement has 0 for both times.
7. That an `ancestor_path` may be needless, or repeat itself. roomstate accepts both, so "no byte of a certificate is free" claimed too much.
8. That an anchor has at most 256 signatures, in any order, and that the starts of keys must not all be zeros.
9. How the rules for a join differ from the specification. The text only linked to a guide. It now lists the five differences: `m.federate`, missing join rules,
   levels that are not integers, the form of the authorising user, and user IDs of over 255 bytes.
10. An event's limits. Names have at most 255 characters. A version 12 event that cites the create event is not an event at all, where the specification rejects it.
    The 65,536 bytes include a signature that a packed copy does not carry: bisection gave 65,409 bytes for the server `contact` and 65,411 for `other`, which is 120 bytes and the name.

The Python verifier had guessed wrongly in these: it let `"m.federate": 1` federate, demanded an `@` of the authorising user, and took events that were too large, had too long a name,
or cited version 12's create event.

A later reading of those corrections against the Rust code found two of them too narrow. From room version 11 a name has at most 255 *bytes*, and an event's size also
counts the signature of the server that authorises a restricted join. The text and the Python verifier now say both.

## What this has not tested

- **State resolution.** A newcomer needs none. The vectors' forks conflict, and the witnesses' signatures stand for the result.
- **What a resident computes.** The closure trie's counts, and a record's depth and skip, are hashed but never worked out.
- **Most of the feed.** Updates and the chain of seals in their frames are checked. Which events are shown, a frame's transcript, unmerged events, pages, and the rules for moving between heads are not.
- **Room notaries**, `join_proof`, fraud proofs, chunks of more than one entry, and everything about HTTP.
- **Freshness against roomstate.** The ages are tested only against the text, since `roomstate verify` takes no replies.
