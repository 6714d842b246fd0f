// Repeats and hedges one request until a node gives a final response: rules 6, 11 and 12.
#pragma once

#include "client.h"

class Call : public std::enable_shared_from_this<Call> {
  public:
    // Gets every final response, because those of hedged copies must be checked too.
    using Handler = std::function<void(const Response&, bool is_first)>;
    static inline size_t pending_count = 0;

    static void start_call(Client& client, std::string request, Handler handler,
                           NodeMask avoided = 0) {
        pending_count++;
        std::make_shared<Call>(client, std::move(request), std::move(handler))
            ->send_attempt(avoided);
    }

    Call(Client& client, std::string request, Handler handler)
        : client(client), request(std::move(request)), handler(std::move(handler)) {}

  private:
    Client& client;
    std::string request;
    Handler handler;
    NodeMask active_nodes = 0;
    int retry_count = 0;
    // Only the timer with the latest number is valid.
    int timer_number = 0;
    bool is_finished = false;

    void set_timer(double seconds, std::function<void()> callback) {
        loop.call_later(seconds, [self = shared_from_this(), number = ++timer_number, callback] {
            if (!self->is_finished && self->timer_number == number) callback();
        });
    }

    void send_attempt(NodeMask avoided) {
        int node = client.choose_node(active_nodes, avoided);
        if (node < 0) return;
        counters["hedge sent"] += active_nodes != 0;
        active_nodes |= 1u << node;
        auto handler = std::bind_front(&Call::handle_response, shared_from_this(), node, get_time());
        client.send_request(node, request, get_options().timeout_seconds, handler);
        if (!client.may_hedge) return;
        int next_node = client.choose_node(active_nodes, 0);
        double seconds = std::popcount(active_nodes) > 1         ? 8
                         : client.has_idle_connection(next_node) ? 1
                                                                 : 2;
        set_timer(seconds, [this] { send_attempt(0); });
    }

    void handle_response(int node, double start_time, const Response& response) {
        active_nodes &= ~(1u << node);
        if (response.code == "timeout") client.may_hedge = false;
        if (is_retryable(response) && !client.may_hedge && active_nodes) return;
        if (is_retryable(response)) {
            NodeMask avoided = get_avoided_nodes(response, node);
            return set_timer(draw_backoff_seconds(response, retry_count++),
                             [=, this] { send_attempt(avoided); });
        }
        client.may_hedge |= !get_options().is_plain && get_time() < start_time + 8;
        bool is_first = !std::exchange(is_finished, true);
        pending_count -= is_first;
        client.failed_nodes |= active_nodes;
        std::string().swap(request);
        handler(response, is_first);
    }
};
