//! Certificates on hostile rooms: honest ones pass, and nothing else does.

mod fixture;
mod honest;
