// An LD_PRELOAD library that adds an error to the process's wall clock.
//
// The error is a 64-bit count of seconds in the file $WALL_CLOCK_OFFSET_FILE. The file is mapped,
// so writing to it makes the clock of a running process jump.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*read_real_clock)(clockid_t, struct timespec *);
static const volatile int64_t *offset_s;

__attribute__((constructor)) static void map_offset_file(void) {
    const char *path = getenv("WALL_CLOCK_OFFSET_FILE");
    int descriptor = path ? open(path, O_RDONLY) : -1;
    offset_s = mmap(NULL, sizeof *offset_s, PROT_READ, MAP_SHARED, descriptor, 0);
    if (offset_s == MAP_FAILED) {
        perror("cannot map $WALL_CLOCK_OFFSET_FILE");
        abort();
    }
    close(descriptor);
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    // Another library's constructor may run first.
    if (!read_real_clock) {
        map_offset_file();
    }
    int result = read_real_clock(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += *offset_s;
    }
    return result;
}
