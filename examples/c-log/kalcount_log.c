#define _GNU_SOURCE
#include "kalcount_log.h"

#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { RUN_LENGTH = 16, BOOT_LENGTH = 36 };

/* These two functions compute zlib's crc32. */
static void fill_checksum_table(struct kalcount_log *log) {
    for (uint32_t index = 0; index < 256; index++) {
        uint32_t value = index;
        for (int bit = 0; bit < 8; bit++) {
            value = (value >> 1) ^ (value & 1 ? 0xedb88320 : 0);
        }
        log->checksum_table[index] = value;
    }
}

static void update_checksum(struct kalcount_log *log, const char *data, size_t size) {
    uint32_t value = ~log->checksum;
    for (size_t index = 0; index < size; index++) {
        value = (value >> 8) ^ log->checksum_table[(value ^ (unsigned char)data[index]) & 0xff];
    }
    log->checksum = ~value;
}

static long long read_clock_ms(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * 1000LL + now.tv_nsec / 1000000;
}

static void read_clocks(struct kalcount_log *log) {
    log->time_ms = read_clock_ms(CLOCK_REALTIME);
    log->uptime_ms = read_clock_ms(CLOCK_MONOTONIC_RAW);
}

static bool read_file_start(const char *path, char *data, size_t size) {
    int descriptor = open(path, O_RDONLY | O_CLOEXEC);
    bool is_read = read(descriptor, data, size) == (ssize_t)size;
    close(descriptor);
    return is_read;
}

static bool is_same_file(const char *path, int descriptor) {
    struct stat path_status, open_status;
    return stat(path, &path_status) == 0 && fstat(descriptor, &open_status) == 0
        && path_status.st_dev == open_status.st_dev && path_status.st_ino == open_status.st_ino;
}

/* It opens no file, so it also works in a daemon that has reached its limit of descriptors. */
static bool is_run_recorded(const struct kalcount_log *log) {
    char recorded_run[RUN_LENGTH];
    return is_same_file(log->run_path, log->run_descriptor)
        && pread(log->run_descriptor, recorded_run, RUN_LENGTH, 0) == RUN_LENGTH
        && memcmp(recorded_run, log->run, RUN_LENGTH) == 0;
}

/* A rotation may shred the old log before the daemon calls kalcount_reopen_log. While the path has no file, the rotation may be about
 * to create one. */
static void reopen_replaced_log(struct kalcount_log *log) {
    struct stat status;
    if (stat(log->log_path, &status) == 0 && S_ISREG(status.st_mode) && !is_same_file(log->log_path, log->log_descriptor)) {
        kalcount_reopen_log(log);
    }
}

/* A signal can interrupt a write to a pipe. A failed write needs no report, because its bytes are in the frame's checksum. */
static void flush_buffer(struct kalcount_log *log) {
    reopen_replaced_log(log);
    for (size_t offset = 0; offset < log->buffered_size;) {
        ssize_t size = write(log->log_descriptor, log->buffer + offset, log->buffered_size - offset);
        if (size > 0) {
            offset += (size_t)size;
            log->expected_size += size;
        } else if (size == 0 || errno != EINTR) {
            break;
        }
    }
    explicit_bzero(log->buffer, log->buffered_size);
    log->buffered_size = 0;
}

static void append_bytes(struct kalcount_log *log, const char *data, size_t size) {
    update_checksum(log, data, size);
    for (size_t index = 0; index < size; index++) {
        if (log->buffered_size == sizeof log->buffer) {
            flush_buffer(log);
        }
        log->buffer[log->buffered_size++] = data[index];
    }
}

static void append_heartbeat(struct kalcount_log *log, bool is_last) {
    char line[384];
    int size = snprintf(line, sizeof line,
                        "[\"heartbeat\",{\"source\":\"%s\",\"run\":\"%s\",\"previous\":\"%s\",\"sequence\":%lld,"
                        "\"time_ms\":%lld,\"boot\":\"%s\",\"uptime_ms\":%lld,\"last\":%s},",
                        log->source, log->run, log->previous, log->sequence,
                        log->time_ms, log->boot, log->uptime_ms, is_last ? "true" : "false");
    append_bytes(log, line, (size_t)size);
    size = snprintf(line, sizeof line, "%" PRIu32 "]\n", log->checksum);
    append_bytes(log, line, (size_t)size);
    flush_buffer(log);
    log->checksum = 0;
    log->is_frame_lost = false;
}

