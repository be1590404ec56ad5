//! Certificates on hostile rooms: honest ones pass, and nothing else does.

mod bytes;
mod disputes;
mod events;
mod fixture;
mod honest;
mod script;
mod states;
mod witnesses;
