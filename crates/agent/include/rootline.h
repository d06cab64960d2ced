/* Records nodes through `rootline agent`, from C99 or C++. See docs/reference/agent.md.
 *
 *     rootline r;
 *     rootline_open(&r, "/run/rootline/agent.sock");
 *     rootline_event crash = rootline_text("crash", clock, "disk full");
 *     rootline_append(&r, "w1-9", "w1-8", &crash, 1);
 *     rootline_wait(&r, ROOTLINE_SAVED);
 *
 * Each call returns 0, or -1 with the cause in `r.error`. None changes errno or raises SIGPIPE.
 *
 * Nothing is buffered: a node is with the agent when its call returns, so the process may then fork, crash or _exit.
 * A forked child gets a connection of its own at its first call, and so does a process that has closed its files.
 * A wait covers only its own process's nodes. Give each thread its own `rootline`.
 * No call allocates, starts a thread, sleeps, or reads a clock or a random source, so a signal handler may use a
 * `rootline` that the interrupted code is not using.
 */
#ifndef ROOTLINE_H
#define ROOTLINE_H

#include <errno.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/types.h>
#include <sys/un.h>
#include <unistd.h>

#define ROOTLINE_NO_TIME INT64_MIN

typedef struct {
    const char *kind;
    int64_t time;     /* or ROOTLINE_NO_TIME */
    const void *body; /* any bytes */
    size_t body_size;
} rootline_event;

typedef enum {
    ROOTLINE_SPOOLED, /* synced to this machine's disk */
    ROOTLINE_SAVED    /* acknowledged by the cluster */
} rootline_until;

typedef struct {
    char error[512];
    /* The rest is private. */
    struct sockaddr_un address;
    int socket;
    dev_t device;
    ino_t inode;
    pid_t process;
    /* By rootline_until: whether some nodes are not confirmed, and whether a broken connection had such nodes. */
    char unconfirmed[2], in_doubt[2];
} rootline;

/* A line on its way. It is sent in one piece unless it outgrows `bytes`. */
typedef struct {
    int socket, failure;
    size_t size;
    char bytes[4096];
} rootline_line_;

static inline void rootline_flush_(rootline_line_ *line) {
    size_t sent = 0;
    while (sent < line->size && !line->failure) {
        ssize_t more = send(line->socket, line->bytes + sent, line->size - sent, MSG_NOSIGNAL);
        if (more >= 0) sent += (size_t)more;
        else if (errno != EINTR) line->failure = errno;
    }
    line->size = 0;
}

static inline void rootline_put_(rootline_line_ *line, int byte) {
    if (line->size == sizeof line->bytes) rootline_flush_(line);
    line->bytes[line->size++] = (char)byte;
}

static inline void rootline_put_plain_(rootline_line_ *line, const char *text) {
    while (*text) rootline_put_(line, *text++);
}

static inline int rootline_is_escaped_(unsigned char byte) { return byte < ' ' || byte == '"' || byte == '\\'; }

static inline void rootline_put_string_(rootline_line_ *line, const void *text, size_t size) {
    const unsigned char *bytes = (const unsigned char *)text;
    rootline_put_(line, '"');
    for (size_t i = 0; i < size; i++) {
        if (rootline_is_escaped_(bytes[i])) {
            rootline_put_plain_(line, "\\u00");
            rootline_put_(line, '0' + bytes[i] / 16);
            rootline_put_(line, "0123456789abcdef"[bytes[i] % 16]);
        } else {
            rootline_put_(line, bytes[i]);
        }
    }
    rootline_put_(line, '"');
}

static inline void rootline_put_text_(rootline_line_ *line, const char *text) {
    if (text) rootline_put_string_(line, text, strlen(text));
    else rootline_put_plain_(line, "null");
}