/* Replaces the run in the run file with a new one, and reads previous, source and boot. */
static bool record_run(struct kalcount_log *log) {
    uint64_t run = 0;
    bool is_random = getentropy(&run, sizeof run) == 0;
    snprintf(log->run, sizeof log->run, "%016" PRIx64, run);
    close(log->run_descriptor);
    log->run_descriptor = open(log->run_path, O_RDWR | O_CLOEXEC);
    /* A second daemon proceeds without the lock, so that it breaks the chain. */
    flock(log->run_descriptor, LOCK_EX | LOCK_NB);
    char content[128] = "";
    return is_random
        && read(log->run_descriptor, content, sizeof content - 1) > 0
        && sscanf(content, "%16[0-9a-f] %64[-@0-9a-z]", log->previous, log->source) == 2
        && pwrite(log->run_descriptor, log->run, RUN_LENGTH, 0) == RUN_LENGTH
        && fsync(log->run_descriptor) == 0
        && read_file_start("/proc/sys/kernel/random/boot_id", log->boot, BOOT_LENGTH);
}

static void start_run(struct kalcount_log *log, bool is_after_loss) {
    if (!record_run(log)) {
        log->source[0] = '\0';
        is_after_loss = true;
    }
    if (is_after_loss) {
        log->previous[0] = '\0';
    }
    log->process_id = getpid();
    log->buffered_size = 0;
    kalcount_reopen_log(log);
    log->expected_size = lseek(log->log_descriptor, 0, SEEK_END);
    append_bytes(log, "\n", 1);
    log->checksum = 0;
    log->sequence = 0;
    read_clocks(log);
    append_heartbeat(log, false);
}

/* Returns false if it has started a new run instead. */
static bool write_heartbeat(struct kalcount_log *log, bool is_last) {
    read_clocks(log);
    if (!is_run_recorded(log) || log->source[0] == '\0' || getpid() != log->process_id) {
        start_run(log, true);
        return false;
    }
    reopen_replaced_log(log);
    off_t size = lseek(log->log_descriptor, 0, SEEK_END);
    bool is_pipe = size < 0 && errno == ESPIPE;
    log->sequence += log->is_frame_lost || (size != log->expected_size && !is_pipe) ? 2 : 1;
    log->expected_size = size;
    if (log->must_reopen) {
        kalcount_reopen_log(log);
    }
    append_heartbeat(log, is_last);
    return true;
}

bool kalcount_open_log(struct kalcount_log *log, const char *run_path, const char *log_path) {
    *log = (struct kalcount_log){.run_path = run_path, .log_path = log_path, .run_descriptor = -1, .log_descriptor = -1};
    fill_checksum_table(log);
    start_run(log, false);
    return log->source[0] != '\0' && log->log_descriptor >= 0;
}

void kalcount_write_event(struct kalcount_log *log, const char *event, size_t size) {
    kalcount_write_due_heartbeat(log);
    if (size == 0 || event[0] == '[' || memchr(event, '\n', size) != NULL) {
        log->is_frame_lost = true;
        return;
    }
    append_bytes(log, event, size);
    append_bytes(log, "\n", 1);
}

void kalcount_write_due_heartbeat(struct kalcount_log *log) {
    if (read_clock_ms(CLOCK_REALTIME) / 1000 != log->time_ms / 1000 || getpid() != log->process_id) {
        write_heartbeat(log, false);
    }
}

void kalcount_report_loss(struct kalcount_log *log) {
    kalcount_write_due_heartbeat(log);
    log->is_frame_lost = true;
}

void kalcount_reopen_log(struct kalcount_log *log) {
    int descriptor = open(log->log_path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0640);
    /* After a failure it goes on in the rotated file, which the follower reads until the new one has data. */
    log->must_reopen = descriptor < 0;
    if (descriptor >= 0) {
        /* The same file may have been truncated, which the next heartbeat must notice. */
        if (!is_same_file(log->log_path, log->log_descriptor)) {
            log->expected_size = lseek(descriptor, 0, SEEK_END);
        }
        close(log->log_descriptor);
        log->log_descriptor = descriptor;
    }
}

void kalcount_close_log(struct kalcount_log *log) {
    if (!write_heartbeat(log, true)) {
        write_heartbeat(log, true);
    }
    close(log->log_descriptor);
    close(log->run_descriptor);
}
