// Builds an upload from a template and the noise table, exactly as content.py does.
#pragma once

#include <fcntl.h>
#include <openssl/sha.h>
#include <sys/mman.h>
#include <unistd.h>
#include <zlib.h>

#include <charconv>
#include <cstring>

#include "recorder.h"

inline Digest compute_digest(std::string_view bytes) {
    Digest digest;
    SHA256((const unsigned char*)bytes.data(), bytes.size(), digest.data());
    return digest;
}

// Returns zeros unless `text` has 64 characters.
inline Digest parse_digest(std::string_view text) {
    Digest digest{};
    if (text.size() == 2 * digest.size())
        for (size_t index = 0; index < digest.size(); index++)
            std::from_chars(&text[2 * index], &text[2 * index] + 2, digest[index], 16);
    return digest;
}

inline std::string format_digest(const Digest& digest) {
    char text[2 * sizeof digest + 1];
    for (size_t index = 0; index < digest.size(); index++)
        snprintf(text + 2 * index, 3, "%02x", digest[index]);
    return text;
}

// The canonical form and then the MessagePack body follow this header in the content file.
struct UploadTemplate {
    uint32_t canonical_size, body_size;
    // The positions of the two float32 fields within the body, and their sizes, in bytes.
    uint32_t prototypes_offset, prototypes_size, mean_offset, mean_size;
};

struct Content {
    static constexpr uint64_t WINDOW_COUNT = 1 << 22;
    // The content file, which starts with the noise table.
    static inline const char* file;
    std::string canonical, body;

    static void map_file(const std::string& path) {
        int descriptor = open(path.c_str(), O_RDONLY);
        file = (char*)mmap(nullptr, lseek(descriptor, 0, SEEK_END), PROT_READ, MAP_SHARED,
                           descriptor, 0);
        if (file == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
    }

    // Revisions start at 1. The window of revision 0 is the site's own offset, on every row.
    static const float* get_window(uint64_t site_index, uint64_t revision) {
        return (const float*)file + (site_index * 2654435761 + revision * 40503) % WINDOW_COUNT;
    }

    Content(uint64_t template_offset, uint32_t site_index, uint32_t revision) {
        UploadTemplate layout;
        memcpy(&layout, file + template_offset, sizeof layout);
        const char* start = file + template_offset + sizeof layout;
        canonical.assign(start, layout.canonical_size);
        body.assign(start + layout.canonical_size, layout.body_size);

        uint16_t dimension;
        memcpy(&dimension, start + 4, sizeof dimension);
        size_t size = layout.prototypes_size + layout.mean_size;
        char* rows = canonical.data() + canonical.size() - size;
        std::vector<float> values(size / sizeof(float));
        memcpy(values.data(), rows, size);
        const float *offset = get_window(site_index, 0), *noise = get_window(site_index, revision);
        // The dimension is a power of two.
        for (size_t index = 0; index < values.size(); index++)
            values[index] = values[index] + offset[index & (dimension - 1)] + noise[index];
        memcpy(rows, values.data(), size);
        memcpy(&body[layout.prototypes_offset], rows, layout.prototypes_size);
        memcpy(&body[layout.mean_offset], rows + layout.prototypes_size, layout.mean_size);
    }

    // Returns the body as a delta against an upload with the same content.
    std::string encode_delta() const {
        static z_stream stream;
        if (stream.state) deflateReset(&stream);
        else deflateInit(&stream, Z_DEFAULT_COMPRESSION);
        deflateSetDictionary(&stream, (const Bytef*)canonical.data(), canonical.size());
        std::string delta(deflateBound(&stream, body.size()), 0);
        stream.next_in = (Bytef*)body.data(), stream.avail_in = body.size();
        stream.next_out = (Bytef*)delta.data(), stream.avail_out = delta.size();
        if (deflate(&stream, Z_FINISH) != Z_STREAM_END) throw std::runtime_error("deflate failed");
        return delta.substr(0, delta.size() - stream.avail_out);
    }
};
