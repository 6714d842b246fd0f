// The order in which a site tries nodes: site/client/routing.py.
#pragma once

#include <numeric>

#include "event_loop.h"
#include "options.h"

using Nodes = std::vector<int>;
constexpr double SUSPECT_SECONDS = 30, OVERLOAD_SECONDS = 60;

inline bool contains_node(const Nodes& nodes, int node) { return std::ranges::count(nodes, node); }

class Ranking {
  public:
    // The nodes in the latest `Protoblend-Owners`.
    Nodes owners;
    double expected_blend_seconds = 0;

    Ranking() : order(get_options().node_urls.size()), times(order.size()) {
        std::iota(order.begin(), order.end(), 0);
        std::shuffle(order.begin(), order.end(), random_engine);
    }

    Nodes rank_nodes() const {
        Nodes nodes = order;
        std::ranges::sort(nodes, {}, [&](int node) {
            bool ranks_by_failure = !is_suspect(node) && !get_options().is_previous_release;
            return std::tuple(is_suspect(node), !is_connected(node),
                              ranks_by_failure * times[node].failure,
                              std::ranges::find(owners, node), std::ranges::find(order, node));
        });
        return nodes;
    }

    Nodes list_unconnected_owners() const {
        Nodes nodes = owners;
        nodes.resize(std::min<size_t>(nodes.size(), get_options().connections_per_site));
        std::erase_if(nodes, [&](int node) { return is_connected(node); });
        return nodes;
    }

    bool has_many_nodes(const Nodes& busy_nodes) const {
        return !get_options().is_previous_release && 3 <= std::ranges::count_if(order, [&](int node) {
            return !is_suspect(node) && !contains_node(busy_nodes, node);
        });
    }

    bool is_suspect(int node) const { return get_time() < times[node].failure + SUSPECT_SECONDS; }
    bool is_connected(int node) const { return times[node].answer > 0; }
    bool has_failed_recently(int node) const {
        return get_time() < times[node].latest_failure + SUSPECT_SECONDS;
    }
    double get_latest_failure_time() const {
        return std::ranges::max(times, {}, &NodeTimes::latest_failure).latest_failure;
    }
    double get_suspect_seconds() const {
        return std::max(0.0, get_latest_failure_time() + SUSPECT_SECONDS - get_time());
    }
    double get_overload_seconds() const {
        return std::max(0.0, overload_time + OVERLOAD_SECONDS - get_time());
    }
    double get_reconnection_seconds() const {
        return get_options().is_previous_release ? 0 : 4 * expected_blend_seconds;
    }
    double get_answer_time(int node) const { return times[node].answer; }

    void record_connection(int node) { times[node].failure = 0, times[node].answer = get_time(); }
    void record_disconnection(int node) { times[node].answer = 0; }
    void record_failure(int node) { times[node] = {get_time(), get_time(), 0}; }
    void record_overload() { overload_time = get_time(); }

    void record_answer(int node, const std::string& owners_header) {
        record_connection(node);
        if (owners_header.empty()) return;
        auto find_url = [&](int other) {
            return owners_header.find(get_options().node_urls[other]);
        };
        owners = order;
        std::erase_if(owners, [&](int other) { return find_url(other) == owners_header.npos; });
        std::ranges::sort(owners, {}, find_url);
    }

  private:
    // 0 stands for none. An answer clears `failure`, but not `latest_failure`.
    struct NodeTimes {
        double failure = 0, latest_failure = 0, answer = 0;
    };
    Nodes order;
    std::vector<NodeTimes> times;
    double overload_time = 0;
};
