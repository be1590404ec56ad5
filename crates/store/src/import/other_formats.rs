//! Telling an admin what is wrong with a file that has events, but not as JSON.

/// The format of a file that begins like this, and the way out of it.
pub(super) fn advice(start: &[u8]) -> &'static str {
    let has = |part: &[u8]| start.windows(part.len()).any(|it| it == part);
    match start.trim_ascii_start() {
        [0x1f, 0x8b, ..] => "it is compressed with gzip: unpack it with `gunzip`",
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0xfd, b'7', b'z', ..] | [b'P', b'K', 3, 4, ..] => {
            "it is compressed: unpack it first"
        }
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'{' | b'[', 0, ..] | [0, b'{' | b'[', ..] => {
            "it is in UTF-16: convert it with `iconv -f UTF-16 -t UTF-8`"
        }
        [b'`', b'`', b'`', ..] => "it is inside a Markdown fence: delete the lines with ```",
        _ if has(br#""{"""#) => "it is CSV: export the JSON column alone, as `psql -At` does",
        _ if [&b"|{\""[..], b"| {\"", b"\t{\"", br#""{\""#].into_iter().any(has) => {
            "its events are a column of a table: export that alone, as `psql -At` or `sqlite3` does"
        }
        _ => "expected one PDU as JSON on each line",
    }
}
