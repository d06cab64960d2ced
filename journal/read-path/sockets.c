// What loopback sockets can carry: PAIRS senders each write a shared 24 MB buffer to one receiver, for a second.
// Usage: sockets PAIRS [cc=NAME] [sndbuf=KIB] [lowat=KIB] [write=KIB] [read=KIB] [sendfile=1]
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

enum { TRUNK = 24 << 20 };
static char *trunk, cc[16];
static int file, sndbuf, lowat, write_kib = 256, read_kib = 400, uses_sendfile;
static atomic_long bytes, sender_us, receiver_us;
static atomic_int stop;

static long us(clockid_t clock) {
    struct timespec t;
    clock_gettime(clock, &t);
    return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}

static void *sender(void *socket) {
    for (off_t at = 0, step = write_kib << 10; !stop; at = (at + step) % (TRUNK - step)) {
        off_t from = at;
        if ((uses_sendfile ? sendfile((long)socket, file, &from, step) : write((long)socket, trunk + at, step)) < 0) abort();
    }
    close((long)socket);
    sender_us += us(CLOCK_THREAD_CPUTIME_ID);
    return 0;
}

static void *receiver(void *socket) {
    char *buffer = malloc(read_kib << 10);
    long total = 0;
    for (long n; (n = read((long)socket, buffer, read_kib << 10)) > 0;) total += n;
    bytes += total;
    receiver_us += us(CLOCK_THREAD_CPUTIME_ID);
    return 0;
}

int main(int argc, char **argv) {
    int pairs = atoi(argv[1]), one = 1, listener = socket(AF_INET, SOCK_STREAM, 0);
    for (int i = 1; i < argc; i++) {
        sscanf(argv[i], "cc=%15s", cc), sscanf(argv[i], "sndbuf=%d", &sndbuf), sscanf(argv[i], "lowat=%d", &lowat);
        sscanf(argv[i], "write=%d", &write_kib), sscanf(argv[i], "read=%d", &read_kib);
        sscanf(argv[i], "sendfile=%d", &uses_sendfile), printf("%s ", argv[i]);
    }
    sndbuf <<= 10, lowat <<= 10;
    madvise(trunk = aligned_alloc(2 << 20, TRUNK), TRUNK, MADV_HUGEPAGE);
    memset(trunk, 7, TRUNK);
    if (write(file = memfd_create("trunk", 0), trunk, TRUNK) != TRUNK) abort();
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    if (bind(listener, (void *)&address, length) || listen(listener, 999)) abort();
    getsockname(listener, (void *)&address, &length);
    long began = us(CLOCK_MONOTONIC);
    pthread_t threads[2 * pairs];
    for (int i = 0; i < pairs; i++) {
        long in = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(in, (void *)&address, length)) abort();
        long out = accept(listener, 0, 0);
        setsockopt(out, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        if (*cc && setsockopt(out, IPPROTO_TCP, TCP_CONGESTION, cc, strlen(cc))) return perror(cc), 1;
        if (sndbuf) setsockopt(out, SOL_SOCKET, SO_SNDBUF, &sndbuf, sizeof sndbuf);
        if (lowat) setsockopt(out, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &lowat, sizeof lowat);
        pthread_create(&threads[2 * i], 0, sender, (void *)out);
        pthread_create(&threads[2 * i + 1], 0, receiver, (void *)in);
    }
    sleep(1), stop = 1;
    for (int i = 0; i < 2 * pairs; i++) pthread_join(threads[i], 0);
    printf(": %.1f GB/s, ms/MB %.2f + %.2f\n", bytes / 1e3 / (us(CLOCK_MONOTONIC) - began), sender_us * 1e3 / bytes, receiver_us * 1e3 / bytes);
}
