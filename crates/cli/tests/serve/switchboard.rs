//! A network that can be cut from outside the servers: each uses it as its outbound proxy.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::harness::Node;

#[derive(Clone, Default)]
pub struct Switchboard {
    /// The servers on one side of the partition. All others are on the other.
    apart: Arc<Mutex<HashSet<String>>>,
}

impl Switchboard {
    /// Routes all of a node's outbound connections through here.
    pub fn connect(&self, node: Node) -> Node {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let setting = format!("federation.proxy=http://{}", listener.local_addr().unwrap());
        let (board, from) = (self.clone(), node.name.clone());
        thread::spawn(move || {
            for caller in listener.incoming().flatten() {
                let (board, from) = (board.clone(), from.clone());
                thread::spawn(move || board.put_through(caller, from));
            }
        });
        node.with("--set", &setting)
    }

    /// Cuts these nodes off from the others. No nodes heals the network.
    pub fn split(&self, side: &[Node]) {
        *self.apart.lock().unwrap() = side.iter().map(|node| node.name.clone()).collect();
    }

    fn put_through(self, mut caller: TcpStream, from: String) -> io::Result<()> {
        let (mut head, mut byte) = (String::new(), [0]);
        while !head.ends_with("\r\n\r\n") {
            caller.read_exact(&mut byte)?;
            head.push(byte[0].into());
        }
        let ends = [from, head.split(' ').nth(1).unwrap().to_owned()];
        let called = TcpStream::connect(&ends[1])?;
        caller.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
        thread::scope(|scope| {
            scope.spawn(|| self.carry(&called, &caller, &ends));
            self.carry(&caller, &called, &ends)
        })
    }

    /// A cut connection stays open and silent for good, as when a firewall has forgotten it.
    fn carry(
        &self,
        mut from: &TcpStream,
        mut to: &TcpStream,
        ends: &[String; 2],
    ) -> io::Result<()> {
        let mut buffer = vec![0; 64 << 10];
        to.set_nodelay(true)?;
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let apart = self.apart.lock().unwrap().clone();
            if apart.contains(&ends[0]) != apart.contains(&ends[1]) {
                return io::copy(&mut from, &mut io::sink()).map(drop);
            }
            to.write_all(&buffer[..length])?;
        }
        to.shutdown(Shutdown::Write)
    }
}
