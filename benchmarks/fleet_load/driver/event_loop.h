// The process's clock, random numbers, timers and epoll loop.
#pragma once

#include <sys/epoll.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <vector>

// Returns Unix seconds that advance with the monotonic clock.
inline double get_time() {
    using namespace std::chrono;
    static const auto offset =
        system_clock::now().time_since_epoch() - steady_clock::now().time_since_epoch();
    return duration<double>(steady_clock::now().time_since_epoch() + offset).count();
}

inline std::mt19937_64 random_engine;

inline double draw_uniform(double low = 0, double high = 1) {
    return std::uniform_real_distribution<double>(low, high)(random_engine);
}

struct EventHandler {
    virtual void handle_events(uint32_t events) = 0;
    virtual ~EventHandler() = default;
};

class EventLoop {
  public:
    void call_at(double time, std::function<void()> callback) {
        timers.emplace(time, std::move(callback));
    }

    void call_later(double seconds, std::function<void()> callback) {
        call_at(get_time() + seconds, std::move(callback));
    }

    // Edge-triggered. Closing `descriptor` ends the registration.
    void register_handler(int descriptor, std::weak_ptr<EventHandler> handler) {
        handlers.resize(std::max<size_t>(handlers.size(), descriptor + 1));
        handlers[descriptor] = std::move(handler);
        epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {.fd = descriptor}};
        if (epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event))
            throw std::system_error(errno, std::generic_category(), "epoll_ctl");
    }

    // Handles every ready socket before the timers, so a timer's lag includes the socket backlog.
    // At least one timer must be pending.
    void run_once() {
        int timeout_ms = std::max(0.0, std::ceil(1000 * (timers.begin()->first - get_time())));
        events.resize(handlers.size() + 1);
        int count = epoll_wait(epoll_descriptor, events.data(), events.size(), timeout_ms);
        for (int index = 0; index < count; index++)
            if (auto handler = handlers[events[index].data.fd].lock())
                handler->handle_events(events[index].events);
        for (double now = get_time(); timers.begin()->first <= now;)
            timers.extract(timers.begin()).mapped()();
    }

  private:
    int epoll_descriptor = epoll_create1(0);
    std::multimap<double, std::function<void()>> timers;
    std::vector<std::weak_ptr<EventHandler>> handlers;
    std::vector<epoll_event> events;
};

inline EventLoop loop;
