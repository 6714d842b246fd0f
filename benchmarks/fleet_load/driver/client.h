// A site's connections, and single attempts on them: site/client/transport.py and `_run_attempt`.
#pragma once

#include "connection.h"
#include "coroutine.h"
#include "ranking.h"

// processes.py sizes a process by this limit.
constexpr size_t MAX_CONNECTIONS_PER_SITE = 4;
constexpr double MIN_SHED_DELAY_SECONDS = 1, WATCH_END_TIMEOUT_SECONDS = 3;

struct Request {
    // The name under which requests are counted, and their latency is estimated.
    std::string_view kind;
    std::string text;
    double timeout_seconds;
};

struct Attempt {
    int node;
    std::weak_ptr<Connection> connection{};
    bool is_cancelled = false;

    bool is_sent() const { return !connection.expired() && connection.lock()->is_established; }
    void cancel() {
        is_cancelled = true;
        if (!connection.expired()) connection.lock()->close_socket("cancelled");
    }
};

inline bool is_retryable(const Response& response) {
    return response.status == 0 || response.status == 408 || response.status == 429 ||
           response.status >= 500 || response.code == "round_not_open";
}

inline bool is_shed(const Response& response) {
    return response.code == "closed_before_handshake" && response.seconds >= MIN_SHED_DELAY_SECONDS;
}

// The low median of the last three samples.
class LatencyEstimate {
  public:
    void add_sample(float seconds) { samples = {samples[1], samples[2], seconds}; }
    double get_seconds(double default_seconds) const {
        auto sorted = samples;
        std::ranges::sort(sorted);
        return sorted[0] == INFINITY ? default_seconds : sorted[sorted[2] < INFINITY];
    }

  private:
    std::array<float, 3> samples{INFINITY, INFINITY, INFINITY};
};

class Client {
  public:
    const uint32_t site_index;
    const std::string site_id;
    std::string token;
    Ranking ranking;
    std::map<std::string_view, LatencyEstimate> latencies;
    // From an upload's timeout until a receipt takes under 8 s: site/client/uplink.py.
    bool is_uplink_slow = false;
    // The end of the latest backoff of any request.
    double retry_time = 0;

    Client(uint32_t site_index, std::string site_id, std::string token)
        : site_index(site_index), site_id(site_id), token(token) {}

    // A request with a body is a PUT. Each line of `headers` ends with CRLF.
    Request build_request(std::string_view kind, const std::string& path, double timeout_seconds,
                          const std::string& body = "", const std::string& headers = "") const {
        std::string text = (body.empty() ? "GET " : "PUT ") + path +
                           " HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer " + token +
                           "\r\nAccept: application/msgpack\r\n" + headers;
        if (!body.empty())
            text += "Content-Type: application/msgpack\r\nContent-Length: " +
                    std::to_string(body.size()) + "\r\n";
        if (get_options().is_plain && kind != "poll") timeout_seconds = PLAIN_TIMEOUT_SECONDS;
        return {kind, text + "\r\n" + body, timeout_seconds};
    }

    // Calls `handler` later, unless the attempt is cancelled.
    std::shared_ptr<Attempt> start_attempt(int node, Request request, ResponseHandler handler) {
        auto attempt = std::make_shared<Attempt>(node);
        run_attempt(attempt, std::move(request), std::move(handler));
        return attempt;
    }

    // Keeps only the connections to the best nodes, and to those that have a request in flight.
    void close_spare_connections() {
        Nodes nodes = ranking.rank_nodes();
        for (int node : nodes | std::views::drop(get_options().connections_per_site)) {
            if (is_busy(node)) continue;
            ranking.record_disconnection(node);
            while (Connection* connection = find_idle_connection(node))
                connection->close_socket("");
        }
    }

