//! One pass from any JSON text to its canonical form.
//!
//! Tokens are copied as they are read. An object whose keys turn out to be in order, as nearly all
//! are, needs nothing more; any other is noted, and all those are put in order in one more pass.
//! Sorting each as it closes would go through its contents again for every object around it.

use std::collections::BTreeMap;
use std::ops::Range;

use smallvec::SmallVec;

use super::strings::{string, string_end, write_string};
use super::{JsonError, MAX_INTEGER, into_text};

/// Whether the text had only numbers that canonical JSON allows.
pub(super) enum Numbers {
    Canonical,
    Other,
}

/// Makes everything canonical that can be. Other numbers are copied, and reported.
pub(super) fn rewrite(text: &[u8], max_nesting: usize) -> Result<(String, Numbers), JsonError> {
    let text = str::from_utf8(text).map_err(|error| match error.error_len() {
        Some(_) => JsonError::Syntax(error.valid_up_to()),
        None => JsonError::Truncated,
    })?;
    let out = Vec::with_capacity(text.len());
    let (keys, unsorted) = Default::default();
    let mut rewriter = Rewriter { text, at: 0, out, numbers: Numbers::Canonical, keys, unsorted };
    rewriter.document(max_nesting)?;
    Ok((in_order(into_text(rewriter.out), &rewriter.unsorted), rewriter.numbers))
}

/// By where they start in the output, the objects whose keys may be out of order or repeated. Each has
/// its end, and its members in order.
type Unsorted = BTreeMap<usize, (usize, Vec<Range<usize>>)>;

fn in_order(text: String, unsorted: &Unsorted) -> String {
    if unsorted.is_empty() {
        return text;
    }
    let (mut out, mut left) = (String::with_capacity(text.len()), vec![("", 0..text.len())]);
    while let Some((punctuation, part)) = left.pop() {
        out.push_str(punctuation);
        let Some((&start, (end, members))) = unsorted.range(part.clone()).next() else {
            out.push_str(&text[part]);
            continue;
        };
        out.push_str(&text[part.start..start]);
        left.push(("}", *end..part.end));
        let members = members.iter().cloned().enumerate().rev();
        left.extend(members.map(|(number, member)| (if number == 0 { "{" } else { "," }, member)));
    }
    out
}

struct Rewriter<'a> {
    text: &'a str,
    at: usize,
    out: Vec<u8>,
    numbers: Numbers,
    /// Where the keys of the open objects are in the output.
    keys: SmallVec<[Range<usize>; 24]>,
    unsorted: Unsorted,
}

/// An array or object that has been opened and not yet closed.
struct Open<'a> {
    closer: u8,
    /// Where it starts in the output.
    start: usize,
    /// How many of the rewriter's keys belong to the objects around it.
    outer_keys: usize,
    last_key: Option<&'a [u8]>,
    /// False if its keys may be out of order or repeated.
    in_order: bool,
}

impl<'a> Rewriter<'a> {
    fn document(&mut self, max_nesting: usize) -> Result<(), JsonError> {
        let mut stack = SmallVec::<[Open; 8]>::new();
        loop {
            // A value must come, after its key if it is in an object.
            if let Some(open) = stack.last_mut().filter(|open| open.closer == b'}') {
                self.key(open)?;
            }
            if let Some(open) = self.scalar_or_open()? {
                if stack.len() == max_nesting {
                    return Err(JsonError::TooDeep);
                }
                if !self.accept(open.closer) {
                    stack.push(open);
                    continue;
                }
            }
            // A value has ended, and perhaps those around it.
            loop {
                let Some(open) = stack.last() else {
                    return if self.peek().is_none() { Ok(()) } else { Err(self.unexpected()) };
                };
                if self.accept(b',') {
                    break;
                }
                self.expect(open.closer)?;
                if !open.in_order {
                    self.note_unsorted(open);
                }
                self.keys.truncate(open.outer_keys);
                stack.pop();
            }
        }
    }

