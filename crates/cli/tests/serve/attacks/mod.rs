//! Whole attacks on a room of residents with default settings. After each, the promises of
//! `SECURITY.md` must hold, and must hold again once every server has restarted.

mod comebacks;
mod deliveries;
mod floods;
mod joins;
mod stripping;

use serde_json::{Value, json};

use crate::federating::through;
use crate::harness::{Node, eventually};
use crate::joining::last_status;
use crate::scene::Scene;

impl Scene {
    /// A new server that has the second and the third resident as its witnesses.
    fn newcomer(&self) -> Node {
        let witness = |node: Node, it: &Node| node.with("--witness", &it.name);
        let node = self.residents[1..3].iter().fold(Node::new(), witness);
        through(&self.network, node.with("--threshold", "2")).started()
    }

    /// The last status of a join through these contacts.
    #[track_caller]
    fn join_through(&self, node: &Node, via: &[&String], until: &str) -> Value {
        let request = json!({"user": node.user("admin"), "via": via, "until": until});
        last_status(&node.in_room(&self.room_id, "join", request))
    }

    /// The residents agree, take their users' events and let a newcomer become one of them, both
    /// now and after a restart of all. `check` says what else must hold each time.
    fn assert_survives(&mut self, check: impl Fn(&Self)) {
        for restarts in [false, true] {
            if restarts {
                self.restart_all();
            }
            self.converge();
            check(self);
            let newcomer = self.newcomer();
            let status = self.join_through(&newcomer, &[&self.residents[0].name], "resident");
            assert_eq!(status["stage"], "resident", "{status}");
            self.residents.push(newcomer);
            for (resident, node) in self.residents.iter().enumerate() {
                let message = json!({"sender": self.admin(resident), "type": "m.room.message", "content": {}});
                eventually(|| {
                    let status = node.in_room(&self.room_id, "send", message.clone()).status;
                    assert!(matches!(status, 200 | 429 | 503), "{status}");
                    status == 200
                });
            }
            self.converge();
            check(self);
        }
    }
}
