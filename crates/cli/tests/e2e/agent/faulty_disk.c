/* Preloaded into the agent. It makes the folder $DISK a disk that can fill, and notes what a power loss would leave.
 *
 *   $DISK.size           if it exists, the bytes that the disk holds
 *   $DISK.synced/NAME    each file as of its last sync
 *   $DISK.synced/.names  the folder's names as of its last sync
 */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* "" for the folder itself, "/NAME" for a file in it, and otherwise NULL. */
static const char *name_of(int file, char *path) {
    char link[64];
    size_t length = strlen(getenv("DISK"));
    sprintf(link, "/proc/self/fd/%d", file);
    ssize_t size = readlink(link, path, 1023);
    path[size < 0 ? 0 : size] = 0;
    return strncmp(path, getenv("DISK"), length) ? NULL : path + length;
}

/* Returns the size of all files, and writes their names to `names` unless that is -1. */
static long list(int names) {
    long used = 0;
    struct stat found;
    DIR *folder = opendir(getenv("DISK"));
    for (struct dirent *file; (file = readdir(folder));) {
        if (file->d_name[0] == '.' || fstatat(dirfd(folder), file->d_name, &found, 0)) continue;
        used += found.st_size;
        if (names >= 0) dprintf(names, "%s\n", file->d_name);
    }
    closedir(folder);
    return used;
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    char path[1024], limit[1100];
    struct stat found;
    long size;
    sprintf(limit, "%s.size", getenv("DISK"));
    FILE *setting = name_of(file, path) ? fopen(limit, "r") : NULL;
    if (setting) {
        long free = fscanf(setting, "%ld", &size) == 1 ? size - list(-1) : 0;
        fclose(setting);
        fstat(file, &found);
        long room = found.st_size + (free > 0 ? free : 0) - offset;
        if (room <= 0) return errno = ENOSPC, -1;
        if (count > (size_t)room) count = room;
    }
    return syscall(SYS_pwrite64, file, bytes, count, offset);
}

int fsync(int file) {
    char path[1024], draft[1100], copy[1100];
    const char *name = name_of(file, path);
    if (!name) return 0;
    /* So that many kills fall between a write and its sync. */
    usleep(2000);
    sprintf(draft, "%s.synced/.draft-%d", getenv("DISK"), file);
    sprintf(copy, "%s.synced%s", getenv("DISK"), *name ? name : "/.names");
    int target = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
    off_t offset = 0;
    if (*name) while (sendfile(target, file, &offset, 1 << 30) > 0) {}
    else list(target);
    close(target);
    return rename(draft, copy);
}

int fdatasync(int file) { return fsync(file); }
