//! Setting an opened server to work: its routes, its listeners and its background tasks.

use std::sync::Arc;

use anyhow::{Context as _, Result};
use axum::Router;
use axum::extract::State;
use axum::http::Uri;
use axum::response::Response;
use axum::routing::get;
use futures::future::OptionFuture;
use roomstate_client::{ClientApi, QUERY_PATHS, allow_browsers};
use roomstate_federation::{Identity, Listener, MatrixError, Proxies, Signed};
use roomstate_node::Settings;
use roomstate_node::intake::keep_evicting;
use roomstate_node::join::resident::Resident;
use roomstate_node::key_exchange::{complete_documents, prepare_for_join, seek_lost_keys};
use roomstate_node::rooms::{
    idle, keep_checking_restrictions, keep_loading, keep_removing_damaged_copies, keep_resuming,
    keep_scrubbing, keep_warming_up,
};
use roomstate_protocol::budget::NAMES_PER_ADDRESS;
use roomstate_store::Loss;
use roomstate_users::Users;
use tokio::sync::Notify;

use crate::api::user_host::UserHost;
use crate::sync_host::SyncHost;
use crate::{AppState, Server, api, http};

/// What answers requests.
#[derive(Clone)]
pub struct Routers {
    /// For other servers.
    pub federation: Router,
    /// The local API.
    pub local: Router,
    /// Matrix's client API.
    pub client: Router,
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
        .merge(QUERY_PATHS.into_iter().fold(Router::new(), |it, path| it.route(path, get(query))))
        .layer(axum::middleware::from_fn_with_state(server.rooms.clone(), prepare_for_join))
        .layer(axum::middleware::from_fn(roomstate_federation::track_caller))
}

async fn query(
    State(server): State<Arc<Server>>,
    uri: Uri,
    _: Signed,
) -> Result<Response, MatrixError> {
    server.client_api.get().ok_or_else(MatrixError::unrecognized)?.answer_query(&uri).await
}

