//! `roomstate verify`: check a certificate, a server's answer that holds one, or a fraud proof.

mod notaries;
mod saved;

use std::fmt::{self, Display};
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use roomstate_certificate::steps::MAX_BYTES;
use roomstate_certificate::{
    At, Basis, Checkpoint, Invalid, Kind, Trust, Verified, Verifier, check_fraud, verify,
};
use roomstate_event::{EventId, Keys, ServerName};
use serde::Serialize;

use self::saved::SavedAnswer;
use crate::entries::{EntryFiles, ProvenEntry};
use crate::input::{MAX_THREADS, read_keys};
use crate::output::{Found, Printable, Printer, tell};
use crate::place::PointArgs;
use crate::{REFUSED, files};

const EXAMPLES: &str = "\
The `history` basis needs no settings. Any other is refused unless you give what it rests on.

Examples:
  roomstate verify cert --keys keys.json --at '$…'
  roomstate verify cert --keys keys.json --at '$…' --policy policy.json --save-checkpoint mine.json
  roomstate verify cert --keys keys.json --at '$…' --checkpoint mine.json
  roomstate verify history-cert --keys keys.json --at '$…' --answer entry.json
  roomstate verify fraud-proof --keys keys.json";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A certificate, perhaps in base64, or a server's JSON answer that holds one. Without
    /// --at or --after, a fraud proof. `-` is standard input.
    file: PathBuf,
    /// The servers' keys, as {"server": {"ed25519:id": "unpadded base64"}}.
    #[arg(long)]
    keys: PathBuf,
    #[command(flatten)]
    place: PointArgs,
    /// Refuse an answer about any room but the one that this event began. The `history` basis
    /// needs it for an event that does not descend from the create event.
    #[arg(long, value_name = "EVENT_ID")]
    create: Option<EventId>,
    /// Believe the room's notaries about its events' keys. FILE is what a server gives at
    /// `rooms/{room_id}/keys`. Their word never counts for a witness or for the sender.
    #[arg(long, value_name = "FILE", requires = "place")]
    believe_notaries: Option<PathBuf>,
    /// Your witnesses, as {"witnesses": ["server", …], "threshold": 3}.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// Statements that you got from them yourself. They count beside the certificate's.
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "policy")]
    statements: Vec<PathBuf>,
    /// Fraud proofs that you hold. They overrule any number of signatures.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    fraud_proofs: Vec<PathBuf>,
    /// Seals that you hold, from `roomstate checkpoint` or --save-checkpoint.
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    /// Keep the verified seals as your next checkpoint. The `history` basis gives none.
    #[arg(long, value_name = "FILE", requires = "place")]
    save_checkpoint: Option<PathBuf>,
    /// A server's JSON answer to check against the certificate, such as a page of `entries`, or an
    /// answer whose certificate was fetched from its `history` link.
    #[arg(long, value_name = "FILE", requires = "place")]
    answer: Option<PathBuf>,
    #[command(flatten)]
    entries: EntryFiles,
    /// How many threads check a certificate on the `history` basis [default: one for each core].
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Print one JSON object a line.
    #[arg(long)]
    json: bool,
}

/// An answer that has been checked.
#[derive(Serialize)]
struct Answer {
    #[serde(flatten)]
    found: Found,
    #[serde(skip_serializing_if = "Option::is_none")]
    seal: Option<String>,
    basis: &'static str,
    assumes: String,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    witnesses: Vec<ServerName>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sender: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    proven: Vec<ProvenEntry>,
    /// The state hash fixes these events of a page or a whole state, but their content has not come.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    redacted_events: Vec<EventId>,
    /// The fields of a server's answer that nothing proves. They are that server's word.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked: Vec<String>,
}

/// What a fraud proof shows.
#[derive(Serialize)]
#[serde(tag = "status", rename = "fraud")]
struct Fraud {
    server: String,
    event_id: EventId,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Err(error) = check(&args) else { return Ok(ExitCode::SUCCESS) };
    if !error.is::<Invalid>() {
        return Err(error);
    }
    tell(format_args!("refused: {error:#}"));
    if error.downcast_ref() == Some(&Invalid::RoomNotPinned) {
        tell("give the room's create event with --create");
    }
    Ok(REFUSED.into())
}

/// Gives an [`Invalid`] for what came from the sender, and other errors for the user's own files.
fn check(args: &Args) -> Result<()> {
    let keys = read_keys(&args.keys)?;
    let input = open(&args.file).with_context(|| format!("cannot read {}", args.file.display()))?;
    let mut printer = Printer::new(args.json);
    // Were a fraud proof to pass where a certificate was asked for, so would any state.
    match args.place.get() {
        Some(at) => printer.print(&check_answer(args, input, &at, &keys)?)?,
        None => printer.print(&check_fraud_proof(input, &keys)?)?,
    }
    Ok(printer.finish()?)
}

