#pragma once

#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <memory>
#include <string>

#include "base/mutex.h"

namespace tine {

// A node's log, on stderr. That may be a file on a disk that hangs, or a pipe that nobody reads, and the threads that
// log include those that serve the network. So another thread writes, and they wait for it only briefly: as a rule a
// line is out when the call returns, and survives a crash. While it is stuck, lines are queued, and then counted and
// dropped.
class LogSink : public spdlog::sinks::sink {
 public:
  LogSink();

  void log(const spdlog::details::log_msg& entry) override;
  void flush() override {}
  void set_pattern(const std::string& pattern) override;
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override;

 private:
  // The writer shares it, and is never waited for, so that the process can end.
  struct Queue {
    Mutex mutex;
    std::condition_variable_any filled;
    std::condition_variable_any drained;
    std::unique_ptr<spdlog::formatter> formatter GUARDED_BY(mutex);
    std::string text GUARDED_BY(mutex);
    std::uint64_t lines_queued GUARDED_BY(mutex) = 0;
    std::uint64_t lines_written GUARDED_BY(mutex) = 0;
    std::uint64_t lines_dropped GUARDED_BY(mutex) = 0;
    bool stuck GUARDED_BY(mutex) = false;

    void Add(const spdlog::details::log_msg& entry) REQUIRES(mutex);
    [[noreturn]] void WriteForEver();
  };

  const std::shared_ptr<Queue> queue_ = std::make_shared<Queue>();
};

}  // namespace tine
