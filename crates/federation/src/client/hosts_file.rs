//! The addresses that `/etc/hosts` gives to names.
//!
//! The resolver's library has such a table too, but it takes kilobytes for each name, and still asks
//! the name servers for the family of addresses that a name lacks.

use std::collections::HashMap;
use std::net::IpAddr;

#[derive(Default)]
pub(super) struct HostsFile(HashMap<String, Vec<IpAddr>>);

impl HostsFile {
    /// Skips the lines that do not begin with an address.
    pub fn parse(bytes: &[u8]) -> Self {
        let mut table = Self::default();
        for line in String::from_utf8_lossy(bytes).lines() {
            let mut words = line.split('#').take(1).flat_map(str::split_whitespace);
            let Some(Ok(address)) = words.next().map(str::parse) else { continue };
            for name in words {
                table.0.entry(canonical(name)).or_default().push(address);
            }
        }
        table
    }

    pub fn addresses(&self, host: &str) -> Option<&[IpAddr]> {
        self.0.get(&canonical(host)).map(Vec::as_slice)
    }
}

fn canonical(name: &str) -> String {
    name.trim_end_matches('.').to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_the_addresses_of_all_its_lines_whatever_its_case() {
        let file =
            HostsFile::parse(b"10.0.0.1\tOne.test alias # \xff note\nnonsense x\n\n::1 one.test.");
        let count = |name| file.addresses(name).map(<[_]>::len);
        assert_eq!(["ONE.test.", "alias", "note", "x"].map(count), [Some(2), Some(1), None, None]);
    }
}
