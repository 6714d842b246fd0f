// Coroutines on the event loop, so that the SDK's asyncio code can be repeated line by line.
#pragma once

#include <coroutine>
#include <utility>

#include "event_loop.h"

// Starts at once. Destroying it cancels it, and the tasks that it awaits.
class [[nodiscard]] Task {
  public:
    struct promise_type {
        bool result = false;
        std::coroutine_handle<> caller = std::noop_coroutine();

        struct FinalAwaiter : std::suspend_always {
            std::coroutine_handle<> await_suspend(
                std::coroutine_handle<promise_type> own) noexcept {
                return own.promise().caller;
            }
        };
        Task get_return_object() { return Task(Handle::from_promise(*this)); }
        std::suspend_never initial_suspend() { return {}; }
        FinalAwaiter final_suspend() noexcept { return {}; }
        void return_value(bool value) { result = value; }
        void unhandled_exception() { throw; }
    };

    Task() = default;
    Task(Task&& other) : handle(std::exchange(other.handle, {})) {}
    void operator=(Task other) { std::swap(handle, other.handle); }
    ~Task() {
        if (handle) handle.destroy();
    }

    bool is_running() const { return handle && !handle.done(); }
    bool await_ready() const { return !is_running(); }
    void await_suspend(std::coroutine_handle<> caller) { handle.promise().caller = caller; }
    bool await_resume() const { return handle.promise().result; }

  private:
    using Handle = std::coroutine_handle<promise_type>;
    Handle handle;

    explicit Task(Handle handle) : handle(handle) {}
};

// Starts at once, and runs to its end without an owner.
struct DetachedTask {
    struct promise_type {
        DetachedTask get_return_object() { return {}; }
        std::suspend_never initial_suspend() { return {}; }
        std::suspend_never final_suspend() noexcept { return {}; }
        void return_void() {}
        void unhandled_exception() { throw; }
    };
};

// Awaiting it returns true after a call of its waker, or false after `timeout_seconds`.
class Wait {
  public:
    explicit Wait(double timeout_seconds = INFINITY) {
        if (timeout_seconds < INFINITY) resume_later(state, timeout_seconds, false);
    }
    Wait(const Wait&) = delete;

    // The coroutine resumes from the loop, and so never within a call that could destroy it.
    std::function<void()> get_waker() const {
        return [weak = std::weak_ptr(state)] { resume_later(weak, 0, true); };
    }
    bool await_ready() const { return false; }
    void await_suspend(std::coroutine_handle<> handle) { state->handle = handle; }
    bool await_resume() const { return state->is_woken; }

  private:
    struct State {
        std::coroutine_handle<> handle;
        bool is_woken = false;
    };
    std::shared_ptr<State> state = std::make_shared<State>();

    static void resume_later(std::weak_ptr<State> weak, double seconds, bool is_woken) {
        loop.call_later(std::max(seconds, 0.0), [=] {
            auto state = weak.lock();
            if (!state || !state->handle) return;
            state->is_woken = is_woken;
            std::exchange(state->handle, {}).resume();
        });
    }
};
