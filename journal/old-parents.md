# Old parents

## The problem

An event on old parents makes Synapse merge, which can reset state. A [stuck](../docs/protocol/caught-up.md#when-a-resident-is-stuck)
resident offers none. But beside a Synapse it took 5 to 10 seconds to call itself stuck, and after a restart it offered parents before it had asked.
In both cases it took "not known yet" for "not stuck".

## Options

All but the last were only reasoned.

| Option | Why not |
|---|---|
| Be stuck as soon as an event of that server waits | Events often come out of order. Each time, feeds would break and witnesses would sign no fresh time |
| Refuse templates until that server is heard | A Synapse that is down would stop all joins after a restart |
| Refuse them only while the answer is on its way | A joining Synapse does not ask the same resident again, so each restart would fail some joins |
| **Have the template wait for the answer, for up to 5 seconds** | Chosen. Silence costs only time, and only a chosen server causes a refusal |

## What remains

**A stuck resident's own users still send on old parents.** Any member can make Synapse build on a gap, with one redacted invite or one foreign
parent. To refuse sends would let that member silence the server until its operator acts, and nobody there could ban it. To cite the unresolved
extremities would acknowledge an event whose verdict is unknown. A partitioned Synapse sends the same events. `assume.from` ends the gap.

**A gap is noticed only once its server has shown it.** An event that is not sent here, or that lacks its key, counts from the next question, up to 20 seconds later.

The first of these choices was [later reversed](bugs/a-stuck-resident-s-message-lifted-a-ban.md).
