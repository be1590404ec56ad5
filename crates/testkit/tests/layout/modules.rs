//! Which paths each module of a crate names, outside its tests and the arguments of macros.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path as FilePath, PathBuf};

use syn::visit::{self, Visit};
use syn::{Attribute, ItemImpl, ItemMod, ItemUse, Type, UseTree};

/// The segments of a path. One that is resolved and lies in the crate begins with `crate`.
type Path = Vec<String>;

/// A crate's modules, one for each file, by their resolved paths.
pub struct Modules(BTreeMap<Path, Module>);

/// All paths in here are as they were written.
#[derive(Default)]
struct Module {
    paths: Vec<Path>,
    /// What each imported name stands for.
    imports: BTreeMap<String, Path>,
    /// The types that have methods of their own here, as opposed to those of a trait.
    extended: Vec<Path>,
}

impl Modules {
    pub fn read(src: &FilePath) -> Self {
        let text = |file: PathBuf| {
            let name = file.strip_prefix(src).unwrap().to_str().unwrap().replace('\\', "/");
            (name, fs::read_to_string(file).unwrap())
        };
        let files = Vec::from_iter(rust_files(src).into_iter().map(text));
        Self::parse(files.iter().map(|(name, text)| (name.as_str(), text.as_str())))
    }

    /// Takes each file's name below `src`, and its text.
    pub fn parse<'a>(files: impl IntoIterator<Item = (&'a str, &'a str)>) -> Self {
        let mut modules = BTreeMap::<Path, Module>::new();
        for (name, text) in files {
            let segments = name.trim_end_matches(".rs").split('/');
            let segments = segments.filter(|it| !["lib", "main", "mod"].contains(it));
            let path = Path::from_iter(["crate"].into_iter().chain(segments).map(Into::into));
            if !path.iter().any(|it| it == "tests") {
                modules.entry(path).or_default().visit_file(&syn::parse_file(text).unwrap());
            }
        }
        Self(modules)
    }

    /// Every path that is named, resolved.
    pub fn paths(&self) -> impl Iterator<Item = String> {
        self.resolved(|module| &module.paths).map(|(_, path)| path.join("::"))
    }

    /// The uses between sibling modules, at any depth, that lie on a cycle. A module counts together
    /// with all that is below it, so it and its own children may use each other.
    pub fn cycles(&self) -> Vec<String> {
        let uses = self.resolved(|module| &module.paths).filter_map(|(from, to)| {
            let to = self.home_of(&to);
            let depth = from.iter().zip(to).position(|(ours, theirs)| ours != theirs)?;
            Some((from[1..=depth].join("::"), to[1..=depth].join("::")))
        });
        let uses = BTreeSet::from_iter(uses);
        let reaches = |start: &String, goal: &String| {
            let (mut seen, mut stack) = (BTreeSet::new(), vec![start.clone()]);
            while let Some(module) = stack.pop() {
                let used = uses.iter().filter(|(from, to)| *from == module && seen.insert(to));
                stack.extend(used.map(|(_, to)| to.clone()));
            }
            seen.contains(goal)
        };
        let cyclic = uses.iter().filter(|(from, to)| reaches(to, from));
        cyclic.map(|(from, to)| format!("{from} uses {to}")).collect()
    }

    /// The `impl` blocks that lie outside the top-level module of their type.
    pub fn stray_methods(&self) -> Vec<String> {
        let is_stray = |(module, path): &(&Path, Path)| {
            path[0] == "crate" && module.get(1) != self.home_of(path).get(1)
        };
        let stray = self.resolved(|module| &module.extended).filter(is_stray);
        stray
            .map(|(at, it)| format!("{} has methods of {}", at.join("::"), it.join("::")))
            .collect()
    }

    fn resolved(&self, pick: fn(&Module) -> &[Path]) -> impl Iterator<Item = (&Path, Path)> {
        self.0.iter().flat_map(move |(at, module)| {
            pick(module).iter().map(move |path| (at, self.resolve(at, path)))
        })
    }

    /// The module that defines what a resolved path names. It is empty outside the crate.
    fn home_of<'a>(&self, path: &'a [String]) -> &'a [String] {
        let prefixes = (1..=path.len()).map(|length| &path[..length]);
        prefixes.take_while(|it| self.0.contains_key(*it)).last().unwrap_or_default()
    }

    /// Follows imports and re-exports, from the module `at`, to where the item is defined.
    fn resolve(&self, at: &[String], path: &[String]) -> Path {
        let mut found = at.to_vec();
        for (index, name) in path.iter().enumerate() {
            let child = [&found[..], std::slice::from_ref(name)].concat();
            let import = self.0.get(&found).and_then(|module| module.imports.get(name));
            found = match (name.as_str(), import) {
                ("crate", _) => vec![name.clone()],
                ("self", _) => found,
                ("super", _) => found[..found.len() - 1].into(),
                _ if self.0.contains_key(&child) => child,
                (_, Some(import)) if import[0] != *name => self.resolve(&found, import),
                _ if index == 0 => vec![name.clone()],
                _ => child,
            };
        }
        found
    }
}

impl Module {
    fn import(&mut self, prefix: &[String], tree: &UseTree) {
        let with = |name: &syn::Ident| [prefix, &[name.to_string()]].concat();
        let (name, path) = match tree {
            UseTree::Path(it) => return self.import(&with(&it.ident), &it.tree),
            UseTree::Group(it) => return it.items.iter().for_each(|it| self.import(prefix, it)),
            UseTree::Glob(_) => return self.paths.push(prefix.into()),
            UseTree::Name(it) if it.ident == "self" => (prefix.last().cloned(), prefix.into()),
            UseTree::Name(it) => (Some(it.ident.to_string()), with(&it.ident)),
            UseTree::Rename(it) => (Some(it.rename.to_string()), with(&it.ident)),
        };
        self.imports.extend(name.map(|name| (name, path.clone())));
        self.paths.push(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_mod(&mut self, item: &ItemMod) {
        if !item.attrs.iter().any(is_cfg_test) {
            visit::visit_item_mod(self, item);
        }
    }

    fn visit_item_use(&mut self, item: &ItemUse) {
        self.import(&[], &item.tree);
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if let (None, Type::Path(it)) = (&item.trait_, &*item.self_ty) {
            self.extended.push(segments(&it.path));
        }
        visit::visit_item_impl(self, item);
    }

    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    fn visit_path(&mut self, path: &syn::Path) {
        // A single name is a local one, or has been counted where it was imported.
        if path.segments.len() > 1 {
            self.paths.push(segments(path));
        }
        visit::visit_path(self, path);
    }
}

fn segments(path: &syn::Path) -> Path {
    path.segments.iter().map(|it| it.ident.to_string()).collect()
}

fn is_cfg_test(attribute: &Attribute) -> bool {
    let is_test = |list: &syn::MetaList| list.tokens.to_string() == "test";
    attribute.path().is_ident("cfg") && attribute.meta.require_list().is_ok_and(is_test)
}

fn rust_files(folder: &FilePath) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let below = |path: PathBuf| if path.is_dir() { rust_files(&path) } else { vec![path] };
    entries.flat_map(below).filter(|it| it.extension().is_some_and(|it| it == "rs")).collect()
}
