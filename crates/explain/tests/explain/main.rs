//! Explanations, held against the reference resolver and against state resets made by hand.

mod explanations;
mod repairs;
mod resets;
