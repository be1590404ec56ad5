//! One setting of glibc's allocator, which is worth 150 MiB in a large room.
//!
//! By default, once a large block has been freed, blocks of up to 32 MiB come from the heap. A room's
//! growing columns and the tables of its merges then leave holes there that are never given back.

/// Starts this program afresh, in the same process, with the setting in its environment. Without
/// unsafe code there is no other way to make it. Returns if it is there already, or if that fails.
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
            let _ = command.arg0(name).args(arguments).env(SETTING, "262144").env(MARK, "").exec();
        }
    }
}
