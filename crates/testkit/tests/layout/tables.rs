//! The server's guide says of every table and file of the data folder what becomes of it when the
//! disk is lost.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use super::{crates, sources_in};

const CRATES_WITH_TABLES: [&str; 6] = ["store", "node", "matrix", "users", "client", "server"];
/// What precedes the name of a table that is written.
const WRITES: [&str; 3] = [".put(", ".put_soon(", ".each("];

/// The values of the constants that name a table in one crate's sources.
fn tables_in(sources: &[String]) -> BTreeSet<String> {
    let code = sources.iter().map(|it| it.split("#[cfg(test)]\nmod tests {").next().unwrap());
    let code = String::from_iter(code);
    let dense = String::from_iter(code.split_whitespace());
    let lists =
        dense.split("TABLES:").skip(1).filter_map(|it| it.split_once("=[")?.1.split(']').next());
    let listed = Vec::from_iter(lists.flat_map(|list| list.split(',')));
    let table = |line: &str| {
        let (name, value) = line.split_once("const ")?.1.split_once(": &str = \"")?;
        let is_written = WRITES.iter().any(|call| dense.contains(&format!("{call}{name},")));
        let is_table = is_written
            || name.ends_with("TABLE")
            || listed.contains(&name)
            || value.starts_with("member ");
        is_table.then(|| value.trim_end_matches("\";").into())
    };
    code.lines().filter_map(table).collect()
}

fn read(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

/// The names in the first column of the tables under one of the guide's headings.
fn listed_under(heading: &str) -> BTreeSet<String> {
    let guide = read("docs/reference/data-folder.md");
    let section = guide.split_once(heading).unwrap().1.split("\n#").next().unwrap();
    let cells = section.lines().filter_map(|line| line.strip_prefix("| ")?.split(" |").next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(Into::into).collect()
}

#[test]
fn the_guide_says_of_every_table_whether_it_is_copied_or_derived() {
    let with_tables =
        crates().into_iter().filter(|(name, _)| CRATES_WITH_TABLES.contains(&&**name));
    let tables = with_tables.flat_map(|(_, folder)| tables_in(&sources_in(&folder.join("src"))));
    let (tables, listed) = (BTreeSet::from_iter(tables), listed_under("# What survives a disk"));
    let differences = Vec::from_iter(tables.symmetric_difference(&listed));
    assert!(
        differences.is_empty(),
        "see \"What survives a disk\" in docs/reference/data-folder.md: {differences:?}"
    );
}

#[test]
fn the_guide_names_every_file_of_the_data_folder() {
    let (code, listed) = (read("crates/store/src/folder.rs"), listed_under("# The data folder"));
    for name in code.split("self.path.join(\"").skip(1).filter_map(|it| it.split('"').next()) {
        assert!(listed.iter().any(|it| it.split('/').next() == Some(name)), "{name}");
    }
}

#[test]
fn a_table_is_found_by_its_name_or_by_its_use() {
    let source = "const A_TABLE: &str = \"a\";\nconst B: &str = \"b\";\nconst C: &str = \"c\";\nit.put(\n  B, key)";
    assert_eq!(tables_in(&[source.into()]), BTreeSet::from(["a".into(), "b".into()]));
}
