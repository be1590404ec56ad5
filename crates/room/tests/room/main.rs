//! What a room does beside resolving: assumed answers, and questions about events that never come.

mod assumed;
mod reconstruction;
mod templates;
