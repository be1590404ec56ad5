# Following a room's own administrator, and returning by itself

**The problem.** On one real server, rooms with gaps held 97% of the events. A witness for them needed a name in `assume.from` for each room, and two witnesses
that named different Synapses could differ: in a room whose 30 small servers had vanished, the founder's Synapse had 39 entries, and a later one 8.
An assumption also stayed after its gap was filled, so one short outage cost a room its certificates until an operator acted.

## Who is followed

| Option | Result |
|---|---|
| Every administrator's Matrix server and then the contact, by default | A prototype failed a dozen scenarios. A contact forged a whole room, a banned administrator was followed, and two witnesses had two hashes |
| One administrator, by default | A plain member ended the verified joins of a room that roomstate had made, through a moderator's Synapse |
| **One administrator, by a setting, and never where a room names notaries** | Chosen. Two witnesses that joined through those two Synapses had one hash of 39 entries |

`protocol::sources::Candidates::choose` is the whole rule. The task that follows a source notes its result for the rest of the server, so a send reads no power levels for it.

- **A tie goes to the founder.** Before version 12 several users have level 100, and the first join has crossed at the founder's server already.
- **A roomstate administrator is followed too,** and follows a Matrix server itself. Else a resident that had joined through it stayed behind. An attestation then names that administrator, whose word it is.
- **The next administrator waits an hour.** The absent one may just have banned it. A server that denies holding the room, as a member does, is passed over at once.
- **An administrator is not believed about the memberships of users who are in the room.** It could forge the leave of somebody whom it may not kick. The prototype checked every entry
  of a server whose key happened to be known. That differs from witness to witness, and the room's own members do not.

## Returning

`Filling` walks from the assumed events down to resolved ones, and halts at the first that are missing or unchecked. So a purge that nobody can make good costs one request an hour,
and no old history is fetched below a lost key. The job that finds nothing lacking also withdraws. This holds for a named source too, since otherwise two servers with the same events answer differently.

A withdrawal holds the room up, and any member can open and close gaps. Once in ten minutes would leave a room assumed after a second short outage, so three may go at once.

## What remains

- A member that withholds its events for ever keeps the room assumed, and so does a purge that every resident has missed.
- A first source that lags hides a second one's gap.
- The hour is counted in memory, for one administrator after another.
- A first join in a silent room with lost keys took 62 s, and 33 s while somebody talked. With the founder's Synapse as a notary it took 2 s, and was resolved. So the status advises that first.
