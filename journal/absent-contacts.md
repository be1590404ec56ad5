# A join whose contacts are all out of reach

## The problem

On seed 5121 the standard storm's joins took 20.9 s at p99, against 1.1 and 1.2 on the next two seeds. A second run of that seed, with logs, showed why.
Some newcomers' contacts were all paused, dead or overruled. They had a witness's template and a quorum, but never turned to the residents that it names, and waited out the join's 30 seconds.

## What was tried

`73cef452` asked those residents after 550 ms, once the witnesses had signed the parents. Against scripted servers such a join then took under 0.7 s.

It failed `no_referral_stands_in_for_a_contact_that_has_never_answered`, and passed only with that test's witness silenced. The sender is the one party to a join
that the witnesses do not choose. With the change, witnesses that lie together also chose the sender, whenever an honest contact was slow.

## The decision

The change was taken back. The promises do not cover a quorum of lying witnesses, but an honest contact stops one today, and we did not give that up for speed.
Such a join waits until a contact returns. A link with more servers makes that rarer.
