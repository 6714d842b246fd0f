// Reads the scalar fields of a MessagePack map, and of the maps nested in it. It skips arrays.
#pragma once

#include <bit>
#include <cstdint>
#include <map>
#include <stdexcept>
#include <string_view>

struct Field {
    double number = 0;
    std::string_view text;
};
using Fields = std::map<std::string_view, Field>;

class MsgpackReader {
  public:
    // Returns no fields if `body` is not exactly one map. The fields point into `body`.
    static Fields read_fields(std::string_view body) try {
        MsgpackReader reader(body);
        Fields fields;
        reader.read_value(&fields);
        return reader.rest.empty() ? fields : Fields{};
    } catch (const std::out_of_range&) {
        return {};
    }

  private:
    std::string_view rest;

    explicit MsgpackReader(std::string_view body) : rest(body) {}

    std::string_view read_bytes(size_t size) {
        auto bytes = rest.substr(0, size);
        rest = rest.substr(size);
        return bytes;
    }

    uint64_t read_integer(size_t size) {
        uint64_t value = 0;
        for (unsigned char byte : read_bytes(size)) value = value << 8 | byte;
        return value;
    }

    Field read_map(size_t size, Fields* fields) {
        while (size--) {
            Field key = read_value(), value = read_value(fields);
            if (fields) (*fields)[key.text] = value;
        }
        return {};
    }

    Field skip_array(size_t size) {
        while (size--) read_value();
        return {};
    }

    Field read_value(Fields* fields = nullptr) {
        switch (int type = read_integer(1)) {
            case 0x00 ... 0x7f: return {double(type), {}};
            case 0x80 ... 0x8f: return read_map(type & 15, fields);
            case 0x90 ... 0x9f: return skip_array(type & 15);
            case 0xa0 ... 0xbf: return {0, read_bytes(type & 31)};
            case 0xc0:
            case 0xc2:
            case 0xc3: return {};
            case 0xc4 ... 0xc6: return {0, read_bytes(read_integer(1 << (type - 0xc4)))};
            case 0xcb: return {std::bit_cast<double>(read_integer(8)), {}};
            case 0xcc ... 0xcf: return {double(read_integer(1 << (type - 0xcc))), {}};
            case 0xd9 ... 0xdb: return {0, read_bytes(read_integer(1 << (type - 0xd9)))};
            case 0xdc: return skip_array(read_integer(2));
            case 0xde: return read_map(read_integer(2), fields);
            default: throw std::out_of_range("a MessagePack type that no site route sends");
        }
    }
};
