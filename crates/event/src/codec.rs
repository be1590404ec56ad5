//! The building blocks of every binary format here. Each value has exactly one encoding.

/// Some bytes are not what the format says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(pub &'static str);

const TRUNCATED: DecodeError = DecodeError("the data ends too early");

/// A cursor over untrusted bytes.
#[derive(Clone, Debug)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Starts at the first byte.
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// One byte.
    #[inline]
    pub fn byte(&mut self) -> Result<u8, DecodeError> {
        self.array().map(|[byte]| byte)
    }

    /// An unsigned LEB128 number in its shortest form.
    #[inline]
    pub fn varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                    break;
                }
                return Ok(value);
            }
        }
        Err(DecodeError("a number is padded or too large"))
    }

    /// The next `N` bytes.
    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(*array)
    }

    /// The next `len` bytes.
    #[inline]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..len).ok_or(TRUNCATED)
    }

    /// Bytes that follow their length.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let len = self.count(usize::MAX)?;
        self.take(len)
    }

    /// UTF-8 that follows its length.
    #[inline]
    pub fn str(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.bytes()?).map_err(|_| DecodeError("a string is not UTF-8"))
    }

    /// The number of items that follow, each of a byte or more. It is safe to allocate for.
    #[inline]
    pub fn count(&mut self, max: usize) -> Result<usize, DecodeError> {
        match usize::try_from(self.varint()?) {
            Ok(count) if count > max => Err(DecodeError("a list is longer than its limit")),
            Ok(count) if count <= self.0.len() => Ok(count),
            _ => Err(TRUNCATED),
        }
    }

    /// Whether everything has been read.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What has not been read yet. It stays unread.
    #[inline]
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Fails unless everything has been read.
    #[inline]
    pub fn finish(&self) -> Result<(), DecodeError> {
        if self.is_empty() { Ok(()) } else { Err(DecodeError("there are bytes after the end")) }
    }
}

/// Writes what [`Reader`] reads.
pub trait Write {
    /// For [`Reader::varint`] and [`Reader::count`].
    fn put_varint(&mut self, value: u64);

    /// For [`Reader::bytes`]: the length, then the bytes.
    fn put_bytes(&mut self, bytes: &[u8]);

    /// For [`Reader::str`].
    #[inline]
    fn put_str(&mut self, text: &str) {
        self.put_bytes(text.as_bytes());
    }
}

impl Write for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.push(value as u8);
    }

    #[inline]
    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}
