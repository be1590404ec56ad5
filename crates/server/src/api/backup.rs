//! A backup of a running server: its data folder as a tar archive.
//!
//! Each file is [frozen](Database::freeze) in its turn and read in slices, while the server goes on.
//! So the files are from different moments, and their order matters. Parked events only ever move
//! from `server.db` into rooms, so that comes first. The keys that were learnt meanwhile come last.
//! The rooms are those that this `server.db` lists: any other file would pass for the operator's.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use roomstate_event::RoomId;
use roomstate_federation::MatrixError;
use roomstate_node::{Priority, RoomHandle, errors};
use roomstate_store::{Database, Frozen, RoomFiles, is_damage};

use super::partial::Partial;
use crate::Server;

const SLICE_BYTES: u64 = 512 << 10;
const BLOCK_BYTES: u64 = 512;

type Pieces = BoxStream<'static, Result<Vec<u8>, MatrixError>>;

/// The part of the server that has a file open, and through which it is read.
#[derive(Clone)]
enum Owner {
    Server(Arc<Server>),
    Room(RoomHandle),
}

/// Back up the data folder
///
/// A tar archive with all that was acknowledged before the request, and without the signing key.
/// Unpack it into an empty folder. A transfer that fails midway is cut off without its last chunk.
#[utoipa::path(
    get,
    path = "/_roomstate/v1/backup",
    operation_id = "get_backup",
    params(Partial),
    responses(
        (status = 200, description = "The data folder as a tar archive", body = super::Binary, content_type = "application/x-tar"),
        (status = 429, description = "Another backup is under way", body = super::Error),
        (status = 503, description = "The server is not ready, and may lack acknowledged events", body = super::Error)
    )
)]
pub(super) async fn backup(
    State(server): State<Arc<Server>>,
    Query(partial): Query<Partial>,
) -> Result<impl IntoResponse, MatrixError> {
    let losses = server.losses().all();
    partial.require(server.is_ready() && !server.may_lack_rooms())?;
    let turn = server.backups.clone().try_acquire_owned();
    let turn = turn.map_err(|_| errors::overloaded("another backup is under way"))?;
    if !partial.is_asked() {
        server.replicas().catch_up().await?;
    }
    let databases = stream::once(copy_databases(server.clone(), partial)).try_flatten();
    let keys = stream::once(async move {
        drop(turn);
        // Damage that has come to light meanwhile may have emptied a file before it was copied.
        partial.require(server.losses().all().iter().all(|loss| losses.contains(loss)))?;
        let json = server.keys().snapshot().to_json().into_bytes();
        let folder = server.folder();
        let small_files = [
            // Whoever restores this has lost what came later, even if no replica in reach can say so.
            (folder.restored_marker(), Vec::new()),
            folder.restored_keys_checksum(&json),
            (folder.restored_keys(), json),
        ];
        let mut rest = Vec::new();
        for (file, bytes) in small_files {
            let length = bytes.len() as u64;
            rest.extend([head(folder.within(&file), length)?, bytes, padding(length)].concat());
        }
        rest.extend([0; 2 * BLOCK_BYTES as usize]);
        Ok(rest)
    });
    let archive = databases.chain(keys);
    Ok(([(header::CONTENT_TYPE, "application/x-tar")], Body::from_stream(archive)))
}

async fn copy_databases(server: Arc<Server>, partial: Partial) -> Result<Pieces, MatrixError> {
    let owner = Owner::Server(server.clone());
    let (frozen, rooms) = owner.run(|it| Ok((it.freeze()?, RoomFiles::listed_in(it)?))).await?;
    let records =
        owner.copy(frozen, server.folder().within(&server.folder().server_file()), partial);
    let rooms = stream::iter(rooms).then(move |it| copy_room(server.clone(), it, partial));
    Ok(records.chain(rooms.try_flatten()).boxed())
}

