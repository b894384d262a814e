/* For LD_PRELOAD. Reads below READ_DIRECTORY block while the file READ_TRIGGER exists,
 * and so do positioned reads below PREAD_DIRECTORY. Syncs below SYNC_DIRECTORY block while
 * SYNC_TRIGGER exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(int descriptor, const char *directory, const char *trigger) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, directory, strlen(directory)))
        return;
    while (access(trigger, F_OK) == 0) usleep(20000);
}

int fsync(int descriptor) {
    wait_for_disk(descriptor, getenv("SYNC_DIRECTORY"), getenv("SYNC_TRIGGER"));
    return syscall(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    wait_for_disk(descriptor, getenv("SYNC_DIRECTORY"), getenv("SYNC_TRIGGER"));
    return syscall(SYS_fdatasync, descriptor);
}

ssize_t read(int descriptor, void *buffer, size_t size) {
    wait_for_disk(descriptor, getenv("READ_DIRECTORY"), getenv("READ_TRIGGER"));
    return syscall(SYS_read, descriptor, buffer, size);
}

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    wait_for_disk(descriptor, getenv("PREAD_DIRECTORY"), getenv("READ_TRIGGER"));
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
    return pread64(descriptor, buffer, size, offset);
}

/* The replica calls this only with RWF_NOWAIT, for data in the page cache. That is empty. */
ssize_t preadv64v2(int descriptor, const void *vectors, int count, off64_t offset, int flags) {
    errno = EAGAIN;
    return -1;
}
