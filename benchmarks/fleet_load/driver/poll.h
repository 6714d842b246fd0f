// The `wait` of each poll for one blend, and when a second node is polled: site/client/polling.py.
// The names and constants are those of that file. It sends no TCP keepalive probes.
#pragma once

#include "schedule.h"

constexpr double MAX_STANDBY_IDLE_SECONDS = 180, COMPUTE_LIMIT_SECONDS = 45;

class BlendPoll {
  public:
    BlendPoll(Client& client, Schedule& schedule, uint64_t round)
        : client(client), schedule(schedule), round(round) {
        close_time = schedule.round == round ? schedule.close_time : get_time();
        is_before_close = get_seconds_until_close() > 0;
        for (int node : ranking.rank_nodes())
            answer_time = std::max(answer_time, ranking.get_answer_time(node));
        if (!answer_time) answer_time = get_time();
    }

    void record_answer(bool has_blend) {
        answer_time = get_time();
        if (has_blend && is_before_close && get_seconds_until_close() < 1)
            client.latencies["poll"].add_sample(std::max(0.0, -get_seconds_until_close()));
    }

    int choose_wait_seconds() const {
        int remaining = std::max(0.0, std::ceil(get_seconds_until_close()));
        int max_poll_seconds = get_options().poll_seconds;
        if (get_options().is_plain)
            return remaining > max_poll_seconds ? max_poll_seconds : remaining + 60;
        int wait_seconds = remaining + 30,
            max_wait = max_poll_seconds - int(get_time() - answer_time);
        if (remaining > std::max(max_wait, 10))
            wait_seconds = std::max(1, std::min(max_wait, remaining - int(draw_uniform(10, 40))));
        bool is_on_owner = ranking.owners.empty() || ranking.owners[0] == ranking.rank_nodes()[0];
        if (!is_on_owner && ranking.get_overload_seconds() < remaining && remaining > 5)
            return std::min<int>(wait_seconds, std::ceil(WINDOW_FRACTION * remaining) + 1);
        return wait_seconds;
    }

    Task wait_for_hedge(int wait_seconds, Nodes polled) {
        double start_time = get_time();
        if (get_seconds_until_close() > 2.5) schedule.start_opening();
        if (get_seconds_until_close() > wait_seconds + 8)
            co_return co_await wait_until_overdue(wait_seconds, polled);
        bool is_alive = co_await test_idle_standby(polled);
        if (!is_alive) co_return true;
        double delay =
            find_standby(polled) < 0 ? 1 : draw_uniform(1, std::clamp(usual_seconds, 1.0, 2.5));
        delay += std::max(0.0, get_seconds_until_close());
        double expected = std::min(ranking.expected_blend_seconds, 10.0) * draw_uniform(1, 1.25);
        expected = std::min(get_seconds_until_close() + expected, get_early_close_timeout() - 1);
        co_await Wait(std::max(delay, expected));
        co_return co_await watch_polled_node(polled, start_time);
    }

  private:
    Client& client;
    Ranking& ranking = client.ranking;
    Schedule& schedule;
    const uint64_t round;
    const double usual_seconds = client.latencies["poll"].get_seconds(INFINITY);
    const double standby_lead_seconds = draw_uniform(0.05, 1) * MAX_STANDBY_IDLE_SECONDS;
    double close_time, answer_time = 0;
    bool is_before_close, has_silent_standby = false;

    double get_seconds_until_close() const { return close_time - get_time(); }

    double get_early_close_timeout() const {
        double earliest_close_time = std::max(answer_time, close_time - 40);
        return std::max(0.0, earliest_close_time + COMPUTE_LIMIT_SECONDS - get_time());
    }

    int find_standby(const Nodes& polled) const {
        for (int node : ranking.rank_nodes())
            if (ranking.is_connected(node) && !contains_node(polled, node)) return node;
        return -1;
    }

    Task wake_after_failure(const Nodes& polled, std::function<void()> wake) {
        bool is_alive = co_await test_idle_standby(polled);
        if (!is_alive) wake();
        co_return is_alive;
    }

    Task wait_until_overdue(int wait_seconds, const Nodes& polled) {
        Wait wait(wait_seconds + 2);
        Task test = wake_after_failure(polled, wait.get_waker());
        bool has_failed = co_await wait;
        if (has_failed) co_return true;
        test = Task();
        double delay = draw_uniform(0, 6);
        if (int node = find_standby(polled); node >= 0)
            co_return co_await check_polled_nodes(node, polled, std::ceil(delay));
        co_return co_await Wait(delay);
    }

