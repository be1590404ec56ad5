//! Setting an opened server to work: its routes, its listeners and its background tasks.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use axum::Router;
use futures::{StreamExt, stream};
use roomstate_federation::{Identity, Listener, Proxies};
use roomstate_node::intake::keep_evicting;
use roomstate_node::join::resident::Resident;
use roomstate_node::key_exchange::{complete_documents, prepare_for_join, seek_lost_keys};
use roomstate_node::rooms::{
    keep_removing_damaged_copies, keep_resuming, keep_scrubbing, keep_warming_up,
};
use roomstate_node::{Priority, RoomHandle, Settings};
use roomstate_protocol::budget::NAMES_PER_ADDRESS;

use crate::sync_host::SyncHost;
use crate::{AppState, Server, api, http};

const ROOMS_LOADED_AT_ONCE: usize = 4;

/// What answers requests.
#[derive(Clone)]
pub struct Routers {
    /// For other servers.
    pub federation: Router,
    /// The local API.
    pub local: Router,
}

/// The routes that other servers reach, over TLS.
pub fn federation_routes(server: &Server) -> Router<AppState> {
    let resident = Resident {
        directory: server.directory.clone(),
        rooms: server.rooms.clone(),
        client: server.client().clone(),
        sync: server.sync.clone(),
        replicas: server.replicas().clone(),
        witness: server.witness.clone(),
        proving: server.proving.clone(),
        relay: Arc::new(server.matrix.clone()),
    };
    server
        .keyring()
        .routes()
        .merge(server.key_exchange.routes())
        .merge(server.replicas().routes())
        .merge(server.proving.routes())
        .merge(server.feeds.routes(Arc::new(server.matrix.clone())))
        .merge(server.matrix.routes())
        .merge(server.sync.routes())
        .merge(server.disputes.routes())
        .merge(resident.into_routes())
        .layer(axum::middleware::from_fn_with_state(server.rooms.clone(), prepare_for_join))
        .layer(axum::middleware::from_fn(roomstate_federation::track_caller))
}

/// Serves until [`stop`](Server::stop) is requested, with `federation` as the routes for other
/// servers. `listening` is called once both addresses are bound. An error means a failed disk.
pub async fn serve(
    server: &Arc<Server>,
    federation: Router<AppState>,
    listening: impl FnOnce(),
) -> Result<()> {
    let settings = server.settings();
    let bind = |address, tls, proxies| {
        let limits = roomstate_federation::Limits {
            connections: settings.limits.connections,
            connections_per_address: settings.limits.connections_per_address,
            requests_per_address: settings.limits.requests_per_address,
            cpu_percent_per_address: settings
                .limits
                .sender_cpu_percent
                .saturating_mul(NAMES_PER_ADDRESS),
            proxies,
            ..Default::default()
        };
        Listener::bind(address, tls, limits).with_context(|| format!("cannot listen on {address}"))
    };
    let proxies = Proxies::parse(&settings.limits.proxies)?;
    let mut outside = bind(settings.listen, Some(tls_identity(settings)?), proxies)?;
    if settings.federation.quic
        && let Err(error) = outside.add_quic()
    {
        tracing::warn!(%error, "cannot listen for QUIC; joins will come over TCP");
    }
    let local = bind(settings.api_listen, None, Proxies::everybody())?;
    let (listen, api_listen) = (outside.local_addr()?, local.local_addr()?);
    tracing::info!(name = settings.name.as_str(), %listen, %api_listen, "listening");
    if settings.place_for_age_notes().is_none() && settings.replica_names().is_empty() {
        tracing::warn!("nothing could tell that the data folder was put back: set `age_notes`");
    }
    listening();

    let routers = start(server, federation).map_err(|error| server.stop().explain(error))?;
    tokio::join!(
        outside.serve(routers.federation, server.stop().requested()),
        local.serve(routers.local, server.stop().requested()),
    );
    server.records().flush().await;
    match server.stop().failure() {
        Some(failure) => return Err(failure.clone().into()),
        None => tracing::info!("stopped"),
    }
    Ok(())
}

/// Sets the server to work without any socket. [`serve`] does this by itself.
pub fn start(server: &Arc<Server>, federation: Router<AppState>) -> Result<Routers> {
    server.members.start();
    server.joins.resume(Arc::new(server.matrix.clone()))?;
    start_tasks(server);
    let _ = server.listening.set(());
    Ok(Routers {
        federation: http::finish(federation, server),
        local: http::finish(api::routes(server), server),
    })
}

fn start_tasks(server: &Arc<Server>) {
    let (rooms, intake, keys) = (&server.rooms, server.intake(), server.keys());
    server.spawn(load_all(server.rooms()));

    server.spawn(intake.clone().keep_releasing());
    server.spawn(intake.clone().keep_erasing_parked());
    server.spawn(server.renewals.clone().resume());
    let members = server.members.clone();
    server.spawn(server.author().clone().keep_erasing_plans(move |event| {
        let member = members.get(&event.room_id().into());
        member.is_some_and(|it| it.has_redacted(event).unwrap_or(false))
    }));
    let intake = intake.clone();
    server.spawn(async move { intake.parked.keep_seeking_keys().await });
    server.spawn(keys.clone().run());
    let keys = keys.clone();
    rooms.for_each_room(move |room| complete_documents(keys.clone(), room));
    let losses = rooms.context().losses.clone();
    rooms.for_each_room(move |room| seek_lost_keys(losses.clone(), room));
    let convictions = server.witness.convictions().clone();
    server.spawn(keep_evicting(rooms.clone(), move |name: &str| convictions.is_convicted(name)));

    rooms.for_each_room(keep_resuming);
    rooms.for_each_room(crate::assumed::load);
    let author = server.author().clone();
    rooms.for_each_room(move |room| author.clone().keep_merging_far_branches(room));
    let author = server.author().clone();
    rooms.for_each_room(move |room| author.clone().keep_merging_crowds(room));
    rooms.for_each_room(keep_warming_up);

    server.sync.start(SyncHost(Arc::downgrade(server)));
    server.replicas().start(SyncHost(Arc::downgrade(server)));
    server.matrix.start();
    let records = server.records().clone();
    rooms.for_each_room(move |room| keep_scrubbing(room, records.clone()));
    let context = rooms.context().clone();
    rooms.for_each_room(move |room| keep_removing_damaged_copies(room, context.clone()));
}

/// Reads rooms from disk, which any job does. A thousand rooms must not be a thousand threads.
async fn load_all(rooms: Vec<RoomHandle>) {
    let load = async |room: RoomHandle| drop(room.run_admitted(Priority::Bulk, |_| Ok(())).await);
    stream::iter(rooms).for_each_concurrent(ROOMS_LOADED_AT_ONCE, load).await;
}

fn tls_identity(settings: &Settings) -> Result<Identity> {
    Ok(match (&settings.federation.tls_certificate, &settings.federation.tls_key) {
        (Some(chain), Some(key)) => Identity::from_pem_files(chain, key)?,
        _ => Identity::self_signed(&settings.name)?,
    })
}
