//! Clients of the local API that wait, or that stop reading.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::harness::{Node, room_path};

fn begin(node: &Node, path: &str) -> TcpStream {
    let mut stream = TcpStream::connect(&node.api).unwrap();
    stream
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: {}\r\n\r\n", node.api).as_bytes())
        .unwrap();
    stream
}

#[test]
fn health_answers_while_there_are_more_long_polls_than_connections() {
    let node = Node::new().with("--set", "limits.connections=32").started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    let next = node.get(&room_path(&room_id, "timeline")).json["next"].clone();
    let poll = format!("timeline?timeout=60000&from={}", next.as_str().unwrap());
    let polls = Vec::from_iter((0..40).map(|_| begin(&node, &room_path(&room_id, &poll))));
    assert_eq!(node.get("/health").status, 200);
    polls.iter().for_each(|it| it.set_nonblocking(true).unwrap());
    assert!(polls.iter().filter(|it| it.peek(&mut [0]).is_err()).count() >= 28);
}

#[test]
fn an_export_of_large_events_is_made_in_small_chunks() {
    let node = Node::new().started();
    let room_id = node.create_room(json!({"creator": node.user("ada")}));
    for number in 0..20 {
        let content = json!({"number": number, "filler": "x".repeat(60_000)});
        let event = json!({"sender": node.user("ada"), "type": "large", "content": content});
        assert_eq!(node.in_room(&room_id, "send", event).status, 200);
    }
    let lines = BufReader::new(begin(&node, &room_path(&room_id, "export"))).lines();
    let sizes = lines.filter_map(|line| usize::from_str_radix(&line.unwrap(), 16).ok());
    let sizes = Vec::from_iter(sizes.take_while(|&size| size > 0));
    assert!(
        sizes.iter().sum::<usize>() > 1_200_000 && sizes.iter().all(|&it| it < 256 << 10),
        "{sizes:?}"
    );
}
