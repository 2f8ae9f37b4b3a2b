/* A producer of kalcount's event protocol 2 for a daemon on Linux. It writes a log for `kalcount send --follow`.
 * See docs/event-protocol.md. A daemon with several threads must hold one mutex around every call. */
#ifndef KALCOUNT_LOG_H
#define KALCOUNT_LOG_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

/* The fields are private to kalcount_log.c. */
struct kalcount_log {
    const char *run_path;
    const char *log_path;
    int run_descriptor;
    int log_descriptor;
    pid_t process_id;
    char source[65];
    char run[17];
    char previous[17];
    char boot[37];
    long long sequence;
    long long time_ms;
    long long uptime_ms;
    bool is_frame_lost;
    bool must_reopen;
    uint32_t checksum;
    uint32_t checksum_table[256];
    off_t expected_size;
    size_t buffered_size;
    char buffer[65536];
};

/* Starts a run. run_path is SOCKET.sources/NAME, and log_path a file or a pipe. Both strings must outlive the run, and
 * be absolute if the daemon calls chdir. It returns false if the relay cannot count the run; the daemon should log that
 * and go on, because each heartbeat tries again. */
bool kalcount_open_log(struct kalcount_log *log, const char *run_path, const char *log_path);

/* Writes one JSON object, which has no newline. */
void kalcount_write_event(struct kalcount_log *log, const char *event, size_t size);

/* Call this at the start of each second. */
void kalcount_write_due_heartbeat(struct kalcount_log *log);

/* Declares that the daemon has just lost an event, which costs the current round. */
void kalcount_report_loss(struct kalcount_log *log);

/* Continues in the file that now has log_path. Call it after each rotation. */
void kalcount_reopen_log(struct kalcount_log *log);

/* Ends the run. Call it only at a clean exit, after the daemon's last event. */
void kalcount_close_log(struct kalcount_log *log);

#endif
