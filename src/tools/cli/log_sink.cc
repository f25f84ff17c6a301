#include "tools/cli/log_sink.h"

#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <thread>
#include <utility>

namespace tine {
namespace {

constexpr std::chrono::milliseconds kLongestWait{10};
constexpr std::size_t kMostQueuedBytes = 1 << 20;

void WriteToStderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written < 0 && errno != EINTR) return;
    text.remove_prefix(std::max<ssize_t>(written, 0));
  }
}

}  // namespace

LogSink::LogSink() {
  LogSink::set_formatter(std::make_unique<spdlog::pattern_formatter>());
  std::thread([queue = queue_] { queue->WriteForEver(); }).detach();
}

void LogSink::log(const spdlog::details::log_msg& entry) {
  Queue& queue = *queue_;
  const MutexLock lock(queue.mutex);
  if (queue.text.size() >= kMostQueuedBytes) return void(++queue.lines_dropped);
  if (const std::uint64_t dropped = std::exchange(queue.lines_dropped, 0)) {
    queue.Add({entry.logger_name, spdlog::level::warn,
               fmt::format("{} lines are missing here, since the log could not be written", dropped)});
  }
  queue.Add(entry);
  if (queue.stuck) return;
  const auto is_out = [&, line = queue.lines_queued]() REQUIRES(queue.mutex) { return queue.lines_written >= line; };
  queue.stuck = !queue.drained.wait_for(queue.mutex, kLongestWait, is_out);
}

void LogSink::set_pattern(const std::string& pattern) {
  set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
}

void LogSink::set_formatter(std::unique_ptr<spdlog::formatter> formatter) {
  const MutexLock lock(queue_->mutex);
  queue_->formatter = std::move(formatter);
}

void LogSink::Queue::Add(const spdlog::details::log_msg& entry) {
  spdlog::memory_buf_t line;
  formatter->format(entry, line);
  text.append(line.data(), line.size());
  ++lines_queued;
  filled.notify_one();
}

void LogSink::Queue::WriteForEver() {
  for (std::uint64_t lines = 0;;) {
    std::string taken;
    {
      const MutexLock lock(mutex);
      lines_written = lines;
      stuck &= !text.empty();
      drained.notify_all();
      filled.wait(mutex, [&]() REQUIRES(mutex) { return !text.empty(); });
      taken.swap(text);
      lines = lines_queued;
    }
    WriteToStderr(taken);
  }
}

}  // namespace tine