    Task test_idle_standby(const Nodes& polled) {
        double remaining = get_seconds_until_close(),
               lead = std::min(standby_lead_seconds, remaining);
        if (remaining <= 1) co_return true;
        co_await Wait(remaining - lead);
        int node = find_standby(polled);
        if (node < 0 ||
            get_time() - ranking.get_answer_time(node) + lead < MAX_STANDBY_IDLE_SECONDS)
            co_return true;
        bool is_alive = co_await check_polled_nodes(node, polled);
        if (ranking.is_connected(node)) co_return is_alive;
        co_return co_await check_polled_nodes(node, polled);
    }

    Task watch_polled_node(const Nodes& polled, double start_time) {
        bool may_have_closed_early = start_time < close_time;
        auto get_silence = [&] { return get_time() - std::max(start_time, close_time); };
        auto get_remaining = [&]() -> double {
            if (!may_have_closed_early) return INFINITY;
            double expected = get_seconds_until_close() + 2 * ranking.expected_blend_seconds;
            return std::max(get_early_close_timeout(), has_silent_standby ? 0 : expected);
        };
        double late = 3 * usual_seconds * polled.size(), limit = std::clamp(late, 2.0, 30.0);
        bool is_alive = co_await connect_standby(polled, start_time);
        if (!is_alive) co_return true;
        for (int node; (node = find_standby(polled)) >= 0;) {
            double check_time = get_time();
            double seconds =
                std::min(std::round(std::clamp(3 * late, 8.0, 40.0) * draw_uniform(0.6, 1)),
                         std::max(0.0, COMPUTE_LIMIT_SECONDS + draw_uniform(0, 6) - get_silence()));
            if (may_have_closed_early)
                seconds = std::min(seconds, std::max(1.0, get_early_close_timeout()));
            is_alive = co_await check_polled_nodes(node, polled, std::ceil(seconds));
            if (!is_alive) co_return true;
            if (!ranking.is_connected(node)) continue;
            double silence = get_silence(), held = get_time() - check_time;
            if (held > 0.5) {
                limit = std::clamp(2 * silence, limit, COMPUTE_LIMIT_SECONDS);
                may_have_closed_early = false;
            }
            double remaining = std::min(limit - silence, get_remaining());
            if (remaining <= 0) co_return true;
            co_await Wait(std::min(std::max(1.0, silence / 2) - held, remaining + 0.01));
        }
        if (ranking.get_reconnection_seconds() && std::isinf(late)) late = 0;
        limit = std::clamp(std::max(late, 2 * ranking.get_reconnection_seconds()), 5.0, 20.0);
        double delay = std::max(0.0, limit - get_silence());
        double max_seconds = std::min(
            std::min(delay + limit, COMPUTE_LIMIT_SECONDS - get_silence()), get_remaining());
        co_return co_await Wait(draw_uniform(std::min(delay, max_seconds), max_seconds));
    }

    Task connect_standby(const Nodes& polled, double start_time) {
        Nodes nodes = ranking.rank_nodes();
        std::erase_if(nodes, [&](int node) { return contains_node(polled, node); });
        if (nodes.empty() || find_standby(polled) >= 0 || is_recovering(polled, nodes[0]) ||
            get_options().connections_per_site == 1)
            co_return true;
        co_await Wait(std::max(start_time, close_time) + draw_uniform(2, 2.9) - get_time());
        co_return co_await check_polled_nodes(nodes[0], polled);
    }

    bool is_recovering(const Nodes& polled, int standby) const {
        if (!get_options().is_previous_release)
            return ranking.get_overload_seconds() ||
                   (ranking.get_reconnection_seconds() > 2 && ranking.get_suspect_seconds() > 0);
        return ranking.get_overload_seconds() || ranking.has_failed_recently(standby) ||
               std::ranges::any_of(polled,
                                   [&](int node) { return ranking.has_failed_recently(node); }) ||
               (ranking.expected_blend_seconds > 1 && ranking.get_suspect_seconds() > 0);
    }

    // Returns false if `node` ranks no polled node as owner or standby. -1 s stands for no watch.
    Task check_polled_nodes(int node, const Nodes& polled, int watch_seconds = -1) {
        auto status = std::make_shared<int>();
        int watched_node = watch_seconds < 0 ? -1 : polled.back();
        bool has_ended = co_await schedule.probe_round(node, 4 + std::max(watch_seconds, 0), status,
                                                       watched_node, watch_seconds);
        if (!has_ended) ranking.record_failure(node), has_silent_standby = true;
        if (*status != 200) co_return true;
        if (schedule.round == round) answer_time = get_time(), close_time = schedule.close_time;
        else if (schedule.round == round + 1)
            close_time = std::min(close_time, std::max(answer_time, schedule.previous_close_time));
        co_return std::ranges::any_of(ranking.owners,
                                      [&](int owner) { return contains_node(polled, owner); });
    }
};
