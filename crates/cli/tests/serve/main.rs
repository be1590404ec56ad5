//! The server, from outside: real processes, spoken to over HTTP.
#![cfg(unix)]

mod abusing;
mod admitting;
mod assuming;
mod attacker;
mod attacks;
mod authoring;
mod banning;
mod blanking;
mod browsing;
mod catching_up;
mod damage;
mod deceiving;
mod deleting;
mod exhausting;
mod explaining;
mod extremities;
mod federating;
mod feeding;
mod harness;
mod inviting;
mod joining;
mod keeping;
mod maintaining;
mod matrix_servers;
mod member_safety;
mod members;
mod notaries;
mod odd_inputs;
mod operating;
mod plain;
mod proving;
mod prying;
mod reading;
mod rebuilding;
mod redacting;
mod refusing;
mod rejoining;
mod relaying;
mod replicating;
mod retrying;
mod rogue;
mod saving;
mod scene;
mod sending;
mod settling;
mod simulated;
mod strangers;
mod succession;
#[allow(dead_code, reason = "other tests use the rest")]
#[path = "../support/mod.rs"]
mod support;
mod syncing;
mod unmerged;
mod verifying;
mod waiting;
