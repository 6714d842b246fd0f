// A site's uploads, duplicates and stale replays, and the checks of their receipts.
#pragma once

#include "receiver.h"

// No scheduled upload has this sequence, so a closed round must refuse it.
constexpr uint32_t UNSENT_SEQUENCE = 1'000'000;

class Site {
  public:
    Client client;
    Receiver receiver{client};
    const bool is_busy;

    Site(uint32_t index, std::string id, std::string token, uint64_t template_offset, bool is_busy)
        : client(index, id, token), is_busy(is_busy), template_offset(template_offset) {}

    // Calls `on_open` once a node reports `round` or a later one as open.
    void wait_for_round(uint64_t round, std::function<void()> on_open) {
        auto handle_round = [=, this](const Response& response, bool is_first) {
            Fields fields = MsgpackReader::read_fields(response.body);
            uint64_t open_round = fields["round"].number;
            if (response.status != 200 || !open_round)
                client.report_violation("invalid_round",
                                        "status " + std::to_string(response.status));
            else close_times.emplace(open_round, fields["closes_at"].number);
            if (get_options().uses_expected_blend_seconds)
                client.expected_blend_seconds = fields["expected_blend_seconds"].number;
            if (!is_first) return;
            if (open_round >= round) on_open();
            else loop.call_later(draw_uniform(1, 2), [=, this] { wait_for_round(round, on_open); });
        };
        Call::start_call(client, client.build_request("GET", "/v1/rounds/current"), handle_round);
    }

    // The latency counts from `due_time`, whatever earlier requests are still in flight.
    void start_upload(uint64_t round, uint32_t sequence, double due_time) {
        const Options& options = get_options();
        revision += revision == 0 || draw_uniform() < options.changed_fraction;
        Content content(template_offset, client.site_index, revision);
        Record upload{Kind::UPLOAD, client.site_index, sequence, revision, uint32_t(round)};
        upload.due_time = due_time;
        upload.digest = compute_digest(content.canonical);
        write_record(upload);
        if (sequence == 1 && (options.receives_blends() || round == options.first_round))
            wait_for_round(round, [=, this] { send_upload(upload, build_body(upload)); });
        else send_upload(upload, content.body);
    }

  private:
    const uint64_t template_offset;
    uint32_t revision = 0;

    std::string build_body(const Record& upload) const {
        return Content(template_offset, client.site_index, upload.value).body;
    }

    static std::string format_key(const Record& upload) {
        return "rounds/" + std::to_string(upload.round) + "/uploads/" +
               std::to_string(upload.sequence);
    }

    void put_upload(const Record& upload, const std::string& body, Call::Handler handler,
                    NodeMask avoided = 0) {
        std::string path = "/v1/sites/" + client.site_id + "/" + format_key(upload);
        Call::start_call(client, client.build_request("PUT", path, body), std::move(handler),
                         avoided);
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

    void send_upload(const Record& upload, const std::string& body) {
        put_upload(upload, body, [=, this](const Response& response, bool is_first) {
            bool is_refused = response.code == "round_closed";
            if (!is_refused && !is_receipt(upload, response))
                return report_response("wrong_receipt", upload, response);
            Record outcome = upload;
            outcome.kind = is_refused ? Kind::REFUSAL : Kind::RECEIPT;
            write_record(outcome);
            if (is_first && !is_refused) handle_receipt(upload);
        });
    }

    void handle_receipt(const Record& upload) {
        const Options& options = get_options();
        if (draw_uniform() < options.replay_fraction) send_duplicate(upload);
        // A round that was never seen open is taken to have closed by now.
        double close_time = close_times.emplace(upload.round, get_time()).first->second;
        double spare_seconds = close_time - 0.04 * options.interval_seconds - get_time();
        if (upload.sequence == 1 &&
            (options.receives_blends() || upload.round == options.first_round))
            if (spare_seconds > 0)
                loop.call_later(
                    draw_uniform(0, std::min(spare_seconds, 0.1 * options.interval_seconds)),
                    [this] { client.maintain_connections(); });
        if (options.receives_blends())
            receiver.expect_blend(upload.round, [=, this] { send_replays(upload); });
    }

    void send_duplicate(const Record& upload) {
        counters["replay duplicate"]++;
        auto check = [=, this](const Response& response, bool) {
            if (response.status != 200 || !is_receipt(upload, response))
                report_response("wrong_duplicate", upload, response);
        };
        put_upload(upload, build_body(upload), check, 1u << client.get_owner());
    }

    // `upload` is acknowledged, and its round is closed.
    void send_replays(const Record& upload) {
        if (draw_uniform() < get_options().replay_fraction) {
            counters["replay version_check"]++;
            receiver.check_version();
        }
        if (draw_uniform() < get_options().replay_fraction) send_duplicate(upload);
        if (draw_uniform() >= get_options().replay_fraction) return;
        counters["replay stale"]++;
        Record stale = upload;
        stale.sequence = UNSENT_SEQUENCE;
        put_upload(stale, build_body(stale), [=, this](const Response& response, bool) {
            if (response.code != "round_closed")
                report_response("stale_upload_accepted", stale, response);
        });
    }
};
