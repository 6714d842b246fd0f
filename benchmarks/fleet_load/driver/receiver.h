// Long-polls for a site's blends, and checks each one.
#pragma once

#include <optional>

#include "content.h"
#include "poll.h"

class Receiver {
  public:
    // Called after each blend that leaves none outstanding.
    std::function<void()> on_blend;

    Receiver(Client& client, Schedule& schedule) : client(client), schedule(schedule) {}
    bool is_waiting() const { return held_round < last_receipt_round; }
    bool is_unfinished() const { return held_round < last_measured_round; }

    // Call this with the round of each receipt.
    void expect_blend(uint64_t round) {
        last_receipt_round = std::max(last_receipt_round, round);
        if (round <= get_options().last_round)
            last_measured_round = std::max(last_measured_round, round);
        if (is_waiting() && !poll) start_polling();
    }

    // Asks for a newer blend without `wait`.
    Task fetch_blend(double timeout_seconds) {
        auto check = [this, after = held_round](const Response& response, bool) {
            if (response.status != 204) check_blend(response, after + 1);
        };
        return Call::await_call(client, build_request("blend", held_round, 0), check,
                                timeout_seconds);
    }

    // Asks another node for the blend without `after`, which reveals a version that goes back.
    void check_version() {
        auto check = [this, min_round = held_round](const Response& response, bool) {
            check_blend(response, min_round);
        };
        std::string path = "/v1/sites/" + client.site_id + "/blend";
        Call::start_call(client, client.build_request("version_check", path, 45), check, {},
                         client.ranking.rank_nodes()[0]);
    }

  private:
    Client& client;
    Schedule& schedule;
    uint64_t& held_round = schedule.held_round;
    // The latest round with a receipt, and the latest such round whose blend the run waits for.
    uint64_t last_receipt_round = 0, last_measured_round = 0;
    // For the oldest round whose blend is outstanding.
    std::optional<BlendPoll> poll;

    Request build_request(std::string_view kind, uint64_t after, int wait_seconds) const {
        std::string path = "/v1/sites/" + client.site_id + "/blend?after=" + std::to_string(after) +
                           "&wait=" + std::to_string(wait_seconds);
        return client.build_request(kind, path, wait_seconds + 45);
    }

    void start_polling() {
        poll.emplace(client, schedule, last_receipt_round);
        send_poll(last_receipt_round - 1);
    }

    void send_poll(uint64_t after) {
        client.close_spare_connections();
        int wait_seconds = poll->choose_wait_seconds();
        Call::start_call(client, build_request("poll", after, wait_seconds),
                         std::bind_front(&Receiver::handle_poll, this, after),
                         std::bind_front(&BlendPoll::wait_for_hedge, &*poll, wait_seconds));
    }

    void handle_poll(uint64_t after, const Response& response, bool is_first) {
        uint64_t round = response.status == 204 ? 0 : check_blend(response, after + 1);
        if (!is_first) return;
        poll->record_answer(round);
        if (!round && response.seconds >= 1) return send_poll(after);
        if (!round) return loop.call_later(1, [=, this] { send_poll(after); });
        held_round = round;
        poll.reset();
        if (!get_options().is_plain) schedule.start_opening();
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
