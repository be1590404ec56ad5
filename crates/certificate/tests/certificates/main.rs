//! Certificates on hostile rooms: honest ones pass, and nothing else does.

mod attestations;
mod bytes;
mod citers;
mod costly;
mod disputes;
mod encodings;
mod events;
mod framing;
mod honest;
mod invites;
mod join_proofs;
mod rooms;
mod segments;
mod states;
mod subgraph;
mod witnesses;
