# An acknowledged, rejected event was dropped although it was cited, because a stranger had relayed it

**How it showed.** In a room with an assumption, a server without a user relayed a rejected event, and got it acknowledged. Its accepted child waited for it. Once its parent had come it gave 404.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** A citation counted only if the deliverer had ever had a user in the room, so that strangers could not store rejected events by citing them.

**Fix.** Every acknowledged event is kept while another cites it. The exception protected little. With assumptions a stranger could already deliver the child first. During a join it cannot deliver what would wake its own events, and has to guess what the history will bring.

**Test.** `keeping::what_an_outsider_was_told_is_saved_is_not_judged_by_its_deliverer_again`.

**Cost.** A stranger could have rejected events stored, until [its events were no longer acknowledged](a-stranger-stores-rejected-events-beside-assumptions.md).
