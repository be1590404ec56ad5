//! What a room does beside resolving: assumed answers, and questions about events that never come.

mod assumed;
mod moves;
mod reconstruction;
mod showing;
mod subjects;
mod templates;
