// The process's output: binary records in a file, and counters and violations on stdout.
#pragma once

#include <array>
#include <cstdio>
#include <map>
#include <string>

#include "event_loop.h"

using Digest = std::array<unsigned char, 32>;

// Keep `Kind` and `Record` equal to `Kind` and `RECORD_TYPE` in processes.py.
enum class Kind : uint32_t { UPLOAD, RECEIPT, REFUSAL, BLEND, CLOSE, TICK, HANDSHAKE, FAILURE };

struct Record {
    Kind kind;
    uint32_t site_index = 0;
    uint32_t sequence = 0;
    // An upload's content revision, a blend's size in bytes, or a tick's connection count.
    uint32_t value = 0;
    uint32_t round = 0;
    // The index of the node that sent a blend, finished a handshake or failed.
    uint32_t node = 0;
    // When the upload, close or tick was scheduled, or the connection was opened.
    double due_time = 0;
    double time = 0;
    // An upload's canonical digest, or the SHA-256 of a blend's body.
    Digest digest{};
    Digest input_digest{};
};

inline FILE* record_file;
inline std::map<std::string, uint64_t> counters;

inline void write_record(Record record) {
    record.time = get_time();
    if (fwrite(&record, sizeof record, 1, record_file) != 1)
        throw std::system_error(errno, std::generic_category(), "writing a record");
}

inline void report_violation(const std::string& rule, const std::string& detail) {
    if (++counters["violation " + rule] <= 3)
        printf("finding %s %s\n", rule.c_str(), detail.c_str());
}
