//! Checks the rules of `ARCHITECTURE.md` on what may depend on what.
//!
//! Each rule is a function that lists its violations. One test runs it on the workspace, and
//! another on a small example that breaks it.

mod links;
mod modules;

use std::fs;
use std::path::{Path, PathBuf};

use modules::Modules;

/// A crate may depend only on those before it.
const ORDER: &str = "event trie rules resolve hosted certificate wasm room explain protocol testkit \
                     store offline federation node matrix users client api server sandbox cli lab";

/// What a crate must not know, although it comes earlier.
const KEPT_APART: &[(&str, &str)] = &[
    ("trie", "event"),
    ("store", "protocol testkit"),
    ("offline", "protocol testkit"),
    ("federation", "room store offline testkit"),
    ("node", "offline testkit"),
    ("matrix", "store testkit"),
    ("users", "matrix testkit"),
    ("client", "room store matrix testkit"),
    ("api", "matrix users client testkit"),
    ("server", "testkit"),
];

/// These have no I/O, no clock and no global randomness.
const PURE: &str = "event trie rules resolve hosted certificate wasm room explain protocol";

/// The libraries that the pure crates may use. None of them needs a socket, a file or a runtime.
const PURE_LIBRARIES: &str = "base64 curve25519-dalek ed25519-dalek foldhash hashbrown itoa rand \
                              rand_chacha rayon serde serde_json sha2 smallvec thiserror utoipa";

/// The beginnings of the paths that the pure crates must not name.
const IMPURE_PATHS: &str = "std::fs std::env std::process std::thread std::io::std std::net::Tcp \
                            std::net::Udp std::net::ToSocketAddrs std::time::Instant \
                            std::time::SystemTime rand::rng rand::random";

fn lists(list: &str, word: &str) -> bool {
    list.split_whitespace().any(|it| it == word)
}

/// The name and the folder of each crate in the workspace.
fn crates() -> Vec<(String, PathBuf)> {
    let folders = fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..")).unwrap();
    let named = |it: fs::DirEntry| (it.file_name().into_string().unwrap(), it.path());
    folders
        .map(Result::unwrap)
        .filter(|it| it.path().join("Cargo.toml").exists())
        .map(named)
        .collect()
}

/// What is wrong with a crate's dependencies. Those of its tests are free.
fn forbidden_dependencies(name: &str, manifest: &str) -> Vec<String> {
    let rank = |name: &str| ORDER.split_whitespace().position(|it| it == name);
    if rank(name).is_none() {
        return vec![format!("{name} has no place in the order of crates")];
    }
    let manifest: toml::Table = manifest.parse().unwrap();
    let targets = manifest.get("target").and_then(toml::Value::as_table);
    let targets = targets.into_iter().flat_map(|it| it.values().filter_map(toml::Value::as_table));
    let tables = targets.chain([&manifest]).filter_map(|it| it.get("dependencies")?.as_table());
    let is_forbidden = |dependency: &&String| match dependency.strip_prefix("roomstate-") {
        Some(other) => {
            rank(other) > rank(name)
                || KEPT_APART.iter().any(|&(it, others)| it == name && lists(others, other))
        }
        None => lists(PURE, name) && !lists(PURE_LIBRARIES, dependency),
    };
    let forbidden = tables.flat_map(toml::Table::keys).filter(is_forbidden);
    forbidden.map(|dependency| format!("{name} depends on {dependency}")).collect()
}

fn impure_paths(modules: &Modules) -> Vec<String> {
    let is_impure = |path: &String| {
        !path.starts_with("rand::rngs::Std")
            && IMPURE_PATHS.split_whitespace().any(|it| path.starts_with(it))
    };
    modules.paths().filter(is_impure).collect()
}

/// These make up their own events, or hand them to ruma's resolver.
const MAY_USE_SERDE_JSON_FOR_EVENTS: &str = "testkit lab";

/// The paths that would have `serde_json` look into an event, or sign what it has made of one.
fn other_readers(modules: &Modules) -> Vec<String> {
    let names = ["RawValue", "to_raw_value", "sign_json", "verify_json"];
    let is_other = |path: &String| {
        !path.contains("signed_json") && path.split("::").any(|name| names.contains(&name))
    };
    modules.paths().filter(is_other).collect()
}

/// The statements that hand the text of an event or of a key document to `serde_json`.
fn reparsed(source: &str) -> Vec<String> {
    let texts = [".to_json()", ".content", ".json()"];
    let code = source.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
    let calls = code.split("serde_json::from_").skip(1).filter_map(|it| it.split(';').next());
    calls.filter(|call| texts.iter().any(|it| call.contains(it))).map(Into::into).collect()
}

