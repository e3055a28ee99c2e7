// An LD_PRELOAD library that keeps each file's contents as of its last successful sync.
//
// They are in $SYNCED_DIRECTORY/INODE, beside a hard link INODE.link that prevents the inode's reuse.
// While $SYNCED_DIRECTORY/fail exists, syncs fail with EIO. While $SYNCED_DIRECTORY/ignore exists,
// they succeed without effect.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static int has_flag(const char *directory, const char *name) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%s", directory, name);
    return access(path, F_OK) == 0;
}

// Copies everything except holes, since journals are preallocated.
static void copy_file(int source, int destination) {
    static char buffer[1 << 16];
    for (off_t offset = 0; (offset = lseek(source, offset, SEEK_DATA)) >= 0;) {
        ssize_t length = pread(source, buffer, sizeof buffer, offset);
        if (length <= 0) break;
        if (pwrite(destination, buffer, length, offset) != length) abort();
        offset += length;
    }
    if (ftruncate(destination, lseek(source, 0, SEEK_END)) != 0) abort();
}

int fsync(int descriptor) {
    const char *directory = getenv("SYNCED_DIRECTORY");
    struct stat metadata;
    if (fstat(descriptor, &metadata) != 0) return -1;
    if (has_flag(directory, "fail")) {
        errno = EIO;
        return -1;
    }
    if (!S_ISREG(metadata.st_mode) || has_flag(directory, "ignore")) return 0;

    char source_path[32], path[PATH_MAX], link_path[PATH_MAX + 8], temporary_path[PATH_MAX + 8];
    snprintf(source_path, sizeof source_path, "/proc/self/fd/%d", descriptor);
    snprintf(path, sizeof path, "%s/%lu", directory, (unsigned long)metadata.st_ino);
    snprintf(link_path, sizeof link_path, "%s.link", path);
    snprintf(temporary_path, sizeof temporary_path, "%s.new", path);
    // This fails for a file that is deleted or on another file system, and so outside the test.
    if (linkat(AT_FDCWD, source_path, AT_FDCWD, link_path, AT_SYMLINK_FOLLOW) != 0 && errno != EEXIST) return 0;

    pthread_mutex_lock(&mutex);
    int source = open(source_path, O_RDONLY | O_CLOEXEC);
    int destination = open(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
    if (source < 0 || destination < 0) abort();
    copy_file(source, destination);
    close(source);
    close(destination);
    if (rename(temporary_path, path) != 0) abort();
    pthread_mutex_unlock(&mutex);
    return 0;
}

int fdatasync(int descriptor) { return fsync(descriptor); }
