// Preloaded into a server, this makes each fsync take SLOW_FSYNC_MS milliseconds longer.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int slowly(long call, int file) {
    usleep(1000 * atoi(getenv("SLOW_FSYNC_MS")));
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
