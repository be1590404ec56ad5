//! `.well-known` over real connections. A proxy stands in for port 443, which needs root.

use axum::response::Redirect;
use axum::routing::get;
use axum::{Json, Router};
use roomstate_event::SigningKey;
use roomstate_federation::{Client, ClientSettings, Identity, Limits, Listener};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

fn serve(routes: Router) -> u16 {
    let tls = Some(Identity::self_signed("localhost").unwrap());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), tls, Limits::default()).unwrap();
    let port = listener.local_addr().unwrap().port();
    tokio::spawn(listener.serve(routes, std::future::pending()));
    port
}

/// A proxy that takes callers of port 443 to `web`, and returns its URL.
async fn proxy_to(web: u16) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let put_through = move |mut caller: TcpStream| async move {
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            head.push(caller.read_u8().await.ok()?.into());
        }
        let port = head.split(' ').nth(1)?.rsplit(':').next()?.parse().ok()?;
        let port = if port == 443 { web } else { port };
        let mut called = TcpStream::connect(("127.0.0.1", port)).await.ok()?;
        caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok()?;
        copy_bidirectional(&mut caller, &mut called).await.ok()
    };
    tokio::spawn(async move {
        while let Ok((caller, _)) = listener.accept().await {
            tokio::spawn(put_through(caller));
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn a_name_without_a_port_is_delegated_through_redirects() {
    let port = serve(Router::new().route("/who", get(async || "the delegate")));
    let delegation = Json(json!({"m.server": format!("127.0.0.1:{port}")}));
    let web = Router::new()
        .route("/.well-known/matrix/server", get(async || Redirect::temporary("server.json")))
        .route("/.well-known/matrix/server.json", get(async || Redirect::to("../../up?a=b")))
        .route("/up", get(async || Redirect::permanent("//localhost/other")))
        .route("/other", get(async || Redirect::temporary("https://localhost:443/moved")))
        .route("/moved", get(async move || delegation))
        .route("/who", get(async || "the web server"));
    let settings = ClientSettings {
        accept_self_signed: true,
        allow_private_addresses: true,
        proxy: Some(proxy_to(serve(web)).await),
        ..Default::default()
    };
    let client = Client::new(SigningKey::from_seed("me.test", "a", [1; 32]), &settings).unwrap();
    for (name, expected) in [("localhost", "the delegate"), ("localhost:443", "the web server")] {
        let response = client.get(name, "/who").send().await.unwrap();
        assert_eq!(response.bytes().await.unwrap(), expected);
    }
}
