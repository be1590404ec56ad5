# What a second attacker found, by hand

**The problem.** The lab's [hostile server](hostile-server.md) had stopped finding anything: 300 fresh seeds passed. Somebody who wrote none of the server then
attacked running release builds of `82032f4` with scripts, and found a dozen holes within half an hour. The lab's attacker had no move for any of it. It
never redacts what it relays, never names a resident in an invite, and plays in rooms that are too small for the rules of large rooms.

**The decision.** Each finding has a fix and a scripted test, which [SECURITY.md](../docs/contributors/checks.md#the-attacks-and-their-tests) lists. The lab's attacker has not learnt these moves.

## Waiting for a heal stopped the room

On overloaded machines a backlog took over 30 s, and every resident [merged a different half of it](merges-beside-the-room.md). So `04a21d35` refused events and
templates from the 29th second on, for up to two minutes, while a backlog with more than 20 restrictions was arriving. We believed that only moderators could bring that about.
But a backlog is "arriving" as soon as a server claims to be ahead, and a raid makes an honest moderator ban 25 users. A member without any power stopped two of three residents.

| Option | |
|---|---|
| Refuse only while events really arrive | An attacker trickles them, and a hostile moderator supplies the bans as well |
| Refuse only while our own room is the bottleneck | An honest leader and a flood within its budget look the same |
| Merge half of the backlog at 29 s, as before | That is the collapse |
| **Refuse nothing, and stay on our side while restrictions keep coming** | Chosen. They are obeyed meanwhile |

The first two were reasoned about, and not built. The price is that an event can lack a ban for more than 30 s, when more than 20 restrictions are concurrent with it.
The refusals also shed load, and what that was worth in a storm has not been measured by itself. The wait ends 15 s after the last restriction, so a mere claim prolongs nothing.
Under the same attack no event was then refused and no join took over 1.1 s, but a member was stale for 25 s.
It used to count restrictions that are not in force, with which a demoted moderator could have switched it off for good.
Since it broke the promise of 30 s, [this wait was later taken out](bugs/a-claimed-backlog-keeps-bans-unmerged.md), and the first option [was built after all](bugs/merging-at-the-deadline-made-a-slow-heal-collapse.md). It [was attacked as foreseen](bugs/a-moderator-s-backlog-stops-messages.md), and the last option is back, for backlogs that really arrive.

## A redacted ACL

Whoever relays an event can redact it, and its ID and signatures hold. An ACL without content denies everybody, so a resident that got that copy first cut itself off, and could
not fetch the whole one from what were now strangers. The attacker won the race against gossip at its second try.

Refusing such copies, as we do for power levels, would leave a Synapse's room unresolvable once one of its ACLs has really been redacted. So the copy is stored, the earlier ACL stays in force,
and each sync asks for the whole one first. A server that the new ACL denies can read for that long. While writing this we saw that a whole copy was never charged when it replaced a redacted
one, which gave a sender about a hundred times its rate of bytes.

## The others

| Finding | Cause | Now |
|---|---|---|
| One invite, even a rejected one, cut off a resident that has no user | "Has had a user" meant that any event names one | It takes an accepted join or ban |
| After 2,500 invented parents, an honest gap stayed open for over 90 s | Ancestors were drawn from all that are missing | A server is asked first for what its own events and deliveries lack |
| After 20,000 redacted events of its own, honest ones that a relay had redacted stayed blank | The same, for whole copies | Origins take turns |
| A stranger filled all 64 MiB for parked events in 16 s, for good | Parking acknowledges, and a stranger's first event always lacks its key | A stranger's key is sought while its request waits. Servers in the room have their reserve for parked events too |
| Four idle readers of `/state` shut out all others | The four places had no shares | A name or an address gets two. Two addresses can still take all |
| 30 MB of key documents took 410 MiB | A key takes about 900 bytes of memory, and 70 of JSON | Further keys count. Heavy documents stay out of the last quarter, or 35 of them would fill it between two evictions |
| A banned user's third-party invite let its server back in | Matrix does not ask whether that sender is still joined | The door does, for strangers |
| A replayed join showed who the residents are now | The event's signature stood for the request's | It does so only for 3 s |
| `/event_auth` gave a hidden message | A rejected event may cite one | It lists state events alone |

## Left as it is

- **Without witnesses, a join can leave a third event.** [Two liars need three](two-join-events.md), and two honest contacts that each vanish after their template look the same.
  A strict limit would let one hostile server with two names keep a newcomer out for good.
- **In a room without notaries, a vanished server's key may be out of everybody's reach.** A server with notaries of its own now borrows it once they have answered without it,
  since two of five fault runs had split there. A server with no replica and no witness still needs its operator.
