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
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct switches { int64_t skew_seconds, disk_full, fsync_fails, fsync_ms; };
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

static int open_undo_log(const struct stat *file, int flags) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%lu", control, (unsigned long)file->st_ino);
    return open(path, O_WRONLY | flags, 0600);
}

static void forget_writes(const struct stat *file) {
    int log = open_undo_log(file, O_TRUNC);
    if (log >= 0) close(log);
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    struct stat file;
    if (is_data(fd, &file)) {
        if (switches->disk_full) return errno = ENOSPC, -1;
        struct undo *undo = calloc(1, sizeof *undo + length);
        *undo = (struct undo){offset, length, file.st_size};
        int log = open_undo_log(&file, O_CREAT | O_APPEND);
        if (pread(fd, undo + 1, length, offset) < 0 || write(log, undo, sizeof *undo + length) < 0) abort();
        close(log);
        free(undo);
    }
    return syscall(SYS_pwrite64, fd, bytes, length, offset);
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return pwrite64(fd, bytes, length, offset);
}

/* The harness decides what survives, so the real disk need not be waited for. */
int fsync(int fd) {
    struct stat file;
    if (!is_data(fd, &file)) return syscall(SYS_fsync, fd);
    usleep(400 + 1000 * switches->fsync_ms);
    if (switches->fsync_fails) return errno = EIO, -1;
    forget_writes(&file);
    return 0;
}

int fdatasync(int fd) { return fsync(fd); }

/* Changes to folders count as durable at once. The next file may get the same inode. */
int unlink(const char *path) {
    struct stat file;
    if (!stat(path, &file)) forget_writes(&file);
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime ? real_clock_gettime(clock, time) : syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += switches->skew_seconds;
    return result;
}
