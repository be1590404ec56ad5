# A stuck room kept out the one server that had its missing events

The promise check failed promise 20 at `4be2f044`, on seed 8820417. A server without replicas had been emptied. Clients went on posting
a room's events to all servers, and that one parked 97 of them, since it no longer had the room. The residents had 2,138 posted events
that waited for those, so they were stuck, and offered no template. Without a template the emptied server could not get the room back,
and without the room it handed out nothing.

## Options

None of the losers was built.

- **A stuck resident offers a template to a user who is joined already.** The new join would be on old parents, which is the state reset that the rule is there to prevent.
- **The newcomer pushes what it has parked to its contacts.** It has no state, so it cannot tell whether a contact may read the room. A mistyped name would get all of it.
- **The refusal names the missing events.** That tells event IDs to anybody who asks for a template.
- **Residents fetch them by ID, as they do any missing ancestor.** Chosen. The asker must know each ID, and must be a contact that the operator has named
  in a request to join that room. A client's `via` does not count. Nor does `auto_join`, which at first did: there an alias or a tombstone lets another server choose both the room and the contact. The resident asks its known residents that no longer sync, in a loop of its own, so that dead ones delay nothing else.

The first version handed out whole events. A tester then read the words of a message whose redaction was parked beside it. The copies are now redacted,
which is enough to resolve them, and the words follow once this server has the room.

## Newcomers

A server that was never a known resident was still not asked. Now one is that would have got a template, had no posted event waited. It learns only the IDs that posted events lack, and nothing else is taken from it.
The scenario is `stuck-room-asks-the-newcomer-that-has-its-missing-event`. It costs up to eight requests every eight seconds while the room is stuck.
