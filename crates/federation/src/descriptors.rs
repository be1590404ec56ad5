//! Keeping file descriptors for the files, however many connections there are.
//!
//! The system always hands out the lowest free descriptor. So its number shows how full the table is, and nothing
//! needs to be counted: whoever gets one beyond its [`Reach`] does not keep it.

use std::io;

use tokio::net::TcpStream;

/// How much of the table may be full when something takes a descriptor to keep.
#[derive(Clone, Copy)]
pub enum Reach {
    /// Seven eighths, for the connections that anybody can open.
    Callers,
    /// Fifteen sixteenths, for rooms and our own connections. The rest is for files that are open for a moment.
    Own,
}

impl Reach {
    /// Whether a file or a socket may stay open.
    #[cfg(unix)]
    pub fn covers(self, opened: &impl std::os::fd::AsRawFd) -> bool {
        let limit = limit();
        let kept = match self {
            Self::Callers => limit / 8,
            Self::Own => limit / 16,
        };
        usize::try_from(opened.as_raw_fd()).is_ok_and(|number| number < limit - kept)
    }

    /// Whether a file or a socket may stay open.
    #[cfg(not(unix))]
    pub fn covers<T>(self, _opened: &T) -> bool {
        true
    }
}

/// How many descriptors the process may have.
pub fn limit() -> usize {
    #[cfg(unix)]
    if let Ok((limit, _)) = rlimit::Resource::NOFILE.get() {
        return limit.try_into().unwrap_or(usize::MAX);
    }
    usize::MAX
}

/// Whether an error says that the process or the system has none left.
pub fn are_lacking(error: &io::Error) -> bool {
    const TOO_MANY_OPEN_FILES: [i32; 2] = [23, 24];
    error.raw_os_error().is_some_and(|code| TOO_MANY_OPEN_FILES.contains(&code))
}

/// Moves an accepted connection to a descriptor that callers may keep, and does `make_room` until one is free
/// or the connection `is_exempt`.
pub(crate) async fn within_reach<F: Future<Output = ()>>(
    accepted: TcpStream,
    is_exempt: impl Fn() -> bool,
    make_room: impl Fn() -> F,
) -> io::Result<TcpStream> {
    if Reach::Callers.covers(&accepted) {
        return Ok(accepted);
    }
    let accepted = accepted.into_std()?;
    while !is_exempt() {
        if let Some(moved) = accepted.try_clone().ok().filter(|it| Reach::Callers.covers(it)) {
            return TcpStream::from_std(moved);
        }
        make_room().await;
    }
    TcpStream::from_std(accepted)
}
