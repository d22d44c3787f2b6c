/* Preloaded, it makes each sync in the folder X take 6 s, while a file X.slow exists. */
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_if_slow(int descriptor) {
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *name = readlink(link, path, sizeof path - 8) > 0 ? strrchr(path, '/') : NULL;
    if (name) {
        strcpy(name, ".slow");
        for (int tenths = 0; tenths < 60 && access(path, F_OK) == 0; tenths++) usleep(100000);
    }
}

int fsync(int descriptor) { return wait_if_slow(descriptor), syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return wait_if_slow(descriptor), syscall(SYS_fdatasync, descriptor); }
