// Repeats and hedges one request until a node gives a final response: site/client/failover.py.
#pragma once

#include "retry_plan.h"

constexpr double MIN_HEDGE_DELAY_SECONDS = 1, MIN_SECOND_HEDGE_DELAY_SECONDS = 8;

class Call : public std::enable_shared_from_this<Call> {
  public:
    // Gets every final response, because those of hedged copies must be checked too.
    using Handler = std::function<void(const Response&, bool is_first)>;
    // Given the nodes that have an attempt in flight, ends when another attempt should start.
    using HedgeTrigger = std::function<Task(Nodes)>;
    // Without long polls.
    static inline size_t pending_count = 0;

    // The first attempt goes to another node than `avoided_node`, unless that is -1.
    static void start_call(Client& client, Request request, Handler handler,
                           HedgeTrigger trigger = {}, int avoided_node = -1) {
        pending_count += request.kind != "poll";
        auto call = std::make_shared<Call>(client, std::move(request), std::move(handler),
                                           std::move(trigger));
        if (avoided_node >= 0) call->plan.record_start(avoided_node);
        call->self = call;
        call->send_attempt();
    }

    // Returns false after `timeout_seconds`. The call then goes on.
    static Task await_call(Client& client, Request request, Handler handler,
                           double timeout_seconds = INFINITY) {
        Wait wait(timeout_seconds);
        start_call(client, std::move(request),
                   [handler, wake = wait.get_waker()](const Response& response, bool is_first) {
                       handler(response, is_first);
                       if (is_first) wake();
                   });
        co_return co_await wait;
    }

    Call(Client& client, Request request, Handler handler, HedgeTrigger trigger)
        : client(client),
          request(std::move(request)),
          handler(std::move(handler)),
          trigger(std::move(trigger)) {}

  private:
    Client& client;
    Request request;
    Handler handler;
    HedgeTrigger trigger;
    RetryPlan plan{client.ranking};
    // Keeps the call until it has finished.
    std::shared_ptr<Call> self;
    // In the order of their starts.
    std::vector<std::pair<int, std::shared_ptr<Attempt>>> running;
    Task timer;
    // Only the timer with the latest number is valid.
    int attempt_count = 0, timer_number = 0;

    Nodes list_busy_nodes() const {
        Nodes nodes;
        for (auto& [number, attempt] : running) nodes.push_back(attempt->node);
        return nodes;
    }

    void send_attempt() {
        int node = plan.choose_node(list_busy_nodes());
        bool may_hedge =
            !get_options().is_plain && !(request.kind == "upload" && client.is_uplink_slow);
        bool has_many_nodes = client.ranking.has_many_nodes(list_busy_nodes());
        if (node >= 0 && (get_options().is_plain || has_many_nodes || client.may_start_attempt()) &&
            running.size() < (may_hedge ? MAX_PARALLEL_ATTEMPTS : 1)) {
            counters["hedge " + std::string(request.kind)] += !running.empty();
            plan.record_start(node);
            Request copy = request;
            if (plan.should_close_connection(node))
                copy.text.insert(copy.text.find("\r\n"), "\r\nConnection: close");
            auto handler = std::bind_front(&Call::handle_response, self, ++attempt_count);
            running.emplace_back(attempt_count,
                                 client.start_attempt(node, std::move(copy), handler));
        }
        if (!get_options().is_plain) timer = send_attempt_after(wait_for_hedge(), ++timer_number);
    }

    Task send_attempt_after(Task delay, int number) {
        co_await delay;
        loop.call_later(0, [self = self, number] {
            if (self->timer_number == number) self->send_attempt();
        });
        co_return true;
    }

    static Task wait_for_seconds(double seconds) { co_return co_await Wait(seconds); }

    Task wait_for_hedge() {
        Nodes nodes = list_busy_nodes();
        bool has_trigger = trigger && !nodes.empty();
        bool is_previous = get_options().is_previous_release;
        if (nodes.empty() && !is_previous) co_return co_await Wait(MIN_HEDGE_DELAY_SECONDS);
        if (!(has_trigger && client.ranking.is_connected(nodes.back()))) {
            int step_count = has_trigger && !is_previous ? 10 : 1;
            double step_seconds = get_hedge_delay(nodes) / step_count;
            do {
                if (!step_count--) co_return true;
                co_await Wait(step_seconds);
            } while (!(has_trigger && running.back().second->is_sent()));
            client.ranking.record_connection(nodes.back());
        }
        co_return co_await trigger(nodes);
    }

    double get_hedge_delay(const Nodes& nodes) const {
        const Ranking& ranking = client.ranking;
        double usual_seconds = trigger ? 0 : client.latencies[request.kind].get_seconds(0);
        double seconds = std::max(MIN_HEDGE_DELAY_SECONDS, 2 * usual_seconds);
        int next_node = plan.choose_node(nodes);
        bool needs_handshake = (next_node >= 0 && !ranking.is_connected(next_node)) ||
                               (!nodes.empty() && !ranking.is_connected(nodes.back()));
        if ((nodes.size() > 1 &&
             (ranking.is_connected(nodes.back()) || !ranking.has_many_nodes(nodes))) ||
            (!nodes.empty() && next_node >= 0 && ranking.is_suspect(next_node)))
            seconds = std::max(MIN_SECOND_HEDGE_DELAY_SECONDS, nodes.size() * seconds);
        return seconds + needs_handshake * std::clamp(ranking.get_reconnection_seconds(), 1.0,
                                                      HANDSHAKE_TIMEOUT_SECONDS);
    }

    void handle_response(int number, const Response& response) {
        if (!self) return is_retryable(response) ? void() : handler(response, false);
        Nodes overtaken_nodes = list_busy_nodes();
        auto entry = std::ranges::find(running, number, [](auto& pair) { return pair.first; });
        overtaken_nodes.resize(entry - running.begin());
        bool is_sent = entry->second->is_sent();
        running.erase(entry);
        if (request.kind == "upload" && is_sent && response.code == "timeout")
            client.is_uplink_slow = true;
        if (is_retryable(response)) {
            double seconds = plan.record_failure(response);
            client.retry_time = get_time() + seconds;
            // An attempt that has already been hedged needs no replacement.
            if (overtaken_nodes.size() == running.size())
                timer = send_attempt_after(wait_for_seconds(seconds), ++timer_number);
            return;
        }
        if (request.kind == "upload") client.is_uplink_slow &= response.seconds > 8;
        if (!trigger) client.latencies[request.kind].add_sample(response.seconds);
        for (int node : overtaken_nodes)
            if (node != response.node) client.ranking.record_failure(node);
        for (auto& [other_number, attempt] : running)
            if (attempt->is_sent()) attempt->connection.lock()->is_overtaken = true;
            else attempt->cancel();
        pending_count -= request.kind != "poll";
        std::string().swap(request.text);
        timer = Task(), timer_number++;
        self.reset();
        handler(response, true);
    }
};
