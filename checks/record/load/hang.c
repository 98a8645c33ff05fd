/* Preloaded into a process, this makes its fsyncs wait for as long as the file that $HANG_WHILE names exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int held_up(long call, int descriptor) {
    const char *flag = getenv("HANG_WHILE");
    while (flag && access(flag, F_OK) == 0) usleep(10000);
    return syscall(call, descriptor);
}

int fsync(int descriptor) { return held_up(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return held_up(SYS_fdatasync, descriptor); }
