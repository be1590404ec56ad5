# A proxy's 404 ended the wait after a loss, and an emptied server's 404 made another caught up

**How it showed.** A restored server waited for a resident that was down. That resident's reverse proxy answered 404, and the server gave a present without an event that it had acknowledged.
In another room, one of two residents had lost its folder. The other took its 404 to mean that the room had no other server, and said `caught_up: true` while it lacked an event.

**Found by.** Testers of [the gate](../no-timer-ends-a-loss.md) and of [the rule for `caught_up`](../caught-up-on-evidence.md).

**Cause.** Both rules took "I do not hold the room" as evidence. The first went by the status alone, which anything on the path can send. The second did not ask whether the sender could know.

**Fix.** In `c93d7421`. From a server that is awaited, a refusal without one of Matrix's error codes counts as silence. A server with a loss that may have taken whole rooms adds `may_have_lost` to its 404, and that counts as silence for `caught_up`.
It still counts as a hand-over, since such a server has nothing more to give.

**Test.** In `cli/tests/serve/gate.rs`: `a_proxy_s_refusal_in_place_of_a_resident_ends_no_wait` and `a_resident_is_not_caught_up_by_the_word_of_an_emptied_server`.

**Cost.** A resident that has been replaced by a web server holds up a restore until `accept-loss`. A proxy that imitates `M_NOT_FOUND` is still believed.
