# A server showed a ban and did not obey it, because the ban failed in the replay of unmerged events

**How it showed.** An admin demoted a moderator. On a far branch that admin was banned, which defeats the demotion, and the moderator banned a user. The current
state showed that ban, and the user's server went on reading. It was the same if the admin had banned the moderator, and was demoted.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The replay takes merged events as given, while the resolution can undo them. Mending the replay for each such case would make it a second resolver.

**Fix.** When an unmerged restriction fails in the replay, the resolution of all forward extremities has the last word. It is worked out at once if they are at
most 64 and the merge is not large. Otherwise the restriction is obeyed as soon as a client has been given the current state.

**Test.** `reading::a_ban_that_only_the_whole_resolution_upholds_is_obeyed`.

**Cost.** One merge that is not large, whenever the unmerged restrictions change and one fails. Behind a large merge, such a ban is obeyed only once it has been shown
or merged, also after a restart.
