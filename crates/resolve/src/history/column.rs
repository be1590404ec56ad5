//! A list that only grows, and that another thread can go on reading meanwhile.

use std::ops::{Index, Range};
use std::sync::Arc;

/// The items up to the last [`share`](Self::share) are in one vector that is never changed, and the
/// later ones in another.
#[derive(Debug)]
pub struct Column<T> {
    shared: Arc<Vec<T>>,
    shared_len: usize,
    own: Vec<T>,
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T> From<Vec<T>> for Column<T> {
    fn from(own: Vec<T>) -> Self {
        Self { shared: Arc::default(), shared_len: 0, own }
    }
}

/// A clone has all its items to itself.
impl<T: Clone> Clone for Column<T> {
    fn clone(&self) -> Self {
        [&self.shared[..], &self.own].concat().into()
    }
}

impl<T: Clone> Column<T> {
    /// A column with the same items, for which hardly any are copied.
    pub fn share(&mut self) -> Self {
        if let Some(shared) = Arc::get_mut(&mut self.shared) {
            match shared.is_empty() {
                true => std::mem::swap(shared, &mut self.own),
                false => shared.extend(std::mem::take(&mut self.own)),
            }
            self.shared_len = shared.len();
        }
        Self { shared: self.shared.clone(), shared_len: self.shared_len, own: self.own.clone() }
    }
}

impl<T> Column<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.shared_len + self.own.len()
    }

    pub fn bytes(&self) -> usize {
        self.len() * size_of::<T>()
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        self.own.push(item);
    }

    #[inline]
    pub fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        self.own.extend(items);
    }

    /// The newest item, if it has not been shared.
    pub fn last_mut(&mut self) -> Option<&mut T> {
        self.own.last_mut()
    }
}

impl<T> Index<usize> for Column<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        match index.checked_sub(self.shared_len) {
            Some(index) => &self.own[index],
            None => &self.shared[index],
        }
    }
}

/// The items must have been added together, with no [`Column::share`] between them.
impl<T> Index<Range<usize>> for Column<T> {
    type Output = [T];

    #[inline]
    fn index(&self, range: Range<usize>) -> &[T] {
        match range.start.checked_sub(self.shared_len) {
            Some(start) => &self.own[start..range.end - self.shared_len],
            None => &self.shared[range],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shared_columns_grow_apart_and_keep_their_items() {
        let items = |column: &Column<u8>| Vec::from_iter((0..column.len()).map(|at| column[at]));
        let mut column = Column::from(vec![1, 2]);
        let mut first = column.share();
        column.extend([3, 4]);
        first.push(9);
        let second = column.share();
        assert_eq!((items(&first), items(&second)), (vec![1, 2, 9], vec![1, 2, 3, 4]));
        drop((first, second));
        column.push(5);
        assert_eq!(items(&column.share().clone()), [1, 2, 3, 4, 5]);
        assert_eq!((&column[2..4], &column[5..5], column.own.len()), (&[3, 4][..], &[][..], 0));
    }
}
