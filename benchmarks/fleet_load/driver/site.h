// What a site requests at its start and in each round, as site/rounds.py does. Besides, its
// duplicates and stale replays, and the checks of the answers.
#pragma once

#include "receiver.h"

// No scheduled upload has this sequence, so a closed round must refuse it.
constexpr uint32_t UNSENT_SEQUENCE = 1'000'000;
constexpr double MISSED_BLEND_TIMEOUT_SECONDS = 5;
// No site starts a request for a round after the last from this time on.
inline double overlap_end_time = INFINITY;

// As `SiteRole` in processes.py.
enum class Role { ORDINARY, BUSY, JOINING };

class Site {
  public:
    Client client;
    Schedule schedule{client};
    Receiver receiver{client, schedule};
    const Role role;

    // A joining site's `token` is the join token.
    Site(uint32_t index, std::string id, std::string token, uint64_t template_offset, Role role)
        : client(index, id, token), role(role), template_offset(template_offset) {
        receiver.on_blend = [this] {
            send_replays(acknowledged);
            if (wake_agent) wake_agent();
        };
    }

    // Whether the site chooses the times of its uploads after the first.
    bool is_agent() const { return get_options().has_agent_schedule && role != Role::BUSY; }

    // The latency counts from `due_time`, whatever earlier requests are still in flight.
    DetachedTask start_upload(uint64_t round, uint32_t sequence, double due_time) {
        const Options& options = get_options();
        if (is_past_end(round)) co_return;
        bool is_first = revision == 0;
        revision += is_first || draw_uniform() < options.changed_fraction;
        Record upload{Kind::UPLOAD, client.site_index, sequence, revision, uint32_t(round)};
        upload.due_time = due_time;
        upload.digest = compute_digest(build_content(upload).canonical);
        write_record(upload);
        Call::pending_count++;
        bool is_starting =
            is_first && (role == Role::JOINING || draw_uniform() < options.start_fraction);
        if (is_starting && options.runs_agents()) co_await start_agent();
        else if (is_agent() && receiver.is_waiting()) co_await fetch_missed_blend();
        if (options.receives_blends() || is_first) co_await schedule.wait_for_round(round);
        if (is_first && !is_starting) confirmed_revision = schedule.definition_revision;
        if (options.runs_agents() && confirmed_revision != schedule.definition_revision)
            co_await confirm_definition();
        co_await send_upload(upload, options.runs_agents() && acknowledged.value == upload.value);
        Call::pending_count--;
        if (!is_agent()) co_return;
        if (acknowledged.round == round) co_await wait_for_upload_time(round);
        else if (!is_past_end(round + 1)) co_await schedule.wait_for_round(round + 1);
        if (schedule.round > round) start_upload(schedule.round, 1, get_time());
    }

  private:
    const uint64_t template_offset;
    uint32_t revision = 0;
    uint64_t confirmed_revision = -1;
    // The latest upload that has a receipt.
    Record acknowledged{};
    std::function<void()> wake_agent;

    static bool is_past_end(uint64_t round) {
        return round > get_options().last_round && get_time() >= overlap_end_time;
    }

    Task start_agent() {
        if (role == Role::JOINING) co_await join_cluster();
        co_await receiver.fetch_blend(INFINITY);
        if (get_options().is_previous_release) co_return co_await fetch_missed_blend();
        co_return co_await schedule.fetch_round();
    }

    Task fetch_missed_blend() {
        co_await schedule.fetch_round();
        co_return co_await receiver.fetch_blend(MISSED_BLEND_TIMEOUT_SECONDS);
    }

    Task join_cluster() {
        char secret[65];
        snprintf(secret, sizeof secret, "%064x", client.site_index);
        auto check = [this, suffix = std::string(secret)](const Response& response, bool) {
            Fields fields = MsgpackReader::read_fields(response.body);
            client.token = fields["token"].text;
            if (!client.token.ends_with(suffix) || fields["generation"].number != 1)
                client.report_violation("wrong_join", "status " + std::to_string(response.status));
        };
        schedule.expected_capacity = get_number("join_capacity");
        std::string body = std::string("\x81\xa6secret\xd9\x40") + secret;
        return Call::await_call(
            client, client.build_request("join", "/v1/joins/" + client.site_id, 15, body), check);
    }

    // Every site proposes the same value, so that must be the one in force.
    Task confirm_definition() {
        static const std::string body = read_file(get_text("definition_path"));
        confirmed_revision = schedule.definition_revision;
        auto check = [this](const Response& response, bool) {
            if (response.status != 200 || MsgpackReader::read_fields(response.body)["value"].text !=
                                              MsgpackReader::read_fields(body)["value"].text)
                client.report_violation("wrong_definition",
                                        "status " + std::to_string(response.status));
        };
        std::string path = "/v1/sites/" + client.site_id + "/space-definition";
        return Call::await_call(client, client.build_request("definition", path, 15, body), check);
    }

    Task wait_for_blend(double timeout_seconds) {
        if (!receiver.is_waiting()) co_return true;
        Wait wait(timeout_seconds);
        wake_agent = wait.get_waker();
        co_return co_await wait;
    }

