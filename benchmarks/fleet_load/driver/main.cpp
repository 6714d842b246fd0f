// One driver process: schedules its sites' uploads open-loop, and runs until stdin is closed.
// It prints "delivered" once its sites hold the last round's blends. After a byte on stdin, it
// starts no more uploads, and prints "finished" once no receipt or blend is outstanding.

#include <sys/poll.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "site.h"

constexpr int BUSY_SITE_UPLOAD_COUNT = 16;
constexpr double TICK_SECONDS = 0.05;

static std::deque<Site> sites;
static bool has_last_round_closed = false, is_delivered = false, is_draining = false;
static bool is_finished = false, is_stopping = false;

static void load_sites(const std::string& path) {
    std::ifstream file(path);
    uint64_t index, template_offset, role;
    for (std::string id, token; file >> index >> id >> token >> template_offset >> role;)
        sites.emplace_back(index, id, token, template_offset, Role(role));
    if (sites.empty()) throw std::runtime_error("sites_path " + path + " lists no site");
}

static int draw_upload_count(const Site& site, uint64_t round) {
    const Options& options = get_options();
    if (site.is_agent()) return round == options.first_round;
    if (options.receives_blends()) return site.role == Role::BUSY ? BUSY_SITE_UPLOAD_COUNT : 1;
    return round == options.first_round ? 1 : options.uploads_per_site + draw_uniform();
}

static void start_round(uint64_t round, double start_time);

static void handle_close(uint64_t round, double close_time) {
    const Options& options = get_options();
    write_record({.kind = Kind::CLOSE, .round = uint32_t(round), .due_time = close_time});
    if (std::ranges::count(options.reconnect_rounds, std::to_string(round)))
        for (Site& site : sites)
            if (draw_uniform() < options.reconnect_fraction) site.client.drop_connections();
    has_last_round_closed = round == options.last_round;
    start_round(round + 1, close_time);
}

static DetachedTask wait_for_close(uint64_t round) {
    // A joining site has no token yet.
    auto site = std::ranges::find_if(sites, [](Site& site) { return site.role != Role::JOINING; });
    if (site != sites.end()) co_await site->schedule.wait_for_round(round);
    while (close_times.lower_bound(round) == close_times.end()) co_await Wait(TICK_SECONDS);
    // A round that was never seen open has closed by now.
    double close_time = close_times.emplace(round, get_time()).first->second;
    if (round == get_options().last_round)
        overlap_end_time = close_time + get_options().overlap_seconds;
    co_await Wait(close_time - get_time());
    handle_close(round, close_time);
}

// A site's uploads are evenly spaced over the window, with a random phase.
static void start_round(uint64_t round, double start_time) {
    const Options& options = get_options();
    // The first round's handshakes must end before a rate is measured.
    double offset_seconds = round == options.first_round ? 0 : options.window_start_seconds;
    double window_start = std::max(start_time + offset_seconds, get_time());
    double window_seconds = start_time + options.window_end_seconds - window_start;
    for (Site& site : sites) {
        double phase = draw_uniform();
        for (int index = 0, count = draw_upload_count(site, round); index < count; index++) {
            double due_time = window_start + (index + phase) / count * window_seconds;
            if (has_last_round_closed && due_time > start_time + options.overlap_seconds) break;
            loop.call_at(due_time, [=, &site] { site.start_upload(round, index + 1, due_time); });
        }
    }
    if (!has_last_round_closed) wait_for_close(round);
}

// Records the loop's lag, and checks for the end of the run.
static void handle_tick(double due_time) {
    write_record(
        {.kind = Kind::TICK, .value = Connection::established_count, .due_time = due_time});
    if (!is_finished && has_last_round_closed &&
        std::ranges::none_of(sites, [](Site& site) { return site.receiver.is_unfinished(); })) {
        if (!std::exchange(is_delivered, true)) puts("delivered");
        if ((is_finished = is_draining && !Call::pending_count)) puts("finished");
        fflush(stdout);
    }
    if (pollfd input{STDIN_FILENO, POLLIN, 0}; poll(&input, 1, 0) > 0) {
        is_stopping = getchar() == EOF;
        is_draining = true, overlap_end_time = 0;
    }
    loop.call_at(due_time + TICK_SECONDS, [=] { handle_tick(due_time + TICK_SECONDS); });
}

static void print_counters() {
    counters["usage cpu_ms"] = 1000 * clock() / CLOCKS_PER_SEC;
    std::ifstream memory("/proc/self/smaps_rollup");
    for (std::string word; memory >> word;)
        if (word == "Pss:") memory >> counters["usage memory_kib"];
    for (auto& [name, count] : counters) printf("counter %s %lu\n", name.c_str(), count);
}

int main(int argument_count, char** values) try {
    for (std::string argument : std::vector(values + 1, values + argument_count))
        arguments[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
    signal(SIGPIPE, SIG_IGN);
    random_engine.seed(get_number("seed"));
    create_tls_context(get_text("ca_path"), get_text("tls_group"));
    Content::map_file(get_text("content_path"));
    load_sites(get_text("sites_path"));
    if (!(record_file = fopen(get_text("records_path").c_str(), "wb")))
        throw std::system_error(errno, std::generic_category(), get_text("records_path"));

    start_round(get_options().first_round, get_number("start_time"));
    handle_tick(get_time());
    while (!is_stopping) loop.run_once();
    if (fclose(record_file))
        throw std::system_error(errno, std::generic_category(), "closing the records");
    print_counters();
} catch (const std::exception& error) {
    fprintf(stderr, "driver: %s\n", error.what());
    return 1;
}
