#include "rootline.h"

#include <assert.h>
#include <stdio.h>
#include <sys/wait.h>

int main(int argc, char **argv) {
    rootline r;
    const char *root = "\"\\\n";
    char text[10000];
    int status, ends[2];
    for (size_t i = 0; i < sizeof text; i++) text[i] = i < 128 ? (char)i : 'x';
    rootline_event events[] = {{"text", -12, text, sizeof text},
                               {"bytes", INT64_MAX, "\xff\0\xfe", 1},
                               {"bytes", INT64_MAX, "\xff\0\xfe", 2},
                               {"bytes", INT64_MAX, "\xff\0\xfe", 3},
                               {"é", ROOTLINE_NO_TIME, NULL, 0}};
    errno = 0;
    assert(argc == 2 && rootline_open(&r, NULL) == -1 && rootline_wait(&r, ROOTLINE_SAVED) == -1 && errno == 0);
    assert(rootline_open(&r, argv[1]) == 0 && rootline_append(&r, root, NULL, events, 5) == 0);

    /* The child gives the socket's number to a pipe, which must stay open. Its refusal is its own. */
    if (fork() == 0) {
        int number = r.socket;
        assert(pipe(ends) == 0 && dup2(ends[1], number) == number);
        assert(rootline_append(&r, "child", root, NULL, 0) == 0 && rootline_wait(&r, ROOTLINE_SAVED) == 0);
        assert(write(number, "x", 1) == 1 && read(ends[0], text, 9) == 1);
        assert(rootline_append(&r, "child", NULL, NULL, 0) == 0 && rootline_wait(&r, ROOTLINE_SPOOLED) == -1);
        _exit(strstr(r.error, "already names a node") == NULL);
    }
    assert(wait(&status) > 0 && status == 0 && rootline_wait(&r, ROOTLINE_SAVED) == 0);

    /* So does the program itself, for a socket of its own. */
    char stray;
    int number = r.socket;
    assert(socketpair(AF_UNIX, SOCK_STREAM, 0, ends) == 0 && dup2(ends[1], number) == number);
    assert(rootline_append(&r, "own", root, NULL, 0) == 0 && recv(ends[0], &stray, 1, MSG_DONTWAIT) == -1);
    assert(rootline_wait(&r, ROOTLINE_SAVED) == 0);

    /* As text, this line would be too long. It is read, and refused only for its key. */
    static char zeros[3 << 20];
    rootline_event large[] = {{"memory", 1, zeros, sizeof zeros}, {"memory", 2, zeros, sizeof zeros}};
    assert(rootline_append(&r, "own", root, large, 2) == 0 && rootline_wait(&r, ROOTLINE_SAVED) == -1);
    assert(strstr(r.error, "already names a node") && rootline_wait(&r, ROOTLINE_SAVED) == 0);

    assert(rootline_append(&r, "in doubt", root, NULL, 0) == 0);
    puts("restart the agent"), fflush(stdout), getchar();
    assert(rootline_append(&r, "later", root, NULL, 0) == 0);
    assert(rootline_wait(&r, ROOTLINE_SAVED) == -1 && strstr(r.error, "append them again"));
    assert(rootline_append(&r, "in doubt", root, NULL, 0) == 0 && rootline_append(&r, "later", root, NULL, 0) == 0);
    return rootline_wait(&r, ROOTLINE_SAVED);
}
