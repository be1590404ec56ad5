# A server that had left a room went on telling strangers that it was public

**How it showed.** The room was closed after the leave, and `hierarchy` still gave its name and `join_rule: public`.

**Found by.** A model that tested overload and guards.

**Cause.** It asked whether the room served, and not whether the server was still in it.

**Fix.** A room that has gone on without this server has no summary here.

**Test.** The scenario `server-that-has-left-gives-no-old-summary` in `tools/known-issues`.

**Cost.** None.
