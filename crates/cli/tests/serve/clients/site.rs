//! The servers of a test that runs alike on a resident and on a member.

use serde_json::json;

use super::{Person, in_room, ok, server, with_clients};
use crate::harness::{Node, eventually, room_path};

pub(super) struct Site {
    /// Where rooms are made.
    pub home: Node,
    /// A witness, and a server that is only a member of those rooms.
    pub others: Vec<Node>,
}

impl Site {
    pub fn alone() -> Self {
        Self::at(server())
    }

    pub fn at(home: Node) -> Self {
        Self { home, others: Vec::new() }
    }

    pub fn with_member() -> Self {
        let witness = Node::new().started();
        let member = with_clients(Node::new()).with("--witness", &witness.name).started();
        Self { home: server(), others: vec![witness, member] }
    }

    /// The server of those who join.
    pub fn guests(&self) -> &Node {
        self.others.last().unwrap_or(&self.home)
    }

    pub fn guests_mut(&mut self) -> &mut Node {
        self.others.last_mut().unwrap_or(&mut self.home)
    }

    /// Has the other servers join a room, each by its user `bot`.
    pub fn bring_into(&self, room_id: &str, creator: &Person) {
        for (node, until) in self.others.iter().zip(["resident", "verified"]) {
            ok(creator.post(&in_room(room_id, "invite"), json!({"user_id": node.user("bot")})));
            self.join(node, room_id, until);
        }
        self.settle(room_id);
    }

    pub fn join(&self, node: &Node, room_id: &str, until: &str) {
        let join = json!({"user": node.user("bot"), "via": [self.home.name], "until": until});
        ok(node.in_room(room_id, "join?stream=false", join));
    }

    /// Waits until all servers have the same events.
    pub fn settle(&self, room_id: &str) {
        self.until_like_home(&self.others, room_id);
    }

    pub fn settle_residents(&self, room_id: &str) {
        self.until_like_home(&self.others[..1], room_id);
    }

    fn until_like_home(&self, nodes: &[Node], room_id: &str) {
        let heads =
            |it: &Node| it.get(&room_path(room_id, "state?inline=false")).json["heads"].clone();
        eventually(|| {
            let at_home = heads(&self.home);
            nodes.iter().all(|it| heads(it) == at_home)
        });
    }
}
