// The open round as a site knows it, and the connections that it opens in that round:
// schedule.py and connections.py of site/client.
#pragma once

#include "call.h"
#include "msgpack.h"

constexpr double WINDOW_FRACTION = 0.4, MAX_WINDOW_SECONDS = 240;
// The scheduled close of each round, as this process first learned it.
inline std::map<uint64_t, double> close_times;

class Schedule {
  public:
    uint64_t round = 0, held_round = 0, definition_revision = 0;
    double close_time = 0, previous_close_time = 0, round_seconds = 0;
    // The `capacity` that the site's settings must have, or 0 for none.
    uint64_t expected_capacity = 0;

    explicit Schedule(Client& client) : client(client) {}
    bool is_round_open() const { return round > held_round && get_time() < close_time; }
    double get_seconds_until_close() const { return std::max(0.0, close_time - get_time()); }

    // Returns the delay and the length of the window for the first request after a close.
    std::pair<double, double> get_request_window() const {
        if (get_options().is_previous_release) return {0, 1};
        double now = get_time(), expected = client.ranking.expected_blend_seconds;
        double time = std::min(now, is_round_open() ? previous_close_time : close_time);
        double start_time = std::max(now, std::max(time, client.ranking.get_latest_failure_time()) +
                                              std::min(2 * expected, round_seconds / 8));
        return {start_time - now,
                std::max(1.0, std::min((time + round_seconds - start_time) / 2, 16 * expected))};
    }

    Task fetch_round() {
        return Call::await_call(client, client.build_request("round", "/v1/rounds/current", 15),
                                [this](const Response& response, bool) { record_round(response); });
    }

    Task wait_for_round(uint64_t min_round) {
        while (round < min_round) {
            co_await fetch_round();
            if (round < min_round) co_await Wait(draw_uniform(1, 2));
        }
        co_return true;
    }

    // One attempt: a watch, unless `watched_node` is -1. Sets `status`, unless it times out.
    Task probe_round(int node, double timeout_seconds, std::shared_ptr<int> status,
                     int watched_node = -1, int wait_seconds = 0) {
        Wait wait(timeout_seconds);
        std::string path = "/v1/rounds/current";
        if (watched_node >= 0)
            path += "?watch=" + get_options().node_urls[watched_node] +
                    "&wait=" + std::to_string(wait_seconds);
        Request request = watched_node < 0 ? client.build_request("probe", path, 15)
                                           : client.build_request("watch", path, wait_seconds + 30);
        client.start_attempt(node, request,
                             [this, status, wake = wait.get_waker()](const Response& response) {
                                 if (!is_retryable(response)) record_round(response);
                                 if (status) *status = response.status;
                                 wake();
                             });
        co_return co_await wait;
    }

    // Tries each missing connection to the owner and the standby once.
    void start_opening() {
        if (!opener.is_running() && !client.ranking.list_unconnected_owners().empty())
            opener = open_connections();
    }

  private:
    Client& client;
    Task opener;

    void record_round(const Response& response) {
        Fields fields = MsgpackReader::read_fields(response.body);
        uint64_t open_round = fields["round"].number;
        if (response.status != 200 || !open_round)
            return client.report_violation("invalid_round",
                                           "status " + std::to_string(response.status));
        if (fields["capacity"].number != expected_capacity)
            client.report_violation("wrong_settings",
                                    "capacity is not " + std::to_string(expected_capacity));
        close_times.emplace(open_round, fields["closes_at"].number);
        if (open_round >= round) {
            round = open_round, definition_revision = fields["definition_revision"].number;
            close_time = get_time() + fields["seconds_until_close"].number;
            previous_close_time = get_time() - fields["seconds_since_close"].number;
            round_seconds = close_time - previous_close_time;
        }
        if (double seconds = fields["expected_blend_seconds"].number)
            client.ranking.expected_blend_seconds = seconds;
    }

    Task open_connections() {
        const Ranking& ranking = client.ranking;
        while (double seconds = ranking.get_overload_seconds())
            co_await Wait(seconds + draw_uniform(0.5, 1));
        auto first_window = get_request_window();
        if (!is_round_open())
            co_await Wait(first_window.first + draw_uniform(0.5, first_window.second));
        if (int node = ranking.rank_nodes()[0]; !is_round_open())
            co_await probe_round(node, INFINITY, nullptr);
        if (!is_round_open()) co_return false;
        double window = std::min(WINDOW_FRACTION * get_seconds_until_close(), MAX_WINDOW_SECONDS);
        double start_time =
            get_time() +
            std::min(std::max(get_request_window().first, ranking.get_suspect_seconds()), window);
        std::vector<double> offsets(ranking.list_unconnected_owners().size());
        for (double& offset : offsets) offset = draw_uniform(0, window);
        std::ranges::sort(offsets);
        int tried_node = -1;
        for (double offset : offsets) {
            co_await Wait(start_time + offset - get_time());
            if (ranking.get_overload_seconds()) co_return false;
            Nodes nodes = ranking.list_unconnected_owners();
            std::erase(nodes, tried_node);
            if (nodes.empty()) continue;
            tried_node = nodes[0];
            co_await probe_round(tried_node, INFINITY, nullptr);
        }
        co_return true;
    }
};