    // Returns in the first half of a later round, even without the blend of `round`.
    Task wait_for_upload_time(uint64_t round) {
        double remaining = schedule.get_seconds_until_close();
        bool is_previous_release = get_options().is_previous_release;
        co_await wait_for_blend(remaining + (is_previous_release
                                                 ? std::min(30.0, remaining / 4)
                                                 : std::min(120.0, schedule.round_seconds / 2)));
        std::pair<double, double> window;
        while (true) {
            window = schedule.get_request_window();
            co_await Wait(window.first + draw_uniform(0, window.second));
            if (is_past_end(round + 1)) co_return false;
            co_await schedule.fetch_round();
            if (schedule.round > round) break;
            co_await wait_for_blend(schedule.get_seconds_until_close() + 1);
        }
        double delay = draw_uniform(0, std::max(0.0, schedule.get_seconds_until_close() / 2 -
                                                         window.second * !is_previous_release));
        co_await Wait(delay);
        if (!is_previous_release && delay > 1 && !is_past_end(round + 1))
            co_await schedule.fetch_round();
        co_return true;
    }

    Content build_content(const Record& upload) const {
        return Content(template_offset, client.site_index, upload.value);
    }

    static std::string format_key(const Record& upload) {
        return "rounds/" + std::to_string(upload.round) + "/uploads/" +
               std::to_string(upload.sequence);
    }

    // A delta's base is `acknowledged`, which must have the same content.
    Request build_upload_request(const Record& upload, bool is_delta = false) const {
        Content content = build_content(upload);
        std::string path = "/v1/sites/" + client.site_id + "/" + format_key(upload);
        if (!is_delta) return client.build_request("upload", path, 30, content.body);
        counters["delta sent"]++;
        std::string headers = "Protoblend-Base-Upload: " + std::to_string(acknowledged.round) +
                              "/" + std::to_string(acknowledged.sequence) +
                              "\r\nProtoblend-Upload-Digest: " + format_digest(upload.digest) +
                              "\r\n";
        return client.build_request("upload", path, 30, content.encode_delta(), headers);
    }

    void report_response(const char* rule, const Record& upload, const Response& response) const {
        client.report_violation(rule, format_key(upload) + " got status " +
                                          std::to_string(response.status) + " " + response.code);
    }

    bool is_receipt(const Record& upload, const Response& response) const {
        Fields fields = MsgpackReader::read_fields(response.body);
        return (response.status == 200 || response.status == 201) &&
               fields["site_id"].text == client.site_id && fields["round"].number == upload.round &&
               fields["sequence"].number == upload.sequence &&
               parse_digest(fields["digest"].text) == upload.digest;
    }

    Task send_upload(Record upload, bool is_delta) {
        auto is_delta_refused = std::make_shared<bool>();
        Call::Handler check = [=, this](const Response& response, bool is_first) {
            bool is_refused = response.code == "round_closed";
            if (is_delta && response.code == "base_upload_missing") {
                *is_delta_refused = is_first;
                counters["delta refused"]++;
                return;
            }
            if (!is_refused && !is_receipt(upload, response))
                return report_response("wrong_receipt", upload, response);
            Record outcome = upload;
            outcome.kind = is_refused ? Kind::REFUSAL : Kind::RECEIPT;
            write_record(outcome);
            if (is_first && !is_refused) handle_receipt(upload);
        };
        Task call = Call::await_call(client, build_upload_request(upload, is_delta), check);
        co_await call;
        if (*is_delta_refused) co_await send_upload(upload, false);
        co_return true;
    }

    void handle_receipt(const Record& upload) {
        const Options& options = get_options();
        if (upload.round >= acknowledged.round) acknowledged = upload;
        if (draw_uniform() < options.replay_fraction) send_duplicate(upload);
        if (options.receives_blends()) receiver.expect_blend(upload.round);
        if (!options.runs_agents() && upload.sequence == 1 && schedule.is_round_open())
            schedule.start_opening();
    }

    void send_duplicate(const Record& upload) {
        counters["replay duplicate"]++;
        auto check = [=, this](const Response& response, bool) {
            if (response.status != 200 || !is_receipt(upload, response))
                report_response("wrong_duplicate", upload, response);
        };
        Call::start_call(client, build_upload_request(upload), check, {},
                         client.ranking.rank_nodes()[0]);
    }

    // `upload` is acknowledged, and its round is closed.
    void send_replays(Record upload) {
        if (draw_uniform() < get_options().replay_fraction) {
            counters["replay version_check"]++;
            receiver.check_version();
        }
        if (draw_uniform() < get_options().replay_fraction) send_duplicate(upload);
        if (draw_uniform() >= get_options().replay_fraction) return;
        counters["replay stale"]++;
        upload.sequence = UNSENT_SEQUENCE;
        auto check = [=, this](const Response& response, bool) {
            if (response.code != "round_closed")
                report_response("stale_upload_accepted", upload, response);
        };
        Call::start_call(client, build_upload_request(upload), check);
    }
};
