//! The server, from outside: real processes, spoken to over HTTP.
#![cfg(unix)]

mod authoring;
mod deceiving;
mod federating;
mod harness;
mod joining;
mod operating;
mod proving;
mod rogue;
mod saving;
mod settling;
mod strangers;