/// Serves until [`stop`](Server::stop) is requested, with `federation` as the routes for other
/// servers. `listening` is called once both addresses are bound. An error means a failed disk.
pub async fn serve(
    server: &Arc<Server>,
    federation: Router<AppState>,
    listening: impl FnOnce(),
) -> Result<()> {
    let settings = server.settings();
    let bind = |address, tls, proxies, connections| {
        let limits = roomstate_federation::Limits {
            connections,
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
    let mut outside =
        bind(settings.listen, Some(tls_identity(settings)?), proxies, settings.limits.connections)?;
    if settings.federation.quic
        && let Err(error) = outside.add_quic()
    {
        tracing::warn!(%error, "cannot listen for QUIC; joins will come over TCP");
    }
    let local = bind(settings.api_listen, None, Proxies::everybody(), settings.limits.connections)?;
    // Plain HTTP comes through a proxy, which is usually on this machine.
    let proxies = [&settings.limits.proxies[..], &["127.0.0.0/8".into(), "::1".into()]].concat();
    let (proxies, connections) = (Proxies::parse(&proxies)?, settings.client.connections);
    let for_clients =
        settings.client.listen.map(|it| bind(it, None, proxies, connections)).transpose()?;
    if let Some(listener) = &for_clients {
        tracing::info!(address = %listener.local_addr()?, "serving Matrix clients");
    }
    let (listen, api_listen) = (outside.local_addr()?, local.local_addr()?);
    tracing::info!(name = settings.name.as_str(), %listen, %api_listen, "listening");
    if !server.folder().has_notes_outside() && settings.replica_names().is_empty() {
        tracing::warn!("nothing could tell that the data folder was put back: set `age_notes`");
    }
    if settings.limits.ancient_merge_s != 0 {
        tracing::warn!("`limits.ancient_merge_s` is retired and has no effect: take it out");
    }
    listening();

    let routers = start(server, federation).map_err(|error| server.stop().explain(error))?;
    tokio::join!(
        outside.serve(routers.federation, server.stop().requested()),
        local.serve(routers.local, server.stop().requested()),
        OptionFuture::from(
            for_clients.map(|it| it.serve(routers.client, server.stop().requested()))
        ),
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
    server.records().transact(roomstate_store::note_listening)?;
    outdate_other_folders(server)?;
    if server.replicas().all().is_empty() {
        server.mark_rooms(false)?;
    }
    let host = Arc::new(UserHost(Arc::downgrade(server)));
    let users = server.users.get_or_init(|| Users::new(server.rooms.clone(), host.clone()));
    server.members.start();
    server.joins.resume(Arc::new(server.matrix.clone()))?;
    // Until now a room that is being joined was unknown, and what clients are owed there would be given up.
    let clients = open_for_clients(server, users, host)?;
    start_tasks(server);
    let _ = server.listening.set(());
    let polls =
        api::long_polls::places(server.settings().client.connections, "`client.connections`");
    let polls = axum::middleware::from_fn_with_state(polls, api::long_polls::limit);
    Ok(Routers {
        federation: http::finish(federation, server),
        client: http::finish(clients.routes().route_layer(polls), server)
            .layer(axum::middleware::from_fn(allow_browsers)),
        local: http::finish(api::routes(server), server),
    })
}

/// Makes the other copies of the data folder old: at once, or after a loss when this one or any of its rooms has caught up.
fn outdate_other_folders(server: &Server) -> Result<()> {
    let (folder, records) = (server.folder().clone(), server.records().clone());
    let outdate = move |it: &mut _| roomstate_store::outdate_other_copies(&folder, it);
    let is_current = |all: &Vec<Loss>| all.iter().all(|it| it.recovered || !it.is_of_server());
    let mut losses = server.losses().watch();
    if is_current(&losses.borrow()) {
        return Ok(records.transact(outdate)?);
    }
    let serving = Arc::new(Notify::new());
    let tell = serving.clone();
    server.rooms.for_each_room(move |room| {
        let (tell, mut summary) = (tell.clone(), room.watch());
        async move {
            if idle(summary.wait_for(|it| it.standing.is_serving())).await.is_ok() {
                tell.notify_one();
            }
        }
    });
    server.spawn(async move {
        tokio::select! {
            true = async { losses.wait_for(is_current).await.is_ok() } => {}
            () = serving.notified() => {}
        }
        // A failure stops the server.
        let _ = records.run(outdate).await;
    });
    Ok(())
}

fn open_for_clients(server: &Server, users: &Users, host: Arc<UserHost>) -> Result<ClientApi> {
    let clients = ClientApi::load(roomstate_client::Parts {
        context: server.rooms.context().clone(),
        replicas: server.replicas().clone(),
        client: server.client().clone(),
        users: users.clone(),
        host,
    })?;
    Ok(server.client_api.get_or_init(|| clients).clone())
}

fn start_tasks(server: &Arc<Server>) {
    let (rooms, intake, keys) = (&server.rooms, server.intake(), server.keys());
    server.spawn(keep_loading(rooms.clone()));

    server.spawn(intake.clone().keep_releasing());
    server.spawn(intake.clone().keep_erasing_parked());
    server.spawn(server.renewals.clone().resume());
    server.spawn(api::client_joins::resume(server.clone()));
    server.spawn(api::stranded_invites::keep_asking(server.clone()));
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
    rooms.for_each_room(crate::assumed::keep_applying);
    let author = server.author().clone();
    rooms.for_each_room(move |room| author.clone().keep_merging_far_branches(room));
    let author = server.author().clone();
    rooms.for_each_room(move |room| author.clone().keep_merging_crowds(room));
    let cores = rooms.context().settings.thread_count();
    rooms.for_each_room(move |room| keep_warming_up(room, cores));
    rooms.for_each_room(keep_checking_restrictions);

    server.sync.start(SyncHost(Arc::downgrade(server)));
    server.replicas().start(SyncHost(Arc::downgrade(server)));
    server.matrix.start();
    let records = server.records().clone();
    rooms.for_each_room(move |room| keep_scrubbing(room, records.clone()));
    let context = rooms.context().clone();
    rooms.for_each_room(move |room| keep_removing_damaged_copies(room, context.clone()));
}

fn tls_identity(settings: &Settings) -> Result<Identity> {
    Ok(match (&settings.federation.tls_certificate, &settings.federation.tls_key) {
        (Some(chain), Some(key)) => Identity::from_pem_files(chain, key)?,
        _ => Identity::self_signed(&settings.name)?,
    })
}
