#include "tools/cli/console.h"

#include <fmt/color.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kEraseLine = "\r\033[K";

// False, with errno set, on an error.
bool WriteAll(int fd, std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = write(fd, text.data(), text.size());
    if (count >= 0) {
      text.remove_prefix(count);
    } else if (pollfd room{fd, POLLOUT}; errno == EAGAIN) {
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

std::size_t TerminalWidth() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : 80;
}

bool WantsColour() {
  const char* refusal = std::getenv("NO_COLOR");
  const char* terminal = std::getenv("TERM");
  return (refusal == nullptr || *refusal == '\0') && (terminal == nullptr || std::string_view(terminal) != "dumb");
}

fmt::terminal_color ColourOf(RunStatus status) {
  if (!IsFinished(status)) return fmt::terminal_color::cyan;
  if (!IsAnswer(status)) return fmt::terminal_color::yellow;
  return status == RunStatus::kOk ? fmt::terminal_color::green : fmt::terminal_color::red;
}

}  // namespace

Console::Console() : stdout_is_terminal_(isatty(STDOUT_FILENO)), stderr_is_terminal_(isatty(STDERR_FILENO)) {}

void Console::PrintJobText(abi::Stream stream, std::uint64_t offset, ByteView text) {
  std::uint64_t& printed = printed_[stream];
  if (offset > printed || offset + text.size() <= printed) return;
  text = text.subspan(printed - offset);
  if (!withholds_job_text_) Print(stream, AsText(text));
  printed += text.size();
  std::ignore = (stream == abi::Stream::kStdout ? printed_stdout_ : printed_stderr_).Append(text);  // It cannot fail.
}

Result<> Console::PrintRestOfJobText(const RunRecord& record, BlobSource& blobs) {
  const auto print = [&](const TaskId& /*task*/, abi::Stream stream, ByteView text) -> Result<> {
    PrintJobText(stream, printed_[stream], text);
    return {};
  };
  TRY(ReadText(record, blobs, print, printed_));
  const FileRef out = TRY(std::move(printed_stdout_).Finish());
  const FileRef err = TRY(std::move(printed_stderr_).Finish());
  if (!IsAnswer(record.status) || (out == record.stdout_text && err == record.stderr_text)) return {};
  return Fail(ErrorKind::kAbort,
              "the text above is not the run's: part of it came from an attempt that was lost with its logged values; "
              "discard it, and fetch the run again with `tine wait`");
}

void Console::Print(abi::Stream stream, std::string_view text) {
  const bool is_stdout = stream == abi::Stream::kStdout;
  if (!text.empty() && (!is_stdout || (stdout_is_terminal_ && stderr_is_terminal_))) {
    EraseProgress();
    in_mid_line_ = !text.ends_with('\n');
  }
  if (!WriteAll(is_stdout ? STDOUT_FILENO : STDERR_FILENO, text) && is_stdout) {
    has_lost_reader_ = errno == EPIPE;
    if (!has_lost_reader_) status_ = FailWithErrno("cannot write to stdout");
  }
}

void Console::Say(std::string_view message) {
  Print(abi::Stream::kStderr, fmt::format("{}{}\n", in_mid_line_ ? "\n" : "", message));
}

std::string Console::Paint(abi::Stream stream, RunStatus status, const std::string& text) const {
  const bool is_terminal = stream == abi::Stream::kStdout ? stdout_is_terminal_ : stderr_is_terminal_;
  return is_terminal && WantsColour() ? fmt::format(fmt::fg(ColourOf(status)), "{}", text) : text;
}

void Console::ShowProgress(const RunProgress& progress) {
  const Clock::time_point now = Clock::now();
  if (!stderr_is_terminal_ || in_mid_line_ || now - last_progress_ < 200ms) return;
  last_progress_ = now;
  std::string line =
      fmt::format("{} of {} tasks done, {} running, {} retried, {} so far", progress.tasks_done, progress.tasks_forked,
                  progress.tasks_running, progress.tasks_retried, DescribeDuration(now - start_));
  const std::chrono::seconds own(progress.left.run_s);
  const std::chrono::seconds all(progress.left.cluster_s);
  if (own > 0s) line += fmt::format(", about {} left", DescribeDuration(own));
  if (all > own * 1.1 + 2s) line += fmt::format("; all jobs {}", DescribeDuration(all));
  WriteAll(STDERR_FILENO, fmt::format("{}{:.{}}", kEraseLine, line, TerminalWidth() - 1));
  progress_is_shown_ = true;
}

void Console::EraseProgress() {
  if (std::exchange(progress_is_shown_, false)) WriteAll(STDERR_FILENO, kEraseLine);
}

}  // namespace tine
