# Lost disks, and keys that nobody can give

**The problem.** The [fault tests](faults.md) had left three holes open. A server that had lost its disk could become ready
without the only copy of an acknowledged event. One that had lost its signing key could not check its own past. And one that
joined and vanished left an event whose key nobody could supply.

**The decision.** A server leaves a counter with its replicas, by which it notices that its disk has gone back, and then waits for
all of them. A server without notaries may borrow a vanished server's key from a replica or from its witnesses.
`cli/tests/serve/rebuilding.rs` has each case on real processes.

## A rebuilt server did not wait for the only copy

Server A acknowledges an event whose copy is on B, and loses its disk while B is cut off. It catches up with C and says that
it is ready. Now it denies the event, and an operator who trusts `/ready` may take B's disk next.

| Option | Why not |
|---|---|
| Wait for every peer after every start | One dead peer keeps all others unready |
| Wait for every peer if the folder is empty | A first start is empty too, and an old backup is not |
| Count starts, and let peers keep the highest count | A server that crashes a few times on its old disk counts past it |
| **Disk generations**: a random number for each run and a counter in it, on the disk and with the peers | Chosen |

A disk that has never reached the generation which a peer holds has gone back. Only then, or after damage, does the server
wait for all its peers. The finding is a file, so it outlasts a crash. A first start meets no generation, and an intact disk
has reached them all, so both are as quick as before.

It has a price. In the fault tests, where some peer is nearly always down, a server stays unready for longer
after each lost disk: see the share of refusals in [the campaigns](faults.md#campaigns).

What remained then ([since changed](replicas-and-readiness.md), but for the first point):

- A backup is known to be old only if a peer in reach has heard from the server since. Generations go to the first eight
  peers twice a second while events come. At first they went to one peer every 5 s, and seed 57 of the simulation
  restored a backup of 1.8 s before that nobody in reach could tell from new. The window is smaller now, and not gone.
- An ordinary restart still ends on the word of one server that is caught up, and that one may lag. Seed 48 then found a
  server that took a newcomer's word 0.2 s after its own peers had each failed once. For the first 10 s, only a
  configured peer can now excuse another, and [most of them must answer](simulation.md#the-three-that-were-left-open).
- A peer that never returns is given up after `limits.rebuild_wait_s`. The metric `awaited_peers` goes on showing it.
- Only configured peers keep generations. A server without any cannot know on whom it left its copies.
- If a peer is itself behind and has only *rejected* events that we lack, we count as up to date with it. They come a round
  or two after it has caught up. Reading its whole log would close that, and was not done.

## Keys

A server that lost its signing key with its disk could not check its own past events, and stayed unready. And a
newcomer that joined and vanished left an event at which every later newcomer stopped, without saying why. Notaries
answer both, but a small federation has none.

The sender's word is out of the question. Making `peers` full notaries was the obvious fix, and too wide: until then a
bad peer cost only time, and as a notary it could sign as any admin or witness. So keys are *borrowed*, narrowly: only
without notaries, only from the server's own settings (one peer, or `threshold` witnesses that agree), only for a server
that does not answer and of which no key is known, and never for a witness ([later](bugs/a-witness-that-was-down-left-a-newcomer-deaf.md) also for one, but only for its events). A server takes back its own key only in the
day after it has made a new one, since it then publishes that key to everybody.

This does widen trust. One peer, or *t* witnesses, can make up a key for a server that is out of reach and was never
met, and stage 3 would not show it. A borrowed key is also handed on to whoever takes this server as a notary.
`federation.borrow_keys = false` restores the old rule.

A newcomer with no notary, peer or witness has nobody to believe, and still stalls. Its status, `/ready`, the metrics and
`roomstate join` now name the key. Lingering for a while before `roomstate join` exits would only have made the loss
less likely. It asks its notaries, witnesses and the residents that it knows to fetch its key instead, and waits for them.
