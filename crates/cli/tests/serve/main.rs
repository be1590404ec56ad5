//! The server, from outside: real processes, spoken to over HTTP.
#![cfg(unix)]

mod authoring;
mod federating;
mod harness;
mod joining;
mod operating;
mod proving;
mod saving;
mod strangers;
