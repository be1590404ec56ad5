//! What we say that we have of a room.
