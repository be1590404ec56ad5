//! Per-room state of the layers above `rooms`, which this module stores without knowing it.

use std::any::Any;

/// At most one value of each type. There are few, so a list is searched.
#[derive(Default)]
pub(super) struct Slots(Vec<Box<dyn Any + Send>>);

impl Slots {
    /// The value of type `T`, which starts as its default.
    pub fn get<T: Any + Default + Send>(&mut self) -> &mut T {
        let index = self.0.iter().position(|slot| slot.is::<T>()).unwrap_or_else(|| {
            self.0.push(Box::new(T::default()));
            self.0.len() - 1
        });
        self.0[index].downcast_mut().expect("the slot was found by this type")
    }
}
