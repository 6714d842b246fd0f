// Which node one request tries next, and when: `RetryPlan` and timing.py of site/client.
#pragma once

#include "client.h"

constexpr size_t MAX_PARALLEL_ATTEMPTS = 3;
constexpr double OFFLINE_CAP_SECONDS = 3, REFUSED_CAP_SECONDS = 15, MAX_RETRY_HERE_SECONDS = 30;
constexpr double PLAIN_RETRY_SECONDS = 1;

inline double draw_backoff_seconds(int retry_count, double cap_seconds) {
    return draw_uniform(0, std::min(cap_seconds, 0.2 * (1 << std::min(retry_count, 16))));
}

inline double draw_overload_seconds(double elapsed_seconds, double min_limit = 2,
                                    double max_limit = REFUSED_CAP_SECONDS) {
    if (elapsed_seconds < 60)
        max_limit = std::min(max_limit, std::max(2.0, (44 - elapsed_seconds) / 3));
    return draw_uniform(0, std::max(min_limit, std::min(elapsed_seconds / 3, max_limit)));
}

class RetryPlan {
  public:
    explicit RetryPlan(const Ranking& ranking)
        : ranking(ranking), states(get_options().node_urls.size()) {}

    // Returns -1 until the Retry-After of some node has passed.
    int choose_node(const Nodes& busy_nodes) const {
        Nodes nodes = ranking.rank_nodes();
        std::erase_if(nodes, [&](int node) { return states[node].retry_time > get_time(); });
        if (nodes.empty()) return -1;
        return std::ranges::min(nodes, {}, [&](int node) {
            return std::pair(contains_node(busy_nodes, node), states[node].is_tried);
        });
    }

    void record_start(int node) { states[node].is_tried = true; }
    bool should_close_connection(int node) const { return states[node].refusal_count % 3 == 2; }

    // Returns the delay before the next attempt.
    double record_failure(const Response& response) {
        bool has_retry_here = !response.get_header("Protoblend-Retry-Here").empty();
        NodeState& state = states[response.node];
        if (get_options().is_plain) {
            for (NodeState& other : states) other.is_tried = (&other == &state) != has_retry_here;
            return PLAIN_RETRY_SECONDS;
        }
        double now = get_time(), retry_after = atof(response.get_header("Retry-After").c_str());
        state.retry_time = now + retry_after;
        state.is_tried = true;
        state.refusal_count += response.code == "unavailable" && !has_retry_here;
        failure_count++;
        bool is_timeout = response.code.ends_with("timeout"), is_limited = response.status == 429;
        bool should_stay = has_retry_here && now < overload_start_time + MAX_RETRY_HERE_SECONDS;
        bool has_next_node = std::ranges::any_of(ranking.rank_nodes(), [&](int node) {
            bool is_blocked = states[node].retry_time > now && !get_options().is_previous_release;
            return !states[node].is_tried &&
                   (!should_stay || (ranking.is_connected(node) && !is_blocked));
        });
        state.is_silent = is_timeout && !get_options().is_previous_release;
        if (is_shed(response) || !has_next_node)
            for (NodeState& other : states) other.is_tried = is_shed(response) && other.is_silent;
        else if (failure_count < MAX_PARALLEL_ATTEMPTS && !is_timeout && !is_limited) return 0;
        failure_count = 0;
        double retry_time = std::ranges::min(states, {}, &NodeState::retry_time).retry_time;
        double blocked_seconds =
            should_stay || is_limited ? retry_after + 0.02 : std::max(0.0, retry_time - now);
        if (!get_options().is_previous_release)
            return blocked_seconds + draw_retry_seconds(response, should_stay);
        if (is_shed(response) || should_stay) {
            overload_start_time = std::min(overload_start_time, now);
            return blocked_seconds + draw_overload_seconds(now - overload_start_time);
        }
        return blocked_seconds + (response.status || is_timeout
                                      ? draw_backoff_seconds(++refused_count, REFUSED_CAP_SECONDS)
                                      : draw_backoff_seconds(++offline_count, OFFLINE_CAP_SECONDS));
    }

  private:
    struct NodeState {
        double retry_time = 0;
        int refusal_count = 0;
        bool is_tried = false, is_silent = false;
    };
    const Ranking& ranking;
    std::vector<NodeState> states;
    double overload_start_time = INFINITY;
    size_t failure_count = 0;
    int refused_count = 0, offline_count = 0;
    double timeout_start_time = INFINITY, refusal_start_time = INFINITY,
           offline_start_time = INFINITY;

    double draw_retry_seconds(const Response& response, bool should_stay) {
        auto get_elapsed_seconds = [now = get_time()](double& start_time) {
            return now - (start_time = std::min(start_time, now));
        };
        if (response.code.ends_with("timeout"))
            return draw_overload_seconds(get_elapsed_seconds(timeout_start_time));
        if (is_shed(response) || should_stay)
            return draw_overload_seconds(get_elapsed_seconds(overload_start_time));
        if (response.status)
            return draw_overload_seconds(get_elapsed_seconds(refusal_start_time), 0.4);
        double min_limit = std::clamp(ranking.expected_blend_seconds, 0.4, REFUSED_CAP_SECONDS);
        return draw_overload_seconds(get_elapsed_seconds(offline_start_time), min_limit,
                                     OFFLINE_CAP_SECONDS);
    }
};
