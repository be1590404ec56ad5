//! `roomstate prove`: a certificate on any basis, and proofs of entries under its state hash.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use roomstate_certificate::steps::Anchor;
use roomstate_certificate::{At, Checkpoint, Claim, Kind, OriginNote};
use roomstate_event::{Keys, SigningKey};
use roomstate_room::{Budget, Room};
use roomstate_store::FileLog;
use serde::Serialize;

use crate::entries::EntryFiles;
use crate::input::{RoomFiles, read_keys};
use crate::output::{Found, Printer};
use crate::place::{PointArgs, room_with};
use crate::{NOT_YET_RESOLVABLE, files};

const EXAMPLES: &str = "\
Examples:
  roomstate prove events.jsonl --keys keys.json --at '$…' --notes notes.jsonl --out cert
  roomstate prove events.jsonl --keys keys.json --at '$…' --checkpoint theirs.json --signing-key my.key --out cert
  roomstate prove events.jsonl --keys keys.json --at '$…' --statements w1 w2 w3 --signing-key my.key --out cert";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES, mut_group("place", |place| place.required(true)))]
pub struct Args {
    #[command(flatten)]
    files: RoomFiles,
    #[command(flatten)]
    place: PointArgs,
    /// Where the certificate goes.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Origin notes, one a line. They make the `history` basis far cheaper to check.
    #[arg(long, value_name = "FILE", group = "basis")]
    notes: Option<PathBuf>,
    /// Use the `checkpoint` basis, from the seals in this file of the verifier's.
    #[arg(long, value_name = "FILE", group = "basis", requires = "signing_key")]
    checkpoint: Option<PathBuf>,
    /// Use the `witnesses` basis, from these files that `roomstate witness` wrote.
    #[arg(long, value_name = "FILE", num_args = 1.., group = "basis", requires = "signing_key")]
    statements: Vec<PathBuf>,
    /// Sign the certificate with this key, in Synapse's format. Only `history` does without.
    #[arg(long, value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// The signer's server name [default: the one that has this key in KEYS].
    #[arg(long, value_name = "SERVER", requires = "signing_key")]
    name: Option<String>,
    #[command(flatten)]
    entries: EntryFiles,
    /// Print one JSON object a line.
    #[arg(long)]
    json: bool,
}

/// What a certificate is made from, besides the room.
enum Material {
    History(Vec<OriginNote>, Option<SigningKey>),
    Steps(Kind, Vec<Anchor>, SigningKey),
}

#[derive(Serialize)]
struct Proven {
    #[serde(flatten)]
    found: Found,
    basis: &'static str,
    bytes: usize,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let at = args.place.get().context("give --at or --after")?;
    let keys = read_keys(&args.files.keys)?;
    let material = Material::read(&args, &keys)?;
    let Some(mut room) = room_with(&args.files, at.events(), args.json)? else {
        return Ok(NOT_YET_RESOLVABLE.into());
    };
    let basis = material.basis();
    let bytes = material.prove(&mut room, &at, &keys, &args.out)?;
    args.entries.write(&mut room, &at)?;
    let mut printer = Printer::new(args.json);
    printer.print(&Proven { found: Found::new(&room.finding(&at)?), basis, bytes })?;
    printer.finish()?;
    Ok(ExitCode::SUCCESS)
}

impl Material {
    fn read(args: &Args, keys: &Keys) -> Result<Self> {
        let read_key = |path| files::read_signing_key(path, args.name.as_deref(), keys);
        let sender = args.signing_key.as_deref().map(read_key).transpose()?;
        let (kind, anchors) = if let Some(path) = &args.checkpoint {
            let anchor = |link| Anchor { claim: Claim::Seal(link), signatures: Vec::new() };
            let seals = files::read_json::<Checkpoint>(path)?.seals;
            (Kind::Checkpoint, seals.into_iter().map(anchor).collect())
        } else if !args.statements.is_empty() {
            (Kind::Witnesses, staple(&args.statements)?)
        } else {
            let notes = args.notes.as_deref().map(files::read_json_lines).transpose()?;
            return Ok(Self::History(notes.unwrap_or_default(), sender));
        };
        Ok(Self::Steps(kind, anchors, sender.context("give --signing-key")?))
    }

    fn basis(&self) -> &'static str {
        match self {
            Self::History(..) => "history",
            Self::Steps(Kind::Checkpoint, ..) => "checkpoint",
            Self::Steps(..) => "witnesses",
        }
    }

    /// Writes the certificate, and returns its size.
    fn prove(self, room: &mut Room<FileLog>, at: &At, keys: &Keys, out: &Path) -> Result<usize> {
        match self {
            Self::Steps(kind, anchors, sender) => {
                let links = anchors.iter().flat_map(|anchor| anchor.claim.links());
                let since = Vec::from_iter(links.map(|link| link.id));
                if kind == Kind::Checkpoint {
                    room.check_budget(at, &since, Budget::UNLIMITED)?;
                }
                let certificate = room.prove_steps(kind, at, anchors, keys, &sender)?;
                files::write(out, &certificate).map(|()| certificate.len())
            }
            Self::History(notes, sender) => {
                let (mut prover, mut bytes) = (room.prove_history(at, notes, keys, sender)?, 0);
                files::write_with(out, |out| {
                    while let Some(piece) = prover.next(room, keys)? {
                        out.write_all(&piece)?;
                        bytes += piece.len();
                    }
                    Ok(bytes)
                })
            }
        }
    }
}

/// One anchor for each distinct claim, with all the signatures on it.
fn staple(statements: &[PathBuf]) -> Result<Vec<Anchor>> {
    let mut anchors: Vec<Anchor> = Vec::new();
    for path in statements {
        let signed = files::read_statement(path)?;
        let (claim, signature) = (signed.statement.claim, signed.signature);
        match anchors.iter_mut().find(|anchor| anchor.claim == claim) {
            Some(anchor) if anchor.signatures.contains(&signature) => {}
            Some(anchor) => anchor.signatures.push(signature),
            None => anchors.push(Anchor { claim, signatures: vec![signature] }),
        }
    }
    Ok(anchors)
}

impl std::fmt::Display for Proven {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { found, basis, bytes } = self;
        write!(f, "{found}\n  certificate: {bytes} bytes, on the `{basis}` basis")
    }
}