    fn key(&mut self, open: &mut Open<'a>) -> Result<(), JsonError> {
        if self.peek() != Some(b'"') {
            return Err(self.unexpected());
        }
        // Escapes do not sort as what they stand for, so such a key leaves the order in doubt.
        let (start, key) = (self.out.len(), self.string()?);
        self.keys.push(start..self.out.len());
        open.in_order &= open.last_key < key;
        open.last_key = key;
        self.expect(b':')
    }

    fn scalar_or_open(&mut self) -> Result<Option<Open<'a>>, JsonError> {
        match self.peek() {
            Some(b'"') => drop(self.string()?),
            Some(opener @ (b'[' | b'{')) => {
                let closer = if opener == b'[' { b']' } else { b'}' };
                let (start, outer_keys) = (self.out.len(), self.keys.len());
                let open = Open { closer, start, outer_keys, last_key: None, in_order: true };
                self.copy(1);
                return Ok(Some(open));
            }
            Some(b'-' | b'0'..=b'9') => self.number()?,
            _ => {
                let rest = &self.text[self.at..];
                let word =
                    ["true", "false", "null"].into_iter().find(|word| rest.starts_with(word));
                self.copy(word.ok_or_else(|| self.unexpected())?.len());
            }
        }
        Ok(None)
    }

    /// Rewrites a string, and returns its text if it has no escapes.
    #[inline]
    fn string(&mut self) -> Result<Option<&'a [u8]>, JsonError> {
        let start = self.at;
        let end = string_end(self.text.as_bytes(), start).ok_or(JsonError::Truncated)?;
        if end.plain {
            self.copy(end.at - start);
            return Ok(Some(&self.text.as_bytes()[start + 1..end.at - 1]));
        }
        let text = string(&self.text[start..end.at]).ok_or(JsonError::Syntax(start))?;
        write_string(&text, &mut self.out);
        self.at = end.at;
        Ok(None)
    }

    fn number(&mut self) -> Result<(), JsonError> {
        let rest = &self.text[self.at..];
        let is_part = |byte: &u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
        let number = &rest[..rest.bytes().take_while(is_part).count()];
        let digits = number.strip_prefix('-').unwrap_or(number);
        let is_minimal = digits == "0" || digits.starts_with(|first| matches!(first, '1'..='9'));
        if number == "-0" {
            self.at += 1;
            self.copy(1);
            return Ok(());
        }
        if !(is_minimal && digits.parse().is_ok_and(|size: i64| size <= MAX_INTEGER)) {
            let checked = serde_json::from_str::<serde::de::IgnoredAny>(number);
            checked.map_err(|_| JsonError::Syntax(self.at))?;
            self.numbers = Numbers::Other;
        }
        self.copy(number.len());
        Ok(())
    }

    /// Notes the order of the object that the output ends with. Of equal keys, the last stays.
    fn note_unsorted(&mut self, open: &Open) {
        let (keys, end) = (&self.keys[open.outer_keys..], self.out.len());
        let ends = keys.iter().skip(1).map(|next| next.start - 1).chain([end - 1]);
        let mut sorted = BTreeMap::new();
        for (key, end) in keys.iter().zip(ends) {
            sorted.insert(
                str::from_utf8(&self.out[key.clone()]).ok().and_then(string),
                key.start..end,
            );
        }
        self.unsorted.insert(open.start, (end, sorted.into_values().collect()));
    }

    /// The next byte that is not white space.
    #[inline]
    fn peek(&mut self) -> Option<u8> {
        loop {
            match *self.text.as_bytes().get(self.at)? {
                b' ' | b'\t' | b'\n' | b'\r' => self.at += 1,
                byte => return Some(byte),
            }
        }
    }

    #[inline]
    fn accept(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        if found {
            self.out.push(byte);
            self.at += 1;
        }
        found
    }

    #[inline]
    fn expect(&mut self, byte: u8) -> Result<(), JsonError> {
        if self.accept(byte) { Ok(()) } else { Err(self.unexpected()) }
    }

    #[inline]
    fn copy(&mut self, len: usize) {
        self.out.extend_from_slice(&self.text.as_bytes()[self.at..self.at + len]);
        self.at += len;
    }

    fn unexpected(&self) -> JsonError {
        if self.at == self.text.len() { JsonError::Truncated } else { JsonError::Syntax(self.at) }
    }
}
