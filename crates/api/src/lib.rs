//! A client for a roomstate server's local API, and the types of the server's status.
//!
//! `docs/developers/local-api.md` describes the API. The types of the other requests and responses are beside
//! their handlers, in `roomstate-server`.

mod client;
pub mod overview;

pub use client::{Api, Refusal, Response};

#[cfg(doctest)]
#[doc = include_str!("../README.md")]
struct Readme;