async fn copy_room(
    server: Arc<Server>,
    room_id: RoomId,
    partial: Partial,
) -> Result<Pieces, MatrixError> {
    let (folder, file) = (server.folder(), server.folder().room_file(&room_id));
    match server.rooms.get(&room_id) {
        Some(room) if !room.is_removed() => {
            let owner = Owner::Room(room);
            let frozen = owner.run(Database::freeze).await?;
            let pieces = owner.clone().copy(frozen, folder.within(&file), partial);
            // The copy is whole, even if the room has gone since.
            let thaw = async move {
                let _ = owner.run(Database::thaw).await;
                Ok(Vec::new())
            };
            Ok(pieces.chain(stream::once(thaw)).boxed())
        }
        _ if is_deleted(server.clone(), room_id.clone()).await? => {
            Err(errors::unavailable("a room was deleted meanwhile"))
        }
        // It is only being added.
        None if server.losses().unreadable(&room_id).is_none() => Ok(stream::empty().boxed()),
        _ => {
            let log = file.with_extension("db-wal");
            let copies = [file, log].map(|it| copy_as_it_is(&it, folder.within(&it)));
            Ok(stream::iter(copies).try_flatten().boxed())
        }
    }
}

async fn is_deleted(server: Arc<Server>, room_id: RoomId) -> Result<bool, MatrixError> {
    errors::blocking(move || Ok(server.rooms.is_deleted(&room_id))).await
}

/// A file of a room that this release cannot read, if it is there. Nothing writes to it.
fn copy_as_it_is(file: &Path, name: &Path) -> Result<Pieces, MatrixError> {
    let file = match File::open(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(stream::empty().boxed()),
        opened => Arc::new(opened.map_err(errors::unavailable)?),
    };
    let length = file.metadata().map_err(errors::unavailable)?.len();
    Ok(member(name, length, move |range| {
        let (file, mut slice) = (file.clone(), vec![0; (range.end - range.start) as usize]);
        errors::blocking(move || {
            (&*file).read_exact(&mut slice).map(|()| slice).map_err(errors::unavailable)
        })
    }))
}

/// One member of the archive, whose slices are read in order.
fn member<F>(name: &Path, length: u64, read: impl Fn(Range<u64>) -> F + Send + 'static) -> Pieces
where
    F: Future<Output = Result<Vec<u8>, MatrixError>> + Send + 'static,
{
    let offsets = stream::iter((0..length).step_by(SLICE_BYTES as usize));
    let slices = offsets.then(move |offset| read(offset..length.min(offset + SLICE_BYTES)));
    let (head, padding) = (head(name, length), Ok(padding(length)));
    stream::iter([head]).chain(slices).chain(stream::iter([padding])).boxed()
}

impl Owner {
    /// The file is checked once it has been read, so that no damage can come in between.
    fn copy(self, frozen: Arc<Frozen>, name: &Path, partial: Partial) -> Pieces {
        let check = (!partial.is_asked()).then(|| self.clone().check(frozen.clone()));
        let pieces = member(name, frozen.length(), move |range| {
            let (owner, frozen) = (self.clone(), frozen.clone());
            async move {
                let slice = owner.run(move |it| it.read_frozen(&frozen, range)).await?;
                slice.ok_or_else(|| errors::unavailable("the room was repaired meanwhile"))
            }
        });
        pieces
            .chain(stream::iter(check).then(std::convert::identity).map_ok(|()| Vec::new()))
            .boxed()
    }

    /// A running server may never read its old pages again. Damage is repaired like any other.
    async fn check(self, frozen: Arc<Frozen>) -> Result<(), MatrixError> {
        let check = Database::check_of(&frozen);
        let Err(error) = errors::blocking(move || Ok(check())).await? else { return Ok(()) };
        let refusal = errors::unavailable(error.to_string());
        if is_damage(&error) {
            self.run(move |it| it.note_damage(&frozen, error)).await?;
        }
        Err(refusal)
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Database) -> io::Result<T> + Send + 'static,
    ) -> Result<T, MatrixError> {
        match self {
            Self::Server(server) => Ok(server.records().run(work).await?),
            Self::Room(room) => {
                Ok(room.run_admitted(Priority::Bulk, |room| Ok(work(room.log_mut())?)).await?)
            }
        }
    }
}

fn head(name: &Path, length: u64) -> Result<Vec<u8>, MatrixError> {
    let mut head = tar::Header::new_gnu();
    head.set_path(name).map_err(MatrixError::internal)?;
    head.set_size(length);
    head.set_mode(0o600);
    head.set_uid(0);
    head.set_gid(0);
    head.set_mtime(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs());
    head.set_cksum();
    Ok(head.as_bytes().into())
}

fn padding(length: u64) -> Vec<u8> {
    vec![0; (length.next_multiple_of(BLOCK_BYTES) - length) as usize]
}
