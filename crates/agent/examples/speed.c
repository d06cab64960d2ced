/* Measures what recording costs a worker: speed SOCKET NAME NODES BRANCHES
 * Its nodes have keys of 32 hex digits and one event of about 40 bytes. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>

#include "rootline.h"

static rootline agent;
static uint64_t draw;

static double wall(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static double cpu(int whose) {
    struct rusage use;
    getrusage(whose, &use);
    return (use.ru_utime.tv_sec + use.ru_stime.tv_sec) * 1e6 + use.ru_utime.tv_usec + use.ru_stime.tv_usec;
}

static void check(int outcome) {
    if (outcome) fprintf(stderr, "%s\n", agent.error), exit(1);
}

static void random_hex(char *text, int digits) {
    for (int i = 0; i < digits; i++) {
        if (i % 8 == 0) draw = draw * 6364136223846793005u + 1442695040888963407u;
        text[i] = "0123456789abcdef"[draw >> (60 - 4 * (i % 8)) & 15];
    }
}

/* Records a chain below `key`, or as a new root if that is empty, and leaves its last key there. */
static void run(char *key, long nodes) {
    char parent[33], body[] = "node 3 applied entry ........ in term ..";
    for (long step = 0; step < nodes; step++) {
        strcpy(parent, key);
        random_hex(key, 32), random_hex(body + 21, 8), random_hex(body + 38, 2);
        rootline_event event = rootline_text("log", step, body);
        check(rootline_append(&agent, key, *parent && step % 400000 != 399999 ? parent : NULL, &event, 1));
    }
}

int main(int argc, char **argv) {
    if (argc != 5) return fprintf(stderr, "usage: speed SOCKET NAME NODES BRANCHES\n"), 2;
    for (const char *letter = argv[2]; *letter; letter++) draw = (draw ^ *letter) * 0x9e3779b97f4a7c15u;
    long nodes = atol(argv[3]), branches = atol(argv[4]);
    char key[33] = "";
    check(rootline_open(&agent, argv[1]));

    double began = wall(), used = cpu(RUSAGE_SELF);
    run(key, nodes);
    printf("a node: %.2f us of CPU, %.2f us in all\n", (cpu(RUSAGE_SELF) - used) / nodes, (wall() - began) / nodes);
    check(rootline_wait(&agent, ROOTLINE_SAVED));
    for (int recorded = 0; recorded <= 10 && branches; recorded += 10) {
        fflush(stdout), began = wall(), used = cpu(RUSAGE_SELF) + cpu(RUSAGE_CHILDREN);
        for (long branch = 0; branch < branches; branch++) {
            draw = (draw ^ draw >> 29) * 0x9e3779b97f4a7c15u + 1;
            if (fork() == 0) run(key, recorded), _exit(0);
            wait(NULL);
        }
        used = cpu(RUSAGE_SELF) + cpu(RUSAGE_CHILDREN) - used;
        printf("a branch of %d nodes: %.0f us of CPU, %.0f us in all\n", recorded, used / branches,
               (wall() - began) / branches);
    }
}
