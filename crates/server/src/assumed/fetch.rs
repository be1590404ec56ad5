//! Taking a state or a copy from another server, through Matrix's ordinary endpoints.

use axum::http::StatusCode;
use roomstate_event::{EventId, Pdu, ServerName};
use roomstate_federation::{ClientError, HostPort, MatrixError};
use roomstate_matrix::{Matrix, RemoteHistory};
use roomstate_node::{LiveRoom, Priority, RoomHandle, Source};

const EVENTS_AT_ONCE: usize = 1024;

/// The server that the operator has named.
pub(super) struct Holder<'a> {
    history: RemoteHistory<'a>,
}

impl<'a> Holder<'a> {
    pub fn new(
        matrix: &'a Matrix,
        room: &'a RoomHandle,
        holder: &'a ServerName,
    ) -> Result<Self, MatrixError> {
        HostPort::parse(holder)
            .ok_or_else(|| MatrixError::invalid_param("`from` names no server"))?;
        Ok(Self { history: RemoteHistory { matrix, room, holder } })
    }

    /// Asks the server for the state before an event. The events of that state are saved like any
    /// others: their signatures are checked, and they wait for their ancestors.
    pub async fn state(&self, at: EventId) -> Result<Vec<EventId>, MatrixError> {
        let [state, chain] = self.history.state_ids(at).await.map_err(|it| self.failure(it))?;
        if self.lacks_any([&state[..], &chain].concat()).await? {
            self.save(self.history.state(at).await).await?;
        }
        if self.lacks_any(vec![at]).await? {
            self.save(self.history.event(at).await).await?;
        }
        let cited =
            move |room: &mut LiveRoom| Ok(room.event(&at)?.map(|it| it.auth_events().into()));
        let cited = self.history.room.run(Priority::Bulk, cited).await?;
        if self.lacks_any(cited.unwrap_or_default()).await? {
            self.save(self.history.auth_chain(at).await).await?;
        }
        self.history.matrix.sync.room(self.history.room).ask_for_ancestors(self.history.holder);
        Ok(state)
    }

    /// Asks the server for its copy of an event, which is not checked here.
    pub async fn copy(&self, id: EventId) -> Result<Pdu, MatrixError> {
        let events = self.history.event(id).await.map_err(|it| self.failure(it))?;
        events.into_iter().next().ok_or_else(|| self.failure("it sent no event"))
    }

    async fn lacks_any(&self, ids: Vec<EventId>) -> Result<bool, MatrixError> {
        let job = move |room: &mut LiveRoom| Ok(ids.iter().any(|id| !room.holds(id)));
        Ok(self.history.room.run(Priority::Bulk, job).await?)
    }

    /// The operator has asked for these, so they take up no stranger's allowance. Any that do not
    /// count show as missing in the assumption's standing.
    async fn save(&self, events: Result<Vec<Pdu>, ClientError>) -> Result<(), MatrixError> {
        let (matrix, events) = (self.history.matrix, events.map_err(|it| self.failure(it))?);
        matrix.intake.redacted.note_among(&events);
        for some in events.chunks(EVENTS_AT_ONCE) {
            let signed = matrix.sync.keep_signed(some.into(), self.history.holder);
            matrix.intake.submit(Source::Operator, Priority::Bulk, signed.await).await?;
        }
        Ok(())
    }

    fn failure(&self, error: impl std::fmt::Display) -> MatrixError {
        let message = format!("{}: {error}", self.history.holder);
        MatrixError::new(StatusCode::BAD_GATEWAY, "M_UNKNOWN", message)
    }
}
