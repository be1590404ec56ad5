//! The rules of the choice, on a model of a room.
