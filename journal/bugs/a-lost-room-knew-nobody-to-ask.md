# A resident without replicas never refilled a lost room if its neighbours restarted

**How it showed.** A resident lost a room's file. It stayed unready for good with part of the history, and a second join answered `resident` at once.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** The join's contacts were stored only in the file that was lost. A second join returned the old status, and ignored its `via`.

**Fix.** `server.db` keeps each room's chosen contacts and up to 16 residents that have answered. After a loss the room asks those and the witnesses. A new join adds its `via`, and says `resident` only once the room has caught up.

**Test.** `catching_up::a_resident_finds_its_contact_again_after_losing_the_room_s_file`.

**Cost.** A new table.
