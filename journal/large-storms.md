# The storm on 96 machines, after the dense merge

**The question for a cluster.** On 96 machines the verified join's p99 was 4 to 17 s, and attackers' ancient merges were the cause. Those are cheap now,
but only storms of 16 residents and 160 newcomers have run since, and small runs have hidden a collapse four times. With 96 residents, 3,000 newcomers and attackers:

1. Is any answer wrong, lost or disagreeing?
2. What sets the verified join's p99 over QUIC, with real packets and loss? We suspect the popular witnesses, which 96 feeders may each ask five times a second,
   then the notaries, and then the second join events.

One machine cannot say: 96 residents of the full room need 70 GB of memory and 120 GB of disk, and its simulated network has no QUIC.
96 machines of two cores are what the earlier runs had, so the figures can be compared.

A fourth run asks whether newcomers on default settings still lose true joins in the heal, now that a lack must last to count as an objection.
