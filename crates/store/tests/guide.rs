//! The server's guide says of every table and file of the data folder what becomes of it when the
//! disk is lost.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use roomstate_store::tables::{self, Fate};

fn read(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

/// The names in the first column of the guide's first table after these words.
fn listed_after(words: &str) -> BTreeSet<String> {
    let guide = read("docs/reference/data-folder.md");
    let lines = guide.split_once(words).unwrap().1.lines().skip_while(|it| !it.starts_with('|'));
    let cells = lines.map_while(|line| line.strip_prefix('|')?.split(" |").next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(Into::into).collect()
}

#[test]
fn the_guide_lists_every_table_under_its_fate() {
    for (words, fates) in [
        ("**Copied**", &[Fate::Copied, Fate::Refilled][..]),
        ("**Derived**", &[Fate::Derived]),
        ("**About this disk alone**", &[Fate::ThisDisk]),
    ] {
        let declared = tables::all().filter(|it| fates.contains(&it.fate()));
        let declared = BTreeSet::from_iter(declared.map(|it| it.to_string()));
        let differences =
            Vec::from_iter(declared.symmetric_difference(&listed_after(words)).cloned());
        assert!(
            differences.is_empty(),
            "{words} in docs/reference/data-folder.md: {differences:?}"
        );
    }
}

#[test]
fn the_guide_names_every_file_of_the_data_folder() {
    let (code, listed) = (read("crates/store/src/folder.rs"), listed_after("# The data folder"));
    for name in code.split("self.path.join(\"").skip(1).filter_map(|it| it.split('"').next()) {
        assert!(listed.iter().any(|it| it.split('/').next() == Some(name)), "{name}");
    }
}
