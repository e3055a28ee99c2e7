// Preloaded into a node, this adds WALL_CLOCK_OFFSET_S to its wall clock and leaves the other clocks.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*read_clock)(clockid_t, struct timespec *);
static long offset_s;

__attribute__((constructor)) static void initialize(void) {
    offset_s = atol(getenv("WALL_CLOCK_OFFSET_S"));
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = read_clock(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += offset_s;
    }
    return result;
}
