//! What the fuzz targets share. The first byte of an input chooses the room version.

use std::sync::LazyLock;

use roomstate_lab::tamper::Target;

/// A hostile room of each version.
pub static TARGETS: LazyLock<[Target; 3]> =
    LazyLock::new(|| [0, 1, 2].map(|seed| Target::new(seed, 20).expect("these rooms have merges")));
