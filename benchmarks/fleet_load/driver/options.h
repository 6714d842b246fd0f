// The driver's command line: NAME=VALUE pairs, all required. run.py writes them.
#pragma once

#include <cstdint>
#include <fstream>
#include <map>
#include <sstream>
#include <stdexcept>
#include <string>
#include <vector>

inline std::map<std::string, std::string> arguments;

inline const std::string& get_text(const std::string& name) {
    if (!arguments.contains(name)) throw std::runtime_error("argument " + name + " is missing");
    return arguments.at(name);
}

inline double get_number(const std::string& name) { return std::stod(get_text(name)); }

inline std::vector<std::string> get_list(const std::string& name) {
    std::istringstream stream(get_text(name));
    std::vector<std::string> items;
    for (std::string item; std::getline(stream, item, ',');) items.push_back(item);
    return items;
}

inline std::string read_file(const std::string& path) {
    std::ifstream file(path, std::ios::binary);
    if (!file) throw std::runtime_error("cannot open " + path);
    return {std::istreambuf_iterator(file), {}};
}

struct Options {
    // The URLs as `Protoblend-Owners` lists them, and how to reach each node.
    std::vector<std::string> node_urls = get_list("node_urls");
    std::vector<std::string> node_hosts = get_list("node_hosts");
    std::vector<std::string> node_addresses = get_list("node_addresses");
    std::vector<std::string> node_ports = get_list("node_ports");
    std::string source_address = get_text("source_address");
    uint64_t first_round = get_number("first_round");
    uint64_t last_round = get_number("last_round");
    double interval_seconds = get_number("interval_seconds");
    // Uploads are due within this part of a round, in seconds from its start.
    double window_start_seconds = get_number("window_start_seconds");
    double window_end_seconds = get_number("window_end_seconds");
    // The next round's uploads go on for at most this long after the last close.
    double overlap_seconds = get_number("overlap_seconds");
    // If positive, the sites request no blends, and send this many uploads after the first round.
    double uploads_per_site = get_number("uploads_per_site");
    double changed_fraction = get_number("changed_fraction");
    // The probability of each of: a duplicate, a stale replay, and a blend request without `after`.
    double replay_fraction = get_number("replay_fraction");
    // The `wait` of a long poll while the close is further away than this.
    double poll_seconds = get_number("poll_seconds");
    // A plain client retries after a fixed delay, and neither hedges nor watches.
    bool is_plain = get_text("client") == "plain";
    // Version 0.4.0 has other retries and hedges, and sends more requests.
    bool is_previous_release = get_text("client") == "0.4.0";
    // Whether a site times each upload after its first as an agent does, and not in the window.
    bool has_agent_schedule = get_text("schedule") == "agent" && runs_agents();
    // The agents of the other sites have sent their first requests before the run.
    double start_fraction = get_number("start_fraction");
    // 1: a site stays connected to its owner. 2: to its standby too.
    int connections_per_site = get_number("connections_per_site");
    // This fraction of the sites loses its connections at the closes of `reconnect_rounds`.
    double reconnect_fraction = get_number("reconnect_fraction");
    std::vector<std::string> reconnect_rounds = get_list("reconnect_rounds");

    bool receives_blends() const { return uploads_per_site == 0; }
    // Whether sites also send an agent's first requests, definitions and deltas.
    bool runs_agents() const { return receives_blends() && !is_plain; }
};

inline const Options& get_options() {
    static const Options options;
    return options;
}
