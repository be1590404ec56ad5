/* The platform of a simulated run, for a process that is started with this in LD_PRELOAD: a clock
 * that moves only when it is set, entropy that follows from $SIMULATION_SEED, and a disk that can
 * fail and is never waited for. platform.rs is the other end. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* A write at this offset, which no file can have, sets the switches. */
#define SWITCHES INT64_MAX
#define BILLION 1000000000
#define START_SECONDS 1800000000
/* A run that spins, or whose thread is stuck, is ended after so long. */
#define CPU_SECONDS 120
#define REAL_SECONDS 900

/* One write or fsync in so many fails, and with 0 none does. */
static struct { int64_t now_ns, skew_seconds, writes_fail, fsyncs_fail; } switches;
/* Each thread has the whole stream, so no thread's timing can change what another draws. */
static __thread uint64_t drawn;

__attribute__((constructor)) static void begin(void) {
    setrlimit(RLIMIT_CPU, &(struct rlimit){CPU_SECONDS, CPU_SECONDS});
    alarm(REAL_SECONDS);
}

/* SplitMix64. */
static uint64_t mix(uint64_t z) {
    z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
    z = (z ^ z >> 27) * 0x94d049bb133111eb;
    return z ^ z >> 31;
}

static uint64_t draw(void) {
    const char *seed = getenv("SIMULATION_SEED");
    return mix(mix(seed ? strtoull(seed, NULL, 10) : 0) + ++drawn * 0x9e3779b97f4a7c15);
}

static int fails(int64_t one_in) { return one_in && draw() % one_in == 0; }

ssize_t getrandom(void *bytes, size_t length, unsigned flags) {
    for (size_t i = 0; i < length; i++) ((uint8_t *)bytes)[i] = draw();
    return length;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int64_t skew = clock == CLOCK_REALTIME ? switches.skew_seconds : 0;
    *time = (struct timespec){START_SECONDS + switches.now_ns / BILLION + skew, switches.now_ns % BILLION};
    return 0;
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    if (offset == SWITCHES && length == sizeof switches) return memcpy(&switches, bytes, length), length;
    if (!fails(switches.writes_fail)) return syscall(SYS_pwrite64, fd, bytes, length, offset);
    syscall(SYS_pwrite64, fd, bytes, draw() % (length + 1), offset);
    return errno = ENOSPC, -1;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return pwrite64(fd, bytes, length, offset);
}

int fsync(int fd) { return fails(switches.fsyncs_fail) ? (errno = EIO, -1) : 0; }

int fdatasync(int fd) { return fsync(fd); }