fn check_answer(args: &Args, input: impl BufRead + Send, at: &At, keys: &Keys) -> Result<Answer> {
    let policy = args.policy.as_deref().map(files::read_json).transpose()?;
    let checkpoint = args.checkpoint.as_deref().map(files::read_json).transpose()?;
    let statements = args.statements.iter().map(|path| own(files::read_statement(path)));
    let convictions = args.fraud_proofs.iter().map(|path| {
        let conviction = check_fraud(&files::read(path)?, keys);
        own(conviction.with_context(|| format!("cannot use {}", path.display())))
    });
    let notarised =
        args.believe_notaries.as_deref().map(|path| notaries::read(path, keys)).transpose()?;
    let trust = Trust {
        create: args.create,
        event_keys: notarised.as_ref().map(|it| &it.event_keys),
        policy: policy.as_ref(),
        checkpoint: checkpoint.as_ref(),
        statements: &statements.collect::<Result<Vec<_>>>()?,
        convictions: &convictions.collect::<Result<Vec<_>>>()?,
        ..Trust::new(at, keys)
    };
    let threads = args.threads.map_or(0, |asked| asked.min(MAX_THREADS).get());
    let threads = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    let (verified, around) = threads.install(|| check_certificate(input, trust))?;

    let mut answer = Answer::new(&verified);
    if let Some(notarised) = &notarised {
        let room = verified.finding.room.create;
        ensure!(room == notarised.create, Invalid::OtherRoom(room));
        answer.assumes += ", and that the room's notaries have signed no false key";
    }
    let beside = args.answer.as_deref().map(files::read).transpose()?;
    let beside = beside.as_deref().map(SavedAnswer::parse).transpose()?;
    let proven = serde_json::to_value(&answer)?;
    for saved in around.into_iter().chain(beside) {
        let checked = saved.check(&verified.finding, &proven)?;
        answer.proven.extend(checked.entry);
        answer.redacted_events.extend(checked.redacted_events);
        answer.unchecked.extend(checked.unchecked);
    }
    answer.proven.extend(args.entries.check_entries(&verified.finding)?);
    answer.found.state.state =
        args.entries.check_state(&verified.finding, &mut answer.redacted_events)?;
    if let Some(path) = &args.save_checkpoint {
        let Verified { finding, seals, .. } = verified;
        ensure!(!seals.is_empty(), "the certificate holds, but `history` gives no seals to save");
        files::write_checkpoint(path, &Checkpoint { create: finding.room.create, seals })?;
    }
    Ok(answer)
}

/// Returns the server's answer too, if the certificate came inside one.
fn check_certificate(
    mut input: impl BufRead,
    trust: Trust,
) -> Result<(Verified, Option<SavedAnswer>)> {
    match input.fill_buf()?.trim_ascii_start() {
        [b'{', ..] => {
            let mut saved = SavedAnswer::parse(&read_bounded(input)?)?;
            return Ok((verify(&saved.take_certificate()?, trust)?, Some(saved)));
        }
        // Every certificate starts with `RSC`, which is `UlND` in base64.
        [b'U', ..] => {
            let certificate = saved::from_base64(read_bounded(input)?.trim_ascii())?;
            return Ok((verify(&certificate, trust)?, None));
        }
        _ => {}
    }
    let mut verifier = Verifier::new(trust);
    while let piece @ [_, ..] = input.fill_buf()? {
        verifier.feed(piece)?;
        let length = piece.len();
        input.consume(length);
    }
    Ok((verifier.finish()?, None))
}

fn check_fraud_proof(input: impl Read, keys: &Keys) -> Result<Fraud> {
    let proof = read_bounded(input)?;
    if proof.starts_with(b"{") || Kind::of(&proof).is_ok_and(|kind| !kind.is_fraud_proof()) {
        bail!("say what you asked about, with --at or --after. Only a fraud proof needs neither");
    }
    let conviction = check_fraud(&proof, keys)?;
    Ok(Fraud { server: conviction.server().into(), event_id: conviction.event() })
}

fn open(path: &Path) -> io::Result<impl BufRead + Send> {
    let input: Box<dyn Read + Send> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    Ok(BufReader::with_capacity(1 << 18, input))
}

/// Leaves room for base64. What is cut off at the bound is then refused as malformed.
fn read_bounded(input: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(2 * MAX_BYTES as u64).read_to_end(&mut bytes).map(|_| bytes)
}

/// A fault in one of the user's own files is unusable input, and no refusal.
fn own<T>(read: Result<T>) -> Result<T> {
    read.map_err(|error| anyhow::anyhow!("{error:#}"))
}

impl Answer {
    fn new(Verified { finding, basis, sender, seals }: &Verified) -> Self {
        let seal = seals.first().filter(|_| matches!(finding.at, At::Event(_)));
        Self {
            found: Found::new(finding),
            seal: seal.map(|link| link.seal.to_string()),
            basis: basis.name(),
            assumes: basis.assumes(),
            witnesses: match basis {
                Basis::Witnesses { witnesses, .. } => witnesses.clone(),
                _ => Vec::new(),
            },
            sender: sender.clone(),
            proven: Vec::new(),
            redacted_events: Vec::new(),
            unchecked: Vec::new(),
        }
    }
}

impl Display for Answer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.found)?;
        self.proven.iter().try_for_each(|entry| write!(f, "\n  {entry}"))?;
        for id in &self.redacted_events {
            write!(f, "\n  {id} is a redacted copy, and its content is not proven")?;
        }
        write!(f, "\n  verified on the `{}` basis", self.basis)?;
        if !self.witnesses.is_empty() {
            write!(f, ": {}", Printable(&self.witnesses.join(", ")))?;
        }
        write!(f, "\n  it assumes that {}", self.assumes)?;
        if !self.unchecked.is_empty() {
            let fields = self.unchecked.join(", ");
            write!(
                f,
                "\n  other fields of the answer, which are not checked: {}",
                Printable(&fields)
            )?;
        }
        self.sender.iter().try_for_each(|sender| write!(f, "\n  sent by {}", Printable(sender)))
    }
}

impl Display for Fraud {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (server, event) = (Printable(&self.server), self.event_id);
        write!(f, "the fraud proof holds: {server} signed a wrong result, which shows at {event}")
    }
}
