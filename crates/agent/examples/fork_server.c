/* A fork server: it runs a simulated disk, and forks at each checkpoint to try faults from there. */
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>

#include "rootline.h"

static rootline agent;
static struct { char key[64]; int clock, used; } state = {"start", 0, 0};

static void check(int outcome) {
    if (outcome == 0) return;
    fprintf(stderr, "rootline: %s\n", agent.error);
    _exit(1);
}

/* Adds a node below the present one. Its key is the run's name and the clock. */
static void record(const char *run, const char *kind, const char *body) {
    char key[sizeof state.key];
    snprintf(key, sizeof key, "%s-%d", run, ++state.clock);
    rootline_event event = rootline_text(kind, state.clock, body);
    check(rootline_append(&agent, key, state.key, &event, 1));
    strcpy(state.key, key);
}

static void branch(unsigned seed) {
    char run[32];
    snprintf(run, sizeof run, "seed%u", seed);
    srand(seed);
    for (int step = 0; step < 10 && state.used <= 100; step++) {
        int is_fault = rand() % 10 == 0;
        state.used += is_fault ? 30 : 1;
        record(run, is_fault ? "fault" : "log", is_fault ? "wrote 30 blocks" : "wrote 1 block");
    }
    record(run, state.used > 100 ? "crash" : "pass", state.used > 100 ? "disk full" : "");
    check(rootline_wait(&agent, ROOTLINE_SAVED)); /* A wait covers only its own process's nodes. */
}

int main(int argc, char **argv) {
    check(rootline_open(&agent, argc > 1 ? argv[1] : "agent.sock"));
    check(rootline_append(&agent, state.key, NULL, NULL, 0));
    for (unsigned seed = 1; seed <= 200; seed++) {
        if (seed % 4 == 0) state.used++, record("trunk", "log", "wrote 1 block");
        pid_t child = fork();
        if (child == 0) branch(seed), _exit(0);
        if (child < 0) return perror("fork"), 1;
    }
    check(rootline_wait(&agent, ROOTLINE_SAVED));
    for (int status; wait(&status) > 0;)
        if (status != 0) return 1;
}
