/* Preloaded into a node, this makes its disk slow. Each fsync takes $FSYNC_US microseconds longer. With $DISK_MB_S, it also
   waits until a disk of that rate has taken all that was written before it. */
#define _GNU_SOURCE
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long fsync_us, bytes_per_us, unsynced_bytes, free_at_us;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void read_settings(void) {
    fsync_us = atol(getenv("FSYNC_US") ?: "0");
    bytes_per_us = atol(getenv("DISK_MB_S") ?: "0");
}

ssize_t pwrite64(int file, const void *data, size_t size, off64_t offset) {
    __atomic_fetch_add(&unsynced_bytes, size, __ATOMIC_RELAXED);
    return syscall(SYS_pwrite64, file, data, size, offset);
}

static long queue_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    long now_us = time.tv_sec * 1000000 + time.tv_nsec / 1000;
    pthread_mutex_lock(&lock);
    long bytes = __atomic_exchange_n(&unsynced_bytes, 0, __ATOMIC_RELAXED);
    free_at_us = (free_at_us > now_us ? free_at_us : now_us) + bytes / bytes_per_us;
    long wait_us = free_at_us - now_us;
    pthread_mutex_unlock(&lock);
    return wait_us;
}

static int slowly(long call, int file) {
    usleep(fsync_us + (bytes_per_us ? queue_us() : 0));
    return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