    // After a failed handshake, a site without any connection opens one at a time.
    bool may_start_attempt() const {
        if (get_options().is_previous_release || get_time() > congestion_time + SUSPECT_SECONDS)
            return true;
        if (ranking.is_connected(ranking.rank_nodes()[0])) return true;
        return get_time() >= retry_time && std::ranges::none_of(connections, [](auto& connection) {
                   return !connection->is_closed() && !connection->is_established;
               });
    }

    bool is_busy(int node) const {
        return std::ranges::any_of(connections, [&](auto& connection) {
            return connection->node == node && !connection->is_closed() && !connection->is_idle();
        });
    }

    void drop_connections() {
        for (auto& connection : connections) connection->close_socket("dropped_by_driver");
    }

    void report_violation(const std::string& rule, const std::string& detail) const {
        ::report_violation(rule, "site " + site_id + ": " + detail);
    }

  private:
    std::vector<std::shared_ptr<Connection>> connections;
    double congestion_time = 0;
    // The latest watch while it is in flight, and the wakers of the attempts that wait for its end.
    std::shared_ptr<Attempt> watch;
    std::vector<std::function<void()>> watch_wakers;

    DetachedTask run_attempt(std::shared_ptr<Attempt> attempt, Request request,
                             ResponseHandler handler) {
        int node = attempt->node;
        if (request.kind == "watch") watch = attempt;
        else if (watch && watch->node == node) {
            Wait wait(WATCH_END_TIMEOUT_SECONDS);
            watch_wakers.push_back(wait.get_waker());
            co_await wait;
            if (attempt->is_cancelled) co_return;
        }
        auto finish = [this, attempt, handler = std::move(handler),
                       start_time = get_time()](Response response) {
            if (watch == attempt) {
                watch.reset();
                for (auto& wake : std::exchange(watch_wakers, {})) wake();
            }
            if (attempt->is_cancelled) return;
            response.node = attempt->node, response.seconds = get_time() - start_time;
            observe_response(response);
            handler(response);
        };
        Connection* connection = find_idle_connection(node);
        if (!connection && !(connection = open_connection(node, request.kind)))
            co_return loop.call_later(0, [finish] { finish({0, "all_connections_busy"}); });
        attempt->connection = connection->weak_from_this();
        counters["request " + std::string(request.kind)]++;
        connection->send_request(std::move(request.text), request.timeout_seconds,
                                 std::move(finish));
    }

    Connection* find_idle_connection(int node) const {
        for (auto& connection : connections)
            if (connection->node == node && connection->is_idle()) return connection.get();
        return nullptr;
    }

    // Returns null if the site is at its limit and needs the response on every connection.
    Connection* open_connection(int node, std::string_view kind) {
        std::erase_if(connections, std::mem_fn(&Connection::is_closed));
        if (connections.size() == MAX_CONNECTIONS_PER_SITE) {
            auto spare = std::ranges::find_if(connections, &Connection::is_overtaken);
            if (spare == connections.end())
                spare = std::ranges::find_if(connections, &Connection::is_idle);
            if (spare == connections.end()) return nullptr;
            (*spare)->close_socket("closed_by_driver");
            connections.erase(spare);
        }
        connections.push_back(std::make_shared<Connection>(site_index, node, kind));
        connections.back()->open_socket();
        return connections.back().get();
    }

    void observe_response(const Response& response) {
        int node = response.node;
        if (is_retryable(response)) {
            counters["failure " +
                     (response.code.empty() ? std::to_string(response.status) : response.code)]++;
            write_record({.kind = Kind::FAILURE, .site_index = site_index, .node = uint32_t(node)});
        }
        if (!response.status) ranking.record_failure(node);
        else if (response.status < 500)
            ranking.record_answer(node, response.get_header("Protoblend-Owners"));
        else if (response.get_header("Connection") == "close") ranking.record_disconnection(node);
        else if (!get_options().is_previous_release &&
                 !response.get_header("Protoblend-Retry-Here").empty())
            ranking.record_connection(node);
        if (is_shed(response)) ranking.record_overload();
        if (is_shed(response) || response.code == "connect_timeout") congestion_time = get_time();
    }
};
