//! The servers of a generated room, and the names of their users.

use rand::Rng;
use roomstate_event::{Keys, SigningKey};
use sha2::{Digest, Sha256};

/// The servers of a generated room, largest first. Anyone who knows the seed can sign as them.
pub struct Servers {
    signing_keys: Vec<SigningKey>,
    /// The summed weights of the servers up to each one.
    weights: Vec<u64>,
}

impl Servers {
    /// The `count` servers of the rooms made from `seed`.
    pub fn new(seed: u64, count: usize) -> Self {
        let signing_keys = (0..count).map(|server| signing_key(seed, server)).collect();
        // Sizes follow Zipf's law, but for one flagship that is larger still, as in real Matrix.
        let weight = |server: u64| if server == 0 { 4 << 30 } else { (1 << 30) / (server + 1) };
        let weights = (0..count as u64)
            .scan(0, |sum, server| {
                *sum += weight(server);
                Some(*sum)
            })
            .collect();
        Self { signing_keys, weights }
    }

    /// A random server, each as likely as its share of the users.
    pub fn pick(&self, random: &mut impl Rng) -> usize {
        let point = random.random_range(0..self.weights[self.weights.len() - 1]);
        self.weights.partition_point(|&sum| sum <= point)
    }

    /// The side of the partition that a server is on: 0 or 1.
    pub fn side(server: usize) -> usize {
        server % 2
    }

    /// A server's name.
    pub fn name(&self, server: usize) -> &str {
        self.signing_keys[server].server()
    }

    /// Every server's signing key, by the server's number.
    pub fn signing_keys(&self) -> &[SigningKey] {
        &self.signing_keys
    }

    /// Every server's public key.
    pub fn keys(&self) -> Keys {
        let mut keys = Keys::default();
        for key in &self.signing_keys {
            keys.insert(key.server(), key.key_id(), key.verifying_key());
        }
        keys
    }
}

fn signing_key(seed: u64, server: usize) -> SigningKey {
    let secret: [u8; 32] = Sha256::digest(format!("roomstate-lab key {seed} {server}")).into();
    let name = format!("{}{server}.example", word(u64::from(secret[0]) * 257 + server as u64, 3));
    SigningKey::from_seed(&name, &format!("ed25519:a_{}", word(secret[1].into(), 2)), secret)
}

/// Something pronounceable, from the low bits of `bits`.
pub(super) fn word(mut bits: u64, syllables: usize) -> String {
    let mut word = String::with_capacity(2 * syllables);
    for _ in 0..syllables {
        word.push(b"bcdfghklmnprstvz"[bits as usize % 16] as char);
        word.push(b"aeio"[bits as usize / 16 % 4] as char);
        bits /= 64;
    }
    word
}

/// The local part of a user's ID. Multiplying by an odd number permutes, so no two are alike.
pub(super) fn localpart(user: usize) -> String {
    let scrambled = (user as u32).wrapping_mul(0x9e37_79b1);
    format!("{}{}", word((scrambled >> 8).into(), 4), scrambled & 0xff)
}
