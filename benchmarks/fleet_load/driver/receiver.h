// Long-polls for a site's blends, and checks each one: rules 7, 8 and 12 of docs/api.md.
#pragma once

#include "call.h"
#include "content.h"
#include "msgpack.h"

// The scheduled close of each round, as this process first learned it.
inline std::map<uint64_t, double> close_times;

class Receiver {
  public:
    explicit Receiver(Client& client) : client(client) {}
    bool is_waiting() const { return held_round < last_receipt_round; }
    bool is_unfinished() const { return is_waiting() && held_round < get_options().last_round; }

    // Call this with the round of each receipt. `on_blend` runs once a blend that new has arrived.
    void expect_blend(uint64_t round, std::function<void()> on_blend) {
        if (round <= std::max(held_round, last_receipt_round)) return;
        bool was_waiting = is_waiting();
        last_receipt_round = round;
        this->on_blend = std::move(on_blend);
        if (!was_waiting) start_polling();
    }

    // Asks another node for the blend without `after`, which reveals a version that goes back.
    void check_version() {
        auto check = [this, min_round = held_round](const Response& response, bool) {
            check_blend(response, min_round);
        };
        std::string path = "/v1/sites/" + client.site_id + "/blend";
        Call::start_call(client, client.build_request("GET", path), check,
                         1u << client.get_owner());
    }

  private:
    Client& client;
    std::function<void()> on_blend;
    uint64_t held_round = 0, last_receipt_round = 0;
    // The close of the oldest round whose blend is outstanding.
    double close_time = 0;
    // The nodes that hold a poll for a blend newer than `held_round`.
    NodeMask polled_nodes = 0;
    int retry_count = 0;
    // Only the timer or watch with the latest number is valid.
    int step_number = 0;

    void set_timer(double seconds, std::function<void()> callback) {
        loop.call_later(seconds, [this, number = ++step_number, callback] {
            if (step_number == number) callback();
        });
    }

    void start_polling() {
        close_time = close_times.at(last_receipt_round);
        send_poll(0);
    }

    void send_poll(NodeMask avoided) {
        // A retry reuses a connection. Any other poll goes to the owner.
        int node = client.choose_node(polled_nodes, avoided, retry_count > 0);
        if (node < 0) return;
        polled_nodes |= 1u << node;
        double until_close = std::max(close_time - get_time(), 0.0);
        bool spans_close = until_close <= get_options().poll_seconds;
        int wait_seconds = spans_close ? until_close + 60 : get_options().poll_seconds;
        std::string path = "/v1/sites/" + client.site_id +
                           "/blend?after=" + std::to_string(held_round) +
                           "&wait=" + std::to_string(wait_seconds);
        client.send_request(node, client.build_request("GET", path), wait_seconds + 45,
                            std::bind_front(&Receiver::handle_poll, this, node, held_round));
        if (get_options().is_plain) return;
        double deadline = get_time() + until_close + 45;
        double expected_seconds = std::min(client.expected_blend_seconds, 10.0);
        double expected_time = close_time + expected_seconds * draw_uniform(1, 1.25);
        if (!spans_close) set_timer(wait_seconds + draw_uniform(2, 8), [this] { send_poll(0); });
        else
            set_timer(std::max(until_close + draw_uniform(1, 2.5), expected_time - get_time()),
                      [=, this] { send_watch(node, deadline, 0); });
    }

    // Polls a second node if `polled_node` is no longer an owner, or at `deadline`.
    void send_watch(int polled_node, double deadline, int failure_count) {
        int wait_seconds = std::min(40.0, std::ceil(deadline - get_time()));
        if (wait_seconds <= 0) return send_poll(0);
        auto repeat_watch = [=, this](double seconds, int count) {
            set_timer(seconds, [=, this] { send_watch(polled_node, deadline, count); });
        };
        int node = client.choose_node(polled_nodes, 0);
        if (node < 0 ||
            !(client.has_idle_connection(node) || client.may_connect_for_watch()))
            return repeat_watch(1, failure_count);
        std::string path = "/v1/rounds/current?watch=" + get_options().node_urls[polled_node] +
                           "&wait=" + std::to_string(wait_seconds);
        counters["watch sent"]++;
        auto handle_watch = [=, this, number = step_number](const Response& response) {
            if (step_number != number) return;
            if (response.status != 200)
                repeat_watch(draw_backoff_seconds(response, failure_count), failure_count + 1);
            else if (client.owner_nodes >> polled_node & 1) repeat_watch(draw_uniform(1, 2.5), 0);
            else send_poll(0);
        };
        client.send_request(node, client.build_request("GET", path), wait_seconds + 10,
                            handle_watch);
    }

    void handle_poll(int node, uint64_t after, const Response& response) {
        bool has_blend = response.status != 204 && !is_retryable(response);
        uint64_t round = has_blend ? check_blend(response, after + 1) : 0;
        if (after == held_round) polled_nodes &= ~(1u << node);
        if (round > held_round) return accept_blend(round);
        if (after != held_round) return;
        if (response.status == 204) {
            retry_count = 0;
            if (!polled_nodes) send_poll(0);
            return;
        }
        NodeMask avoided =
            response.code == "dropped_by_driver" ? 0 : get_avoided_nodes(response, node);
        set_timer(draw_backoff_seconds(response, retry_count++), [=, this] { send_poll(avoided); });
    }

    void accept_blend(uint64_t round) {
        held_round = round;
        client.failed_nodes |= polled_nodes;
        polled_nodes = retry_count = 0;
        step_number++;
        if (is_waiting()) start_polling();
        else on_blend();
    }

    // Records a valid blend for checks.py and returns its round. Otherwise returns 0.
    uint64_t check_blend(const Response& response, uint64_t min_round) {
        Fields fields = MsgpackReader::read_fields(response.body);
        uint64_t round = fields["round"].number;
        if (response.status != 200 || fields["site_id"].text != client.site_id) {
            client.report_violation("invalid_blend", "status " + std::to_string(response.status) +
                                                         " " + response.code +
                                                         " without this site's blend");
            return 0;
        }
        if (round < min_round) {
            client.report_violation("version_went_back",
                                    "the blend has round " + std::to_string(round) +
                                        "; expected at least " + std::to_string(min_round));
            return 0;
        }
        write_record({.kind = Kind::BLEND,
                      .site_index = client.site_index,
                      .value = uint32_t(response.body.size()),
                      .round = uint32_t(round),
                      .node = uint32_t(response.node),
                      .digest = compute_digest(response.body),
                      .input_digest = parse_digest(fields["input_digest"].text)});
        return round;
    }
};
