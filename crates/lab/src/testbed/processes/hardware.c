/* Bad hardware for a process that is started with this in LD_PRELOAD: a wrong clock, a full disk,
 * a failing fsync, and a list of the writes that a power cut may take back.
 *
 * $FAULTS_DATA is the folder whose files are affected. $FAULTS_CONTROL is a folder with the file
 * `switches`, which the harness writes while the process runs, and with an undo log for each file,
 * named by its inode. hardware.rs is the other end. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct switches { int64_t skew_seconds, disk_full, fsync_fails, fsync_ms; };
/* An undo log begins with this: which of the bytes after it count. Both ends only grow, in one
 * small write, so a kill leaves the log whole and a position stays valid while others use it. */
struct unsynced { int64_t start, end; };
/* In the undo log, `length` bytes follow: what the file had at `offset` before a write. */
struct undo { int64_t offset, length, file_size; };

static const struct switches all_off;
static const volatile struct switches *switches = &all_off;
static const char *data, *control;
static int (*real_clock_gettime)(clockid_t, struct timespec *);

__attribute__((constructor)) static void begin(void) {
    char path[PATH_MAX];
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    control = getenv("FAULTS_CONTROL");
    data = getenv("FAULTS_DATA");
    snprintf(path, sizeof path, "%s/switches", control);
    switches = mmap(NULL, sizeof *switches, PROT_READ, MAP_SHARED, open(path, O_RDONLY), 0);
    if (switches == MAP_FAILED) abort();
}

static int is_data(int fd, struct stat *file) {
    char link[64], path[PATH_MAX] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return data && readlink(link, path, sizeof path - 1) > 0 &&
           !strncmp(path, data, strlen(data)) && !fstat(fd, file);
}

/* The log is locked until it is closed. */
static int open_undo_log(const struct stat *file, int flags, struct unsynced *unsynced) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%lu", control, (unsigned long)file->st_ino);
    *unsynced = (struct unsynced){0, 0};
    int log = open(path, O_RDWR | O_CLOEXEC | flags, 0600);
    if (log < 0) return log;
    if (TEMP_FAILURE_RETRY(flock(log, LOCK_EX)) || pread(log, unsynced, sizeof *unsynced, 0) < 0) abort();
    return log;
}

static void write_undo_log(int log, const void *bytes, ssize_t length, int64_t offset) {
    if (syscall(SYS_pwrite64, log, bytes, length, offset) != length) abort();
}

static int64_t end_of_undo_log(const struct stat *file) {
    struct unsynced unsynced;
    int log = open_undo_log(file, 0, &unsynced);
    if (log >= 0) close(log);
    return unsynced.end;
}

static void forget_writes_before(const struct stat *file, int64_t position) {
    struct unsynced unsynced;
    int log = open_undo_log(file, 0, &unsynced);
    if (log < 0) return;
    if (position > unsynced.start) {
        unsynced.start = position;
        write_undo_log(log, &unsynced, sizeof unsynced, 0);
        /* This only frees space, so it may fail. */
        fallocate(log, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, sizeof unsynced, position);
    }
    close(log);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    struct stat file;
    if (!is_data(fd, &file)) return syscall(SYS_pwrite64, fd, bytes, length, offset);
    if (switches->disk_full) return errno = ENOSPC, -1;
    struct unsynced unsynced;
    struct undo *undo = calloc(1, sizeof *undo + length);
    /* The lock covers the write itself, so the log has the order of the writes. */
    int log = open_undo_log(&file, O_CREAT, &unsynced);
    if (fstat(fd, &file) || pread(fd, undo + 1, length, offset) < 0) abort();
    *undo = (struct undo){offset, length, file.st_size};
    write_undo_log(log, undo, sizeof *undo + length, sizeof unsynced + unsynced.end);
    unsynced.end += sizeof *undo + length;
    write_undo_log(log, &unsynced, sizeof unsynced, 0);
    free(undo);
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, length, offset);
    close(log);
    return written;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return pwrite64(fd, bytes, length, offset);
}

/* The harness decides what survives, so the real disk need not be waited for.
 * A sync covers only the writes that were made before it began. */
int fsync(int fd) {
    struct stat file;
    if (!is_data(fd, &file)) return syscall(SYS_fsync, fd);
    int64_t covered = end_of_undo_log(&file);
    usleep(400 + 1000 * switches->fsync_ms);
    if (switches->fsync_fails) return errno = EIO, -1;
    forget_writes_before(&file, covered);
    return 0;
}

int fdatasync(int fd) { return fsync(fd); }

/* Changes to folders count as durable at once. The next file may get the same inode. */
int unlink(const char *path) {
    struct stat file;
    if (!stat(path, &file)) forget_writes_before(&file, end_of_undo_log(&file));
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime ? real_clock_gettime(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += switches->skew_seconds;
    return result;
}
