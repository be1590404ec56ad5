# Leads and feeders: who asks about which move

**Problem.** The old publisher signed heads, and any member could take any of them. A [checked move](checked-moves.md) starts from a base, so a member that misses one round is on no base of the next.
The publisher also chose witnesses for its own members, and a round that many feeders share cannot do that.

**Decision.** `protocol::feed::lead` proposes moves, and `protocol::feed::feeder` follows each member along them. They share only rounds, answers and wishes, so the tree of relays fits between them.
The numbers below come from the bench in `feeder/bench.rs`, which runs the real lead and feeder against modelled witnesses, unless they say otherwise.

## Getting a member onto the chain

| Option | Outcome |
|---|---|
| A newcomer wishes for its heads, and waits for a round | It waits up to 200 ms more than it did, or a second among many leads. The publisher let it join a running round. |
| The feeder asks by itself, unless the member is on the newest heads | This was the first draft. A newcomer that came just after a round had begun was on none of its bases, and waited for the next. |
| **The feeder asks by itself, unless a running round has that base** | The first update takes one answer's time. A thousand members on the same heads share one question. |

**The feeder wishes only for heads that a round has had, or whose whole move has fitted in its own question,** and for ten seconds. A base that a member names may be 131,072 events back, and would cost the lead and every witness a long search in each round.
Such a base gets a question of the feeder's own, which that member pays for. A member with too few answering witnesses gets no wish at all, and a base that nobody vouches for starts one round, not five a second.

**How the feeder learns of a refusal.** It counts the answers as the member will, and takes a move as made only if they vouch for it. For any other refusal the member subscribes anew, as it did before.
An acknowledgement for each update would have cost five requests a second from every member.

## Which witnesses

The publisher asked as few as would satisfy its members, and replaced a silent one after 450 ms. A lead asks the 32 most wanted, and the feeder takes the first `threshold` answers that agree with its own.
A silent witness now delays nobody, and the rules for near, untried and dissenting witnesses are gone. **The price is paid in small rooms:** a member with three witnesses and a threshold of two causes half as many questions again.

A slow witness still gets one round a second. With answers after 1.5 s, a member is still on its old heads when the next such round begins, so that round also starts from the heads of the last one.
A feeder puts its own questions to a slow witness one at a time, since members change feeders when witnesses are overloaded. Merely holding them while an answer was late
failed: they went out together afterwards, and 200 arrivals in 20 s cost a witness 276 questions.

## What is listed

The first base's urgent events go first, so that no wish can keep the previous heads from being safe. Then come the moves that fit, the other urgent events, the newest 128 of the long moves, and the loose events.

**Copies go with every listing of an event that is new for the base.** Remembering which loose events a feed has brought would save bytes. But a member stores only some of those, and one that comes without its copy
counts as a restriction and withholds all others. So the lead lists little again instead: loose messages for a wish, and loose joins only with a restriction or a gap. A burst leaves hundreds of joins loose, and every newcomer wishes.

**The power levels are proven by ID.** With their event, a room that names 3,700 users would send 60 KB five times a second.

**A removed member's pages** first left out all loose events, since one may follow the removal. But witnesses want the member's own overtaken messages, so no page was whole, and it never showed its ban.
Now only events that follow the removal are left out. If a second restriction beside the removal overtakes one of those, the page still cannot be whole, and the member gives its gap up after ten minutes.

## Sharing the work after a heal

A room keeps its last four long moves for a minute, so the pages of one move need one search between them. A feeder keeps 256 pages with each witness's answer.
On real servers, the first member's pages of 1,500 events cost at least eight questions, and those of three further members none.
A witness does not keep judgements, so equal pages from different feeders are judged again. That took 22 µs for each event, in the tests' build on an overloaded machine.

**One asker's long jobs get a quarter of the room's time.** In a room with 70 large power levels, eight questions of a banned server held a Matrix join for 5.7 s, since marks go ahead of its transfers. It now takes 0.3 s, and seven
of the questions get 429. The judge also reads earlier power levels only for messages that the present ones limit, so an honest round in such a room does not read them.

## When witnesses are overloaded

One storm on a starved machine delivered nothing until its traffic had ended, and three of four questions were given up. Sends and joins were held up too, so its cause is not proven.
But no member could move once answers took more than 3 s, for these reasons.

- **A question was dropped after 3 s,** with the witness's work, and with the connection. A witness that has lately failed now gets 10 s, and its late answer is used. For the pace it still counts as failed after 3 s, so it gets a question every 3 to 4 s.
- **Failed witnesses rested by their own clocks,** and so answered different rounds. A lead now asks them together.
- **A member was wished for only in some rounds,** and a slow witness gets only some. One that needs such a witness is now wished for in all.
- **A stale member subscribes anew every ten seconds,** and lost the rounds that it was waiting for. It now takes them up again, and a feeder keeps those that go to slow witnesses for 10 s.
- **Feeders' own questions kept a witness saturated.** In one of two storms with 64 residents on a quiet machine they asked 366 a second, six times what was answered, and delivery took 14 s. One question at a time is no cure, since 64 askers
  then still keep the witness's queue full. After a slow answer a feeder now spares that witness for four times as long, and it begins no question unless `threshold` of the member's witnesses are free.

With these, members in the bench go on moving with answers that take 8 s. The changes were not measured one by one, or in a storm. A question does not shrink when witnesses are slow,
and a witness that lacks the heads for more than 3 s answers nothing, as before.
