# After many knocks, witnesses disagreed about a kicked user's messages, and a member's gap stayed open

**How it showed.** A user's two messages reached three honest witnesses on different sides of its kick. It then knocked and withdrew 20 times. A member that had been down kept `has_gap: true`, and never got what
others had said in that page. After 64 such memberships or power levels, a resident also showed a backdated message.

**Found by.** A tester of the fix for [messages from before a ban](messages-from-before-a-ban-were-hidden.md).

**Cause.** The search for the entry that first took a user's right had a limit. A resident stopped there. A witness went on with [the entry that had arrived last before the message](knocks-hid-a-kick-from-a-member.md),
which differs between witnesses, and a member needs equal answers.

**Fix.** Memberships are followed to the start of their line, in memory and once for all of a user's messages. Of power levels, the current ones and 32 before them are tried for each message as before. For the rest
stand the newest that do not descend from the message, which one pass finds for all messages. So no answer depends on the order of arrival, and no length of a line gets a backdated message shown.
A witness also tells a redaction by its type, since it may hold only a redacted copy.

**Test.** In `evading`: `no_number_of_later_memberships_shows_a_backdated_message` and `no_number_of_later_power_levels_shows_a_backdated_message`.

**Cost.** A resident's page takes a step in memory for each membership since a removed speaker's last join. Behind more than 32 power levels, a question takes one more pass through the events since its oldest message.
A message that was sent beside a mute is shown once the mute is lifted, also after a second mute. It is hidden again when more than 32 power levels have followed that second one.
