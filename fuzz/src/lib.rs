//! What the fuzz targets share. The first byte of an input chooses the room version.

pub mod mangle;
pub mod servers;

use std::sync::LazyLock;

use roomstate_event::Pdu;
use roomstate_testkit::hostile;
use roomstate_testkit::tamper::Target;

/// A hostile room of each version. The last one's certificates have lists of citers.
pub static TARGETS: LazyLock<[Target; 3]> = LazyLock::new(|| {
    [0, 1, 149].map(|seed| Target::new(seed, 20).expect("these rooms have merges"))
});

/// The events of a hostile room of each version.
pub static ROOMS: LazyLock<[Vec<Pdu>; 3]> =
    LazyLock::new(|| [0, 1, 2].map(|seed| hostile::room_of(seed).pdus));
