# Live or stapled statements

**The problem.** A joining server needs three of its nine witnesses to sign what its join's parents resolve to. It can ask them
itself (*live*), or its contact can ask them and *staple* the answers to the welcome. A signature is
as good from one hand as from another, so both are sound. We had only ever built the first.

**The decision.** We built both, and kept live statements, which won on time and on work. The stapled variant is
`320aebf`, and the commit after it removes it.

The case for stapling was this. The newcomer has no connection open, and pays nine handshakes and nine key
fetches. A contact keeps its connections, and joins that come together share their parents, so one answer
could serve many. We expected slightly slower joins, and less work for the popular witnesses.

## The stapled variant

With `witnesses.stapled = true`:

- The newcomer names its witnesses and threshold with the join, and does not connect to them.
- The contact asks them while it saves the join. It shares each question for 2 s, by parents and witness.
- It staples the first three answers that agree with its own, or what it has after 500 ms. Each comes with the
  witness's notary-signed key document, so the newcomer need not fetch that either.
- The newcomer checks them against its own policy and notaries. It asks live if a welcome has too few, if a
  contact lacks the parents, or if the join is not verified 600 ms after it was sent.

## Figures

At `320aebf`, for seeds 1 to 4, with `false` and `true` in turn:

    roomstate-lab storm --seed 1 --residents 40 --newcomers 240 --room-scale 0.02 --until verified \
        --patience 15 --set witnesses.stapled=true --set log.level=info --logs --out results

All 280 servers ran on one machine of 32 cores that was busy with other work (load 19 to 65). The network is the
storm's proxies: TCP, and no QUIC. A run has 209 to 223 joins with an honest contact in reach. None of the eight
had a wrong, unfinished or lost answer.

| Seeds 1, 2, 3, 4 | Live | Stapled |
|---|---|---|
| Verified join, p50 | 424, 374, 333, 336 ms | 684, 545, 444, 499 ms |
| p90 | 709, 672, 681, 704 ms | 1,265, 1,177, 1,077, 1,221 ms |
| p99 | **794, 796, 780, 811 ms** | **1,910, 1,591, 1,486, 1,704 ms** |
| Worst | 885, 844, 1,244, 1,182 ms | 2,112, 1,838, 1,965, 1,808 ms |
| CPU of the busiest resident | 4.1, 4.0, 5.0, 4.1 s | 4.4, 4.2, 5.5, 4.7 s |
| CPU of all honest residents | 124, 126, 128, 129 s | 133, 143, 141, 140 s |
| CPU of all honest newcomers | 25, 27, 25, 25 s | 24, 23, 25, 24 s |
| Sockets of a newcomer, p50 | 25, 26, 25, 24 | 21, 22, 16, 21 |
| Joins that asked a witness themselves | all | 29%, 28%, 19%, 31% |
| Servers that end with a fraud proof | 67, 74, 56, 71 | 36, 39, 21, 36 |

Seed 1's stapled run was probably disturbed: its users' joins had a p99 of 894 ms, and at most 238 ms in the other seven.

The same 870 arrivals, paired, and split by whether the stapled side fell back (its log says "asking a witness directly"):

| p50, p90, p99 | Joins | Live | Stapled | Stapled was faster in |
|---|---|---|---|---|
| No fallback | 636 | 326, 560, 729 ms | 402, 871, 1,175 ms | 199 |
| Fallback | 234 | 541, 723, 875 ms | 1,092, 1,473, 1,949 ms | 3 |

So the fallback makes the tail, but stapling also loses where it works. It did not gain as connections warmed up: its
median was 1.4 times live's in the first 30 s, and 1.6 times in the last.

## Why

These are readings of the design. We did not measure them apart.

- **The handshakes were already hidden.** A live newcomer connects to its witnesses while it waits for a template,
  and asks them while its contact saves the join. Stapling puts the trip to the third witness *behind* the trip to the contact.
- **Witnesses also give templates.** Live takes the nearest of twelve servers, and stapled the nearest of three.
- **A fallback starts cold**, and late.
- **Our wrong guess was the saving.** The join goes to three contacts, and each asks nine witnesses: up to 27
  questions for 9. At 11 users' joins a second the parents soon change, and each newcomer has its own witnesses,
  so there is little to share.

## What stapling loses besides

- **Freshness.** A witness says how many of its newest events the parents lack. That number is not signed, and needs no
  signature on a direct connection. Stapled, the contact can set it to 0, or replay old statements, and so hold a
  newcomer at a true but stale point of the history. It would take a signed time, and a signature for each answer. The
  storm's liars do not try this, and both sides were 100% fresh from 30 s after the heal.
- **Liars go unheard.** A contact passes on only what agrees with it. Both liars were convicted in every run, but half
  as many servers came to hold a proof.
- **Contacts dial whatever a stranger names**, up to 16 servers for one join, and learn whom each newcomer trusts.

## What this does not show

The stapled variant's timers were not tuned, and it had no fault tests beyond the storm. A contact could begin asking when it
gives the template, which would hide a round trip, and a newcomer could still take templates from its witnesses, at the
price of the handshakes. No resident was short of CPU here. Stapling may pay where one witness is saturated by
handshakes and most newcomers share one list. With QUIC a cold connection is a round trip cheaper, which should favour live.

Certificates that are passed on to others do carry stapled statements: see [joining.md](../docs/protocol/joining.md).
