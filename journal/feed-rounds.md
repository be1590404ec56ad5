# A feed's round starts at once

**Problem.** Rounds came once a second, so a message waited half a second on average, although a resident had it after 17 ms. In storms, members whose
feeder was cut off took 8 to 13 s to find another, because they tried the residents on the far side one by one, for 1.5 s each.

**Options.** A fixed round of 100 ms was tried as a throwaway patch, with 20 members. At 20 messages a second it took the median from 538 to 74 ms,
and a member's processor time from 3.8 to 22 ms a second. We chose a budget instead: a round starts with the news, five a second on average, and a second's
worth can be saved up. A quiet room pays nothing for that.

- A witness that has missed the hedge gets one question a second, as before. Otherwise a lagging one would get five times the load.
  At first each slow witness rested a second by its own clock. They then signed different rounds, and a member that needed several got nothing
  for as long as they were slow. In one storm on a busy machine, 49 members went over 35 s without a message. Now one round a second is for all witnesses.
- Members paid 5 ms for each question, most of it for the connection. At five rounds, one busy room would have taken over a third of a lone member's budget.
  They now pay that once a second for each witness, across all rooms, and again for each question that fails.
- A member whose feed is silent probes the next eight residents together. Opening eight feeds would have made each start a round.

**Not measured.** Neither change has been timed by itself in a storm. In the model of 1,000 servers, the most popular witness had 64,763 questions before.
The run with the budget was stopped after 1.7 times the processor time of that one. Expect up to five times as many questions.

**A wrong guess.** The longest waits in a storm's logs looked like members that cling to a bad feeder. The one feeder that was traced got no signatures
for 25 s after the heal, since nearly all its questions timed out. Members that tried other feeders fared no better.
