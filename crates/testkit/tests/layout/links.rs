//! Checks that the documents' links lead somewhere, and that the documents named in code exist.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

/// The folders at the top of the repository that hold our own text.
const FOLDERS: &str = ".ci crates dist docs fuzz journal python tools";

/// What builds and installers leave in those folders.
const GENERATED: &str = "target build node_modules corpus .venv";

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

/// Every text file of the repository, with its contents.
fn texts() -> Vec<(PathBuf, String)> {
    let (root, mut texts) = (root(), Vec::new());
    let mut folders = vec![root.clone()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(&folder).unwrap().map(Result::unwrap) {
            let name = entry.file_name().into_string().unwrap();
            let is_ours = folder != root || crate::lists(FOLDERS, &name);
            let kind = entry.file_type().unwrap();
            if kind.is_dir() && is_ours && !crate::lists(GENERATED, &name) {
                folders.push(entry.path());
            } else if kind.is_file() {
                texts.extend(fs::read_to_string(entry.path()).map(|text| (entry.path(), text)));
            }
        }
    }
    texts
}

/// The anchors that a forge makes of a page's headings.
fn anchors(page: &str) -> Vec<String> {
    let (mut anchors, mut heading, mut seen) = (Vec::new(), String::new(), HashMap::new());
    for event in Parser::new(page) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = heading.to_lowercase().replace(' ', "-");
                anchor.retain(|it| it.is_alphanumeric() || "-_".contains(it));
                let earlier = *seen.entry(anchor.clone()).and_modify(|it| *it += 1).or_insert(0);
                anchors.push(if earlier == 0 { anchor } else { format!("{anchor}-{earlier}") });
            }
            _ => {}
        }
    }
    anchors
}

/// The relative links of a page in `folder` whose file or heading does not exist.
fn broken_links(folder: &Path, page: &str) -> Vec<String> {
    let is_broken = |link: &String| {
        let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
        let path = folder.join(file);
        if !path.exists() || anchor.is_empty() {
            return !path.exists();
        }
        let target = if file.is_empty() { Ok(page.into()) } else { fs::read_to_string(path) };
        !anchors(&target.unwrap_or_default()).iter().any(|it| it == anchor)
    };
    let links = Parser::new_ext(page, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    });
    links.map(String::from).filter(|it| !it.contains(':')).filter(is_broken).collect()
}

/// The pages that a text names by their path from the top of the repository, and that do not exist.
fn missing_pages(text: &str) -> Vec<String> {
    let words = text.split(|it: char| !it.is_alphanumeric() && !"/-_.".contains(it));
    let pages = words.map(|it| it.trim_end_matches('.')).filter(|it| {
        (it.starts_with("docs/") || it.starts_with("journal/")) && it.ends_with(".md")
    });
    pages.filter(|it| !root().join(it).exists()).map(String::from).collect()
}

#[test]
fn every_link_leads_somewhere() {
    let mut broken = Vec::new();
    for (path, text) in texts() {
        let mut targets = missing_pages(&text);
        if path.extension().is_some_and(|it| it == "md") {
            targets.extend(broken_links(path.parent().unwrap(), &text));
        }
        broken.extend(targets.iter().map(|it| format!("{}: {it}", path.display())));
    }
    assert!(broken.is_empty(), "broken links:\n{}", broken.join("\n"));
}

#[test]
fn broken_links_are_noticed() {
    let page = "# `A` b!\n# A b\n[1](#a-b) [2](#a-b-1) [3](#c) [4](README.md#roomstate) \
                [5](README.md#none) ![6](none.png) [7](https://matrix.org/none)";
    assert_eq!(broken_links(&root(), page), ["#c", "README.md#none", "none.png"]);
    assert_eq!(missing_pages(&format!("See docs/README.md and docs/{}.", "none.md")).len(), 1);
}
