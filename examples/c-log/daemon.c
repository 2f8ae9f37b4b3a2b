/* A daemon that logs synthetic events, to show the calls of kalcount_log.h:
 *
 *     cc -O2 -o daemon daemon.c kalcount_log.c
 *     ./daemon relay/events.sock.sources/daemon-1 events.jsonl 1000 &
 *     kalcount send --socket relay/events.sock --follow events.jsonl
 *
 * SIGHUP reopens the log. After SIGTERM or SIGINT, it ends its run and prints its number of events. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "kalcount_log.h"

static volatile sig_atomic_t must_reopen;
static volatile sig_atomic_t must_stop;

static void handle_signal(int number) {
    if (number == SIGHUP) {
        must_reopen = 1;
    } else {
        must_stop = 1;
    }
}

static double read_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4) {
        fprintf(stderr, "usage: daemon RUN_FILE LOG EVENTS_PER_SECOND\n");
        return 1;
    }
    signal(SIGHUP, handle_signal);
    signal(SIGINT, handle_signal);
    signal(SIGTERM, handle_signal);
    static struct kalcount_log log;
    if (!kalcount_open_log(&log, arguments[1], arguments[2])) {
        fprintf(stderr, "the relay cannot count events until this daemon can write %s and %s\n", arguments[1], arguments[2]);
    }
    double events_per_second = atof(arguments[3]);
    double started_at = read_seconds();
    long long event_count = 0;
    while (!must_stop) {
        if (must_reopen) {
            must_reopen = 0;
            kalcount_reopen_log(&log);
        }
        if ((double)event_count < (read_seconds() - started_at) * events_per_second) {
            char event[128];
            const char *format = "{\"type\":\"exit_stream\",\"port\":443,\"bytes_read\":%lld,\"bytes_written\":0}";
            int size = snprintf(event, sizeof event, format, event_count++);
            kalcount_write_event(&log, event, (size_t)size);
        } else {
            usleep(10000);
            kalcount_write_due_heartbeat(&log);
        }
    }
    kalcount_close_log(&log);
    printf("%lld\n", event_count);
    return 0;
}
