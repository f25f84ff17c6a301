// The little of Asio that the transport uses: threads that wait for sockets and timers.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>
#include <utility>

#include "net/deadline.h"

namespace tine {

// One thread, so what runs on it needs no lock.
class EventLoop {
 public:
  ~EventLoop() { Stop(); }

  void Start() {
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "transport");
      const auto work = boost::asio::make_work_guard(context_);
      context_.run();
    });
  }
  // For good. What is still waiting never runs.
  void Stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  void Post(auto work) { boost::asio::post(context_, std::move(work)); }
  boost::asio::io_context& context() { return context_; }

 private:
  boost::asio::io_context context_{1};
  std::thread thread_;
};

// Waits for a socket that is someone else's. Destroy it before the socket is closed; that cancels its waits.
class SocketWaiter {
 public:
  SocketWaiter(EventLoop& loop, int socket) : descriptor_(loop.context(), socket) {}
  ~SocketWaiter() { descriptor_.release(); }

  void WhenReadable(auto then) { When(Descriptor::wait_read, std::move(then)); }
  void WhenWritable(auto then) { When(Descriptor::wait_write, std::move(then)); }

 private:
  using Descriptor = boost::asio::posix::stream_descriptor;

  void When(Descriptor::wait_type what, auto then) {
    descriptor_.async_wait(what, [then = std::move(then)](boost::system::error_code error) {
      if (error != boost::asio::error::operation_aborted) then();
    });
  }

  Descriptor descriptor_;
};

class Alarm {
 public:
  explicit Alarm(EventLoop& loop) : timer_(loop.context()) {}

  // Replaces the one that was set. As with a cancelled one, that may still ring if it was already due.
  void Set(Deadline when, auto then) {
    timer_.expires_at(when);
    timer_.async_wait([then = std::move(then)](boost::system::error_code error) {
      if (!error) then();
    });
  }
  void Cancel() { timer_.cancel(); }

 private:
  boost::asio::steady_timer timer_;
};

}  // namespace tine