/// The Rust files below a folder, but for those of tests.
fn sources_in(folder: &Path) -> Vec<String> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => sources_in(&path),
        false => Vec::from_iter(fs::read_to_string(path).ok()),
    };
    let is_code =
        |it: &PathBuf| it.extension().is_none_or(|it| it == "rs") && !it.ends_with("tests.rs");
    paths.filter(is_code).flat_map(read).collect()
}

/// Fails with the violations of a rule, which is given each crate's name and folder.
#[track_caller]
fn assert_holds(rule: impl Fn(&str, &Path) -> Vec<String>) {
    let in_crate = |(name, folder): (String, PathBuf)| {
        rule(&name, &folder).into_iter().map(move |it| format!("crates/{name}: {it}"))
    };
    let violations = Vec::from_iter(crates().into_iter().flat_map(in_crate));
    assert!(violations.is_empty(), "see ARCHITECTURE.md:\n{}", violations.join("\n"));
}

#[test]
fn dependencies_point_up_the_code_map() {
    assert_holds(|name, folder| {
        forbidden_dependencies(name, &fs::read_to_string(folder.join("Cargo.toml")).unwrap())
    });
}

#[test]
fn the_pure_crates_have_no_io_and_no_clock_and_no_global_randomness() {
    assert_holds(|name, folder| match lists(PURE, name) {
        true => impure_paths(&Modules::read(&folder.join("src"))),
        false => Vec::new(),
    });
}

#[test]
fn events_and_key_documents_have_one_reader() {
    assert_holds(|name, folder| match lists(MAY_USE_SERDE_JSON_FOR_EVENTS, name) {
        true => Vec::new(),
        false => {
            let (src, mut found) = (folder.join("src"), Vec::new());
            found.extend(other_readers(&Modules::read(&src)));
            found.extend(sources_in(&src).iter().flat_map(|source| reparsed(source)));
            found
        }
    });
    assert_eq!(reparsed("let it: Value = serde_json::from_str(event.content())?;").len(), 1);
    let carrier = "use serde_json::value::RawValue; struct Page(Vec<Box<RawValue>>);";
    assert!(!other_readers(&Modules::parse([("lib.rs", carrier)])).is_empty());
}

#[test]
fn no_crate_has_a_cycle_of_modules_at_any_depth() {
    assert_holds(|_, folder| Modules::read(&folder.join("src")).cycles());
}

#[test]
fn a_type_s_methods_are_in_its_own_module() {
    assert_holds(|_, folder| Modules::read(&folder.join("src")).stray_methods());
}

#[test]
fn forbidden_dependencies_are_noticed() {
    for (name, manifest, violations) in [
        ("node", "[dependencies]\nroomstate-store = '1'\ntokio = '1'", 0),
        ("node", "[dev-dependencies]\nroomstate-matrix = '1'", 0),
        ("node", "[dependencies]\nroomstate-matrix = '1'", 1),
        ("federation", "[dependencies]\nroomstate-room = '1'", 1),
        ("protocol", "[target.'cfg(unix)'.dependencies]\ntokio = '1'", 1),
        ("unheard-of", "", 1),
    ] {
        assert_eq!(forbidden_dependencies(name, manifest).len(), violations, "{name}: {manifest}");
    }
}

#[test]
fn a_clock_is_noticed_outside_tests() {
    let found = |text| impure_paths(&Modules::parse([("lib.rs", text)]));
    assert_eq!(found("use std::time::{Duration, Instant};"), ["std::time::Instant"]);
    assert_eq!(found("use std::time; fn f() { time::Instant::now(); }").len(), 1);
    assert!(found("#[cfg(test)] mod tests { use std::time::Instant; }").is_empty());
}

#[test]
fn a_cycle_is_noticed_inside_a_module() {
    let with = |second| {
        Modules::parse([
            ("lib.rs", "mod a;"),
            ("a/mod.rs", "mod b; mod c; pub use b::B; pub struct A(B);"),
            ("a/b.rs", "pub struct B(super::c::C);"),
            ("a/c.rs", second),
        ])
    };
    assert!(with("use super::A;").cycles().is_empty());
    assert_eq!(with("use super::B;").cycles(), ["a::b uses a::c", "a::c uses a::b"]);
}

#[test]
fn a_cycle_is_noticed_through_re_exports_and_children() {
    let with = |child| {
        Modules::parse([
            ("lib.rs", "mod a; mod b; pub use a::A;"),
            ("a.rs", "pub struct A; fn f() { crate::b::g(); }"),
            ("b/mod.rs", "mod child; pub fn g() {}"),
            ("b/child.rs", child),
        ])
    };
    assert!(with("use super::g;").cycles().is_empty());
    assert_eq!(with("use crate::A;").cycles(), ["a uses b", "b uses a"]);
    assert_eq!(with("use super::super::a::{self};").cycles().len(), 2);
    assert_eq!(with("use crate::A; impl A {}").stray_methods().len(), 1);
    assert!(with("use crate::A; impl Clone for A {}").stray_methods().is_empty());
}
