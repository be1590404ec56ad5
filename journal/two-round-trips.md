# Stage 1 in two round trips

**The problem.** On 48 machines the verified join had a p99 of 1.3 s against a target of 1 s. Its three round trips to a
contact take 690 ms on the longest line, so any second attempt was too late. The slow joins were nearly all second attempts.
Attempts went one after the other, because each contact's template made an event of its own.

No delay before the second attempt, the *hedge*, could fix that. Hedging earlier had already given half the newcomers two join events.

**The decision.** One join goes to all contacts at once, the nearest server gives the template, and templates cite
events that are a second old.

## What changed (`5f334f1`)

1. **One join goes to all contacts.** A template is only a place in the history, and any resident that has those parents can
   save the join and prove it. So there is nothing to hedge. A staller or a liar costs no time and no second event.
2. **Witnesses are asked for templates too.** The nearest of twelve servers has usually answered before the handshake with a far
   contact is done. The join then leaves with the end of that handshake.
3. **Templates are a second old.** The first two make four or more servers need the same parents at once, and
   the newest events are still on their way to some. All residents cut at the same moments, so joins in a burst share merges.
   We did not measure this one alone.

A bad template from a witness must not get an honest contact dropped, so a contact answers only for its own. We considered
letting witnesses be senders without any contact. That would save the joins whose contacts are all bad, but it would quietly
change what `via` means, and we left it.

## What the machines said

100 machines of one core, the full room, 1,500 newcomers that stop after stage 1, in bursts of 150. One run each.
Times are p50 / p90 of one burst, in ms. The command is the [storm's](../docs/results/storm.md), with
`--seed 1 --newcomers 1500 --duration 120 --until verified`. In the first column's run, some hosts were ready late.
The second column's build is that change before a rebase, with extra logging.

| Burst | `5f334f1` | `a138950` |
|---|---|---|
| Before the heal | 278 / 556 | 285 / 568 |
| At the heal | 535 / 1,280 | 547 / 1,276 |
| The arrivals 4 to 16 s after it (three windows) | 583–1,122 / 897–2,579 | 389–544 / 839–912 |

The first column's later windows are of 5 s, and its run was 150 s long, not 120. Three things were wrong in it.

- **Asking all nine witnesses for a template hurt.** The most popular are in three lists out of four, and had queues of 1.5 s.
  Now the question is withdrawn once there is a template, and put later only to a witness that seems to know something else.
  [Cheaper handshakes](one-core.md) landed at the same time.
- **I had removed the parents from before a backlog**, thinking that a template from a witness that lacks the parents
  would do. It did not: while servers pull, gossip within a side breaks, and a second is not old enough. Joins went
  through seven templates. They are back, as the only template and not as a second one.
- **Referrals were random**, so after the heal half were on the wrong side. They are now the nearest that a resident knows.

The burst at the heal did not improve, for a reason that is [told next](heal-on-100-machines.md#disputes).
The last change connects to referrals before they are needed. It is for newcomers with nobody near, such as in São Paulo, whose
only contact is also a needed witness: those took 1.04 to 1.09 s.

## What it costs

- Every contact that is alive saves the join and has it copied, so that work is tripled. Gossip spreads it once.
- A join lacks the last second of a large room, and up to 24 s of a heal.
- Three more handshakes for each join, mostly in vain.
- Joins at a heal still make about two events each.