static inline void rootline_put_base64_(rootline_line_ *line, const unsigned char *bytes, size_t size) {
    static const char digits[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    rootline_put_(line, '"');
    for (size_t i = 0; i < size; i += 3) {
        uint32_t group = 0;
        for (size_t j = 0; j < 3; j++) group = group << 8 | (i + j < size ? bytes[i + j] : 0u);
        for (size_t j = 0; j < 4; j++) rootline_put_(line, i + j <= size ? digits[group >> (18 - 6 * j) & 63] : '=');
    }
    rootline_put_(line, '"');
}

static inline void rootline_put_event_(rootline_line_ *line, const rootline_event *event) {
    const unsigned char *body = (const unsigned char *)event->body;
    unsigned bits = 0;
    size_t escapes = 0;
    int is_text;
    rootline_put_plain_(line, "{\"kind\":");
    rootline_put_text_(line, event->kind);
    if (event->time != ROOTLINE_NO_TIME) {
        char digits[20];
        int count = 0;
        int64_t rest = event->time < 0 ? -event->time : event->time;
        do digits[count++] = (char)('0' + rest % 10);
        while (rest /= 10);
        rootline_put_plain_(line, event->time < 0 ? ",\"time\":-" : ",\"time\":");
        while (count) rootline_put_(line, digits[--count]);
    }
    for (size_t i = 0; i < event->body_size; i++) bits |= body[i], escapes += rootline_is_escaped_(body[i]);
    /* An escape adds five bytes, and base64 a third. */
    is_text = bits < 128 && escapes <= event->body_size / 15;
    rootline_put_plain_(line, is_text ? ",\"body\":" : ",\"body_base64\":");
    if (is_text) rootline_put_string_(line, body, event->body_size);
    else rootline_put_base64_(line, body, event->body_size);
    rootline_put_(line, '}');
}

static inline int rootline_fail_(rootline *r, const char *cause) {
    size_t size = strlen(cause) < sizeof r->error ? strlen(cause) : sizeof r->error - 1;
    memmove(r->error, cause, size);
    r->error[size] = 0;
    return -1;
}

/* The program may have closed its files, and given the number to another. */
static inline int rootline_has_socket_(const rootline *r) {
    struct stat found;
    return r->socket >= 0 && fstat(r->socket, &found) == 0 && found.st_dev == r->device && found.st_ino == r->inode;
}

/* Ends this process's use of the connection. The agent still saves what it was sent. */
static inline void rootline_close(rootline *r) {
    int old_errno = errno;
    if (rootline_has_socket_(r)) close(r->socket);
    r->socket = -1;
    for (int until = 0; until < 2; until++) {
        r->in_doubt[until] |= r->unconfirmed[until];
        r->unconfirmed[until] = 0;
    }
    errno = old_errno;
}

static inline int rootline_connect_(rootline *r) {
    struct stat made;
    int outcome, room = 4 << 20;
    pid_t process = getpid();
    if (r->process != process) {
        rootline_close(r);
        r->process = process;
        r->in_doubt[ROOTLINE_SPOOLED] = r->in_doubt[ROOTLINE_SAVED] = 0;
    }
    if (rootline_has_socket_(r)) return 0;
    rootline_close(r);
    if (!r->address.sun_path[0]) return rootline_fail_(r, "the socket's path is missing or too long");
    r->socket = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (r->socket < 0) return rootline_fail_(r, "cannot make a socket");
    if (fstat(r->socket, &made) < 0) return close(r->socket), r->socket = -1, rootline_fail_(r, "cannot make a socket");
    r->device = made.st_dev, r->inode = made.st_ino;
    setsockopt(r->socket, SOL_SOCKET, SO_SNDBUF, &room, sizeof room);
    do outcome = connect(r->socket, (const struct sockaddr *)&r->address, sizeof r->address);
    while (outcome < 0 && errno == EINTR);
    if (outcome == 0) return 0;
    rootline_close(r);
    return rootline_fail_(r, errno == EACCES ? "this user may not open the agent's socket" : "no agent is listening");
}

/* Connects to the agent's socket. If that fails, `r` is still usable, and each later call tries again. */
static inline int rootline_open(rootline *r, const char *path) {
    int outcome, old_errno = errno;
    memset(r, 0, sizeof *r);
    r->socket = -1;
    r->address.sun_family = AF_UNIX;
    if (path && strlen(path) < sizeof r->address.sun_path) memcpy(r->address.sun_path, path, strlen(path));
    outcome = rootline_connect_(r);
    errno = old_errno;
    return outcome;
}

static inline rootline_event rootline_text(const char *kind, int64_t time, const char *body) {
    rootline_event event = {kind, time, body, strlen(body)};
    return event;
}

/* Hands a node to the agent. A root's `parent_key` is NULL, and so may be the `key` of a node that gets no child.
 * It blocks while the agent's spool is full. A node that the agent refuses fails the next rootline_wait. */
static inline int rootline_append(rootline *r, const char *key, const char *parent_key, const rootline_event *events,
                                  size_t event_count) {
    rootline_line_ line;
    int outcome = -1, old_errno = errno;
    /* The second attempt reaches an agent that has restarted. */
    for (int attempt = 0; attempt < 2 && outcome < 0 && rootline_connect_(r) == 0; attempt++) {
        line.socket = r->socket, line.failure = 0, line.size = 0;
        rootline_put_plain_(&line, "{\"key\":");
        rootline_put_text_(&line, key);
        rootline_put_plain_(&line, ",\"parent_key\":");
        rootline_put_text_(&line, parent_key);
        rootline_put_plain_(&line, ",\"events\":[");
        for (size_t i = 0; i < event_count; i++) {
            if (i) rootline_put_(&line, ',');
            rootline_put_event_(&line, &events[i]);
        }
        rootline_put_plain_(&line, "]}\n");
        rootline_flush_(&line);
        if (line.failure) rootline_close(r);
        else r->unconfirmed[ROOTLINE_SPOOLED] = r->unconfirmed[ROOTLINE_SAVED] = 1;
        outcome = line.failure ? rootline_fail_(r, "the agent has closed the connection") : 0;
    }
    errno = old_errno;
    return outcome;
}

/* Reads the agent's answer into `r->error`, as much as fits. Returns whether it came whole. */
static inline int rootline_ask_(rootline *r, rootline_until until) {
    rootline_line_ line;
    size_t size = 0;
    line.socket = r->socket, line.failure = 0, line.size = 0;
    rootline_put_plain_(&line, until == ROOTLINE_SAVED ? "{\"wait\":\"saved\"}\n" : "{\"wait\":\"spooled\"}\n");
    rootline_flush_(&line);
    while (!line.failure) {
        ssize_t count = recv(r->socket, line.bytes, sizeof line.bytes, 0);
        if (count == 0 || (count < 0 && errno != EINTR)) break;
        for (ssize_t i = 0; i < count; i++) {
            r->error[size] = 0;
            if (line.bytes[i] == '\n') return 1;
            if (size + 1 < sizeof r->error) r->error[size++] = line.bytes[i];
        }
    }
    return 0;
}

/* Blocks until all that this process has appended through `r` is spooled, or saved.
 * It fails if a node was refused, or if the agent has ended before it could confirm one. Append the nodes since the
 * last such wait again then: the agent skips those whose keys it remembers. A node without a key is saved again.
 * After a restore of the tree, append those since the last wait for ROOTLINE_SAVED. */
static inline int rootline_wait(rootline *r, rootline_until until) {
    int outcome = -1, old_errno = errno;
    for (int attempt = 0; attempt < 2 && rootline_connect_(r) == 0; attempt++) {
        if (rootline_ask_(r, until)) {
            outcome = strcmp(r->error, "{\"ok\": true}") == 0 ? 0 : -1;
            r->unconfirmed[ROOTLINE_SPOOLED] = 0;
            if (outcome == 0) r->error[0] = r->unconfirmed[until] = 0;
            break;
        }
        rootline_close(r);
        rootline_fail_(r, "the agent has closed the connection");
    }
    if (r->in_doubt[until])
        outcome = rootline_fail_(r, "a connection has ended before its nodes were confirmed; append them again");
    /* The caller has been told. */
    r->in_doubt[ROOTLINE_SPOOLED] = r->in_doubt[until] = 0;
    errno = old_errno;
    return outcome;
}

#endif
