//! A backup of a running server: its data folder as a tar archive.
//!
//! Each file is [frozen](Database::freeze) in its turn and read in slices, while the server goes on.
//! So the files are from different moments, and their order matters. Parked events only ever move
//! from `server.db` into rooms, so that comes first. The keys that were learnt meanwhile come last.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::IntoResponse;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use roomstate_federation::MatrixError;
use roomstate_node::{Priority, RoomHandle, errors};
use roomstate_store::{Cause, Database};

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
    // Without replicas nobody can give the list of rooms back, although the server is ready.
    let may_lack_rooms = server.rooms.context().lone_loss(&[Cause::OldDisk]).is_some();
    partial.require(server.is_ready() && !may_lack_rooms)?;
    let turn = server.backups.clone().try_acquire_owned();
    let turn = turn.map_err(|_| errors::overloaded("another backup is under way"))?;
    let records = Owner::Server(server.clone()).copy(&server, &server.folder().server_file());
    let later = server.clone();
    let rooms = stream::once(async move {
        let copy = |room: RoomHandle| {
            let file = later.folder().room_file(room.room_id());
            Owner::Room(room).copy(&later, &file)
        };
        stream::iter(Vec::from_iter(later.rooms().into_iter().map(copy))).flatten()
    });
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
    let archive = records.chain(rooms.flatten()).chain(keys);
    Ok(([(header::CONTENT_TYPE, "application/x-tar")], Body::from_stream(archive)))
}

impl Owner {
    /// One member of the archive. The file is frozen only once this is polled.
    fn copy(self, server: &Server, file: &Path) -> Pieces {
        let name = server.folder().within(file).to_owned();
        let pieces = async move {
            let frozen = self.run(Database::freeze).await?;
            let length = frozen.length();
            let read = move |offset: u64| {
                let (owner, frozen) = (self.clone(), frozen.clone());
                let range = offset..length.min(offset + SLICE_BYTES);
                async move {
                    let slice = owner.run(move |it| it.read_frozen(&frozen, range)).await?;
                    slice.ok_or_else(|| errors::unavailable("the room was repaired meanwhile"))
                }
            };
            let slices = stream::iter((0..length).step_by(SLICE_BYTES as usize)).then(read);
            let (head, padding) = (head(&name, length), Ok(padding(length)));
            Ok::<_, MatrixError>(stream::iter([head]).chain(slices).chain(stream::iter([padding])))
        };
        stream::once(pieces).try_flatten().boxed()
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
