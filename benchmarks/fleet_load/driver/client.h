// A site's connections, and its choice of a node: rules 10 and 11 of docs/api.md.
#pragma once

#include <numeric>

#include "connection.h"

// A set of nodes, with one bit for each.
using NodeMask = unsigned;
// processes.py sizes a process by this limit.
constexpr size_t MAX_CONNECTIONS_PER_SITE = 4;
constexpr double PLAIN_RETRY_SECONDS = 1;

inline bool is_retryable(const Response& response) {
    return response.status == 0 || response.status == 408 || response.status == 429 ||
           response.status >= 500 || response.code == "round_not_open";
}

inline double draw_backoff_seconds(const Response& response, int retry_count) {
    if (get_options().is_plain) return PLAIN_RETRY_SECONDS;
    double bound = (response.code == "timeout" ? 2 : 0.2) * std::pow(2, retry_count);
    return atof(response.get_header("Retry-After").c_str()) +
           draw_uniform(0, std::min(15.0, bound));
}

// Returns the nodes that the retry of a failure on `node` should avoid.
inline NodeMask get_avoided_nodes(const Response& response, int node) {
    return response.get_header("Protoblend-Retry-Here").empty() ? 1u << node : ~(1u << node);
}

class Client {
  public:
    const uint32_t site_index;
    const std::string site_id;
    // The nodes in the latest `Protoblend-Owners`.
    NodeMask owner_nodes = 0;
    // The nodes that lost a connection or a hedged race, and have not responded since.
    NodeMask failed_nodes = 0;
    // False from a timeout until a response takes under 8 s.
    bool may_hedge = !get_options().is_plain;
    // From the latest open round. It stays 0 for a client of version 0.3.1.
    double expected_blend_seconds = 0;

    Client(uint32_t site_index, std::string site_id, std::string token)
        : site_index(site_index),
          site_id(site_id),
          token(token),
          nodes(get_options().node_urls.size()) {
        std::iota(nodes.begin(), nodes.end(), 0);
        std::shuffle(nodes.begin(), nodes.end(), random_engine);
    }

    int get_owner() const { return nodes[0]; }
    bool has_idle_connection(int node) const { return find_idle_connection(node) != nullptr; }
    bool may_open_optional_connection() const { return get_time() > last_shed_time + 60; }
    bool may_connect_for_watch() const {
        return may_open_optional_connection() &&
               (expected_blend_seconds <= 1 || get_time() > last_failure_time + 30);
    }

    // Returns a node outside `excluded`, or -1. In order of priority, it is outside `avoided`, has
    // not failed, has an idle connection (if `prefers_connected`), and is the owner or the standby.
    int choose_node(NodeMask excluded, NodeMask avoided, bool prefers_connected = true) const {
        auto get_cost = [&](int node) {
            return std::tuple(excluded >> node & 1, avoided >> node & 1, failed_nodes >> node & 1,
                              prefers_connected && !has_idle_connection(node));
        };
        int node = std::ranges::min(nodes, {}, get_cost);
        return excluded >> node & 1 ? -1 : node;
    }

    std::string build_request(const char* method, const std::string& path,
                              const std::string& body = "") const {
        std::string request = method + (" " + path) + " HTTP/1.1\r\nHost: 127.0.0.1\r\n" +
                              "Authorization: Bearer " + token +
                              "\r\nAccept: application/msgpack\r\n";
        if (!body.empty())
            request += "Content-Type: application/msgpack\r\nContent-Length: " +
                       std::to_string(body.size()) + "\r\n";
        return request + "\r\n" + body;
    }

    void send_request(int node, std::string request, double timeout_seconds,
                      ResponseHandler handler) {
        Connection* connection = find_idle_connection(node);
        if (!connection && !(connection = open_connection(node))) {
            counters["failure all_connections_busy"]++;
            return loop.call_later(0, [handler] { handler({0, "all_connections_busy"}); });
        }
        counters["request " + request.substr(0, 3)]++;
        connection->send_request(std::move(request), timeout_seconds,
                                 [=, this](const Response& response) {
                                     observe_response(node, response);
                                     handler(response);
                                 });
    }

    // Connects to the owner and the standby, and closes the other idle connections.
    void maintain_connections() {
        NodeMask missing = 0;
        for (int rank = 0; rank < get_options().connections_per_site; rank++)
            missing |= 1u << nodes[rank];
        for (auto& connection : connections) {
            if (connection->is_closed()) continue;
            if (connection->is_idle() && !(missing >> connection->node & 1))
                connection->close_socket("");
            missing &= ~(1u << connection->node);
        }
        for (int node : nodes)
            if (missing >> node & 1 && may_open_optional_connection())
                send_request(node, build_request("GET", "/v1/rounds/current"),
                             get_options().timeout_seconds, [](const Response&) {});
    }

    void drop_connections() {
        for (auto& connection : connections) connection->close_socket("dropped_by_driver");
    }

    void report_violation(const std::string& rule, const std::string& detail) const {
        ::report_violation(rule, "site " + site_id + ": " + detail);
    }

  private:
    const std::string token;
    // The owner, then the standby, then the other nodes.
    std::vector<int> nodes;
    std::vector<std::shared_ptr<Connection>> connections;
    // When a node last closed a connection before its handshake.
    double last_shed_time = 0;
    double last_failure_time = 0;

    Connection* find_idle_connection(int node) const {
        for (auto& connection : connections)
            if (connection->node == node && connection->is_idle()) return connection.get();
        return nullptr;
    }

    // Returns null if the site is at its limit and every connection has a request in flight.
    Connection* open_connection(int node) {
        std::erase_if(connections, std::mem_fn(&Connection::is_closed));
        if (connections.size() == MAX_CONNECTIONS_PER_SITE) {
            auto idle = std::ranges::find_if(connections, &Connection::is_idle);
            if (idle == connections.end()) return nullptr;
            (*idle)->close_socket("");
            connections.erase(idle);
        }
        connections.push_back(std::make_shared<Connection>(site_index, node));
        connections.back()->open_socket();
        return connections.back().get();
    }

    void observe_response(int node, const Response& response) {
        if (is_retryable(response)) {
            counters["failure " +
                     (response.code.empty() ? std::to_string(response.status) : response.code)]++;
            write_record({.kind = Kind::FAILURE, .site_index = site_index, .node = uint32_t(node)});
        }
        if (response.code == "closed_before_handshake") last_shed_time = get_time();
        if (response.status) failed_nodes &= ~(1u << node);
        else if (response.code != "dropped_by_driver") {
            failed_nodes |= 1u << node;
            last_failure_time = get_time();
        }

        std::string owners = response.get_header("Protoblend-Owners");
        if (owners.empty()) return;
        auto find_position = [&](int other) { return owners.find(get_options().node_urls[other]); };
        std::ranges::sort(nodes, {}, find_position);
        owner_nodes = 0;
        for (int other : nodes)
            owner_nodes |= NodeMask(find_position(other) != owners.npos) << other;
    }
};
