/* For LD_PRELOAD. Writes below QUOTA_DIRECTORY fail with EDQUOT while QUOTA_TRIGGER exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int descriptor, const void *buffer, size_t size) {
    const char *directory = getenv("QUOTA_DIRECTORY");
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, directory, strlen(directory)) &&
        access(getenv("QUOTA_TRIGGER"), F_OK) == 0) {
        errno = EDQUOT;
        return -1;
    }
    return syscall(SYS_write, descriptor, buffer, size);
}
