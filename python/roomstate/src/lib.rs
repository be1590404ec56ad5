//! The Python module `roomstate`: [`roomstate_hosted`], with the names that it has in Rust.
//!
//! Every call that can take long releases the interpreter's lock, so run those in a thread.

mod joins;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use pyo3::{create_exception, pybacked::PyBackedStr};
use roomstate_hosted::{self as hosted, EventId, RoomVersion};

create_exception!(roomstate, Unsupported, PyException, "Another resolver must answer.");
create_exception!(roomstate, Panicked, PyException, "A bug in roomstate. Drop the room.");

/// Matrix state resolution for a homeserver that keeps its own events and states.
#[pymodule(name = "roomstate")]
fn initialise(module: &Bound<PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add("ROOM_VERSIONS", RoomVersion::ALL.map(RoomVersion::as_str))?;
    module.add("EMPTY", State(hosted::State::EMPTY))?;
    module.add("Unsupported", module.py().get_type::<Unsupported>())?;
    module.add("Panicked", module.py().get_type::<Panicked>())?;
    module.add_function(wrap_pyfunction!(joins::check_join_proof, module)?)?;
    module.add_function(wrap_pyfunction!(joins::check_attestation, module)?)?;
    module.add_function(wrap_pyfunction!(joins::is_state, module)?)?;
    module.add_class::<Room>()?;
    module.add_class::<State>()
}

/// A state of one room. It does not keep the room alive.
#[pyclass(frozen, from_py_object)]
#[derive(Clone, Copy)]
struct State(hosted::State);

/// The state events and the states of one room that the host has named so far.
#[pyclass(frozen)]
struct Room(Mutex<hosted::Room>);

/// `((type, state_key), old event ID, new event ID)`
type Difference = ((String, String), Option<String>, Option<String>);

#[pymethods]
impl Room {
    #[new]
    fn new(room_id: &str, version: &str) -> PyResult<Self> {
        let version = version.parse().map_err(unsupported)?;
        Ok(Self(Mutex::new(hosted::Room::new(room_id, version))))
    }

    /// Those of these events that cannot be part of a state yet.
    fn missing(&self, py: Python, events: Vec<PyBackedStr>) -> PyResult<Vec<String>> {
        self.run(py, |room| {
            let missing = ids(&events)?.into_iter().filter(|id| !room.contains(id));
            Ok(missing.map(|id| id.to_string()).collect())
        })
    }

    /// Adds accepted state events, as pairs of ID and JSON. Returns the auth events still wanted.
    fn add(&self, py: Python, events: Vec<(PyBackedStr, PyBackedStr)>) -> PyResult<Vec<String>> {
        self.run(py, |room| {
            let (mut given, mut wanted) = (Vec::new(), Vec::new());
            for (text, json) in &events {
                given.push(id(text)?);
                wanted.extend(room.add(id(text)?, json.as_bytes()).map_err(unsupported)?);
            }
            given.sort_unstable();
            wanted.sort_unstable();
            wanted.dedup();
            wanted.retain(|id| given.binary_search(id).is_err());
            Ok(wanted.iter().map(ToString::to_string).collect())
        })
    }

    /// The state that consists of these events.
    fn state(&self, py: Python, events: Vec<PyBackedStr>) -> PyResult<State> {
        self.run(py, |room| room.state(&ids(&events)?).map(State).map_err(unsupported))
    }

    /// `base` with `events` in it, and without the `(type, state_key)` pairs in `removed`.
    #[pyo3(signature = (base, events, removed = Vec::new()))]
    fn derive(
        &self,
        py: Python,
        base: State,
        events: Vec<PyBackedStr>,
        removed: Vec<(String, String)>,
    ) -> PyResult<State> {
        self.run(py, |room| {
            let removed: Vec<_> = removed.iter().map(|(kind, key)| (&**kind, &**key)).collect();
            room.derive(base.0, &ids(&events)?, &removed).map(State).map_err(unsupported)
        })
    }

    /// Resolves states by the room version's algorithm.
    fn resolve(&self, py: Python, states: Vec<State>) -> PyResult<State> {
        let states: Vec<_> = states.iter().map(|state| state.0).collect();
        self.run(py, |room| room.resolve(&states).map(State).map_err(unsupported))
    }

    /// Where two states differ: a list of `((type, state_key), old ID or None, new ID or None)`.
    fn diff(&self, py: Python, old: State, new: State) -> PyResult<Vec<Difference>> {
        self.run(py, |room| {
            let differences = room.diff(old.0, new.0).map_err(unsupported)?.into_iter().map(|it| {
                let [old, new] = [it.old, it.new].map(|id| id.map(|id| id.to_string()));
                ((it.event_type.into(), it.state_key.into()), old, new)
            });
            Ok(differences.collect())
        })
    }

    /// Whether the room must be dropped when the host redacts its own copy of one of these events.
    fn reads_unprotected_content(&self, py: Python, events: Vec<PyBackedStr>) -> PyResult<bool> {
        self.run(py, |room| Ok(ids(&events)?.iter().any(|id| room.reads_unprotected_content(id))))
    }

    /// Roughly how much memory the room takes. This waits for any call that is under way.
    fn bytes(&self, py: Python) -> PyResult<usize> {
        self.run(py, |room| Ok(room.bytes()))
    }
}

impl Room {
    /// A panic poisons the lock, so that nothing more is read from a room that it has left broken.
    fn run<T: Send>(
        &self,
        py: Python,
        job: impl FnOnce(&mut hosted::Room) -> PyResult<T> + Send,
    ) -> PyResult<T> {
        detached(py, || match self.0.lock() {
            Ok(mut room) => job(&mut room),
            Err(_) => Err(Panicked::new_err("an earlier call has panicked")),
        })
    }
}

/// Runs a job without the interpreter's lock. PyO3's own exception for a panic would get past
/// `except Exception`, so this raises [`Panicked`].
fn detached<T: Send>(py: Python, job: impl FnOnce() -> PyResult<T> + Send) -> PyResult<T> {
    py.detach(|| {
        catch_unwind(AssertUnwindSafe(job)).unwrap_or_else(|panic| {
            let text = panic.downcast_ref::<&str>().map(ToString::to_string);
            let text = text.or_else(|| panic.downcast_ref::<String>().cloned());
            Err(Panicked::new_err(text.unwrap_or_default()))
        })
    })
}

fn id(text: &str) -> PyResult<EventId> {
    text.parse().map_err(|_| unsupported(format!("{text:?} is no event ID")))
}

fn ids(texts: &[PyBackedStr]) -> PyResult<Vec<EventId>> {
    texts.iter().map(|text| id(text)).collect()
}

fn unsupported(error: impl ToString) -> PyErr {
    Unsupported::new_err(error.to_string())
}
