//! Two settings of glibc's allocator, which are worth 150 MiB in a large room.
//!
//! By default, once a large block has been freed, blocks of up to 32 MiB come from the heap. A room's
//! growing columns and the tables of its merges then leave holes there that are never given back.
//! So a block of 1 MiB or more is a mapping of its own. Smaller ones are made and freed for every
//! request, and the heap keeps a little slack so that those touch no fresh pages.

/// Starts this program afresh, in the same process, with the settings in its environment. Without
/// unsafe code there is no other way to make them. Returns if they are there already, or if that fails.
pub fn restart_with_large_blocks_mapped() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    {
        use std::os::unix::process::CommandExt;
        use std::{env, process::Command};

        const SETTING: &str = "MALLOC_MMAP_THRESHOLD_";
        const MARK: &str = "RESTARTED_BY_ROOMSTATE";
        let mut arguments = env::args_os();
        if let (None, Ok(program), Some(name)) =
            (env::var_os(SETTING), env::current_exe(), arguments.next())
            // A program with more rights than its caller has the setting taken from it again.
            && env::var_os(MARK).is_none()
        {
            let mut command = Command::new(program);
            command.env(SETTING, "1048576").env("MALLOC_TRIM_THRESHOLD_", "2097152");
            let _ = command.arg0(name).args(arguments).env(MARK, "").exec();
        }
    }
}
