//! A Synapse that is hard to reach: it is found by `.well-known`, and is slow.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::response::Redirect;
use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::RoomVersion;
use roomstate_federation::{Identity, Limits, Listener};
use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use super::Lab;
use super::compare::{agree, arrives};
use super::user::User;
use crate::loopback::Resident;

const NAME: &str = "localhost";
/// Synapse waits twice as long for a template.
const SLOWNESS: Duration = Duration::from_secs(10);

/// No room version bears on this, so only the newest runs it.
pub fn delegated_and_slow(lab: &Lab) -> Result<()> {
    if lab.version != RoomVersion::V12 {
        return Ok(());
    }
    let mut synapse = lab.synapse.start_another(lab.key()?, json!({"server_name": NAME}))?;
    let runtime = tokio::runtime::Runtime::new()?;
    let proxy = runtime.block_on(start_web_server(synapse.name().into()))?;
    let settings = [format!("federation.proxy=http://{proxy}")];
    let resident = Resident::start(lab.binary, &lab.folder, lab.key()?, &settings)?;
    let (sam, ada) = (&User::OfSynapse(synapse.register("sam")?), &User::of(&resident, "ada"));
    lab.step("we find Synapse by a .well-known behind a redirect", || {
        let room = &sam.create_room(lab.version, "public")?;
        ada.join(room, NAME)?;
        arrives(sam, room, &ada.say(room, "Found you")?)?;
        agree(room, &[sam, ada])
    })?;
    lab.step("we join through a Synapse that takes ten seconds", || {
        let room = &sam.create_room(lab.version, "public")?;
        synapse.paused_for(SLOWNESS, || ada.join(room, NAME))?;
        agree(room, &[sam, ada])
    })
}

/// Returns the address of a proxy that stands in for the web server's port 443, which needs root.
async fn start_web_server(delegate: String) -> Result<String> {
    let answer = async move || Json(json!({"m.server": delegate}));
    let routes = Router::new()
        .route("/.well-known/matrix/server", get(async || Redirect::temporary("../../server.json")))
        .route("/server.json", get(answer));
    let tls = Some(Identity::self_signed(NAME)?);
    let web = Listener::bind(([127, 0, 0, 1], 0).into(), tls, Limits::default())?;
    let (web_port, proxy) = (web.local_addr()?.port(), TcpListener::bind("127.0.0.1:0").await?);
    let address = proxy.local_addr()?.to_string();
    tokio::spawn(web.serve(routes, std::future::pending()));
    tokio::spawn(async move {
        while let Ok((stream, _)) = proxy.accept().await {
            tokio::spawn(tunnel(BufReader::new(stream), web_port));
        }
    });
    Ok(address)
}

async fn tunnel(mut client: BufReader<TcpStream>, web_port: u16) -> Result<()> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        ensure!(client.read_line(&mut head).await? > 0, "the request is cut off");
    }
    let port =
        match head.split(' ').nth(1).and_then(|it| it.rsplit_once(':')).context("no target")? {
            (_, "443") => web_port,
            ("127.0.0.1", port) => port.parse()?,
            _ => return Ok(()),
        };
    let mut server = TcpStream::connect(("127.0.0.1", port)).await?;
    client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
    Ok(copy_bidirectional(&mut client, &mut server).await.map(drop)?)
}
