# A leave that another server had spoilt was acknowledged, and never counted

**How it showed.** A user left `via` a server whose template named another room version. The answer was 200, and the user stayed joined.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** The template's version was believed, and our own room's refusal of the event was passed over.

**Fix.** A template must have the version of the room that we hold or are a member of. If our own room refuses the event, so does the
answer.

**Test.** `odd_inputs::a_leave_on_a_template_of_another_version_is_not_acknowledged`.

**Cost.** None.
