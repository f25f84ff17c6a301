#include "toolchain/guest/linux/tools.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "abi/tools.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/pipes.h"
#include "toolchain/guest/linux/signals.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

using namespace std::chrono_literals;
using abi::ToolAction;
using abi::ToolState;
using std::chrono::nanoseconds;

constexpr nanoseconds kPatienceAmongOthers = 10ms;  // Another may have to be fed first.

struct Tool {
  pid_t id;
  StandardFiles files;
  PrivateVector<std::uint64_t> calls;  // See abi::UseTool.
  std::optional<int> status;
  bool is_behind = false;
  bool has_all_input = false;
  std::uint32_t user_depth = task.depth;  // Of the last task that started or used it.
  std::uint64_t stored_bytes = 0;         // That it has written to anything but a pipe.

  bool is_in_use() const { return user_depth == task.depth; }
};

struct Reply {
  abi::ToolReport report;
  PrivateVector<char> bytes;
};

constinit Lazy<PrivateMap<pid_t, Tool>> tools;
constinit pid_t last_id = kProcessId;
constinit Lazy<std::array<char, 4096>> room;

Reply CallTool(Tool& tool, ToolAction action, std::span<const char> input = {}, nanoseconds patience = {},
               bool waits_for_ever = false) {
  tool.calls.resize(DepthInRun() + 1);
  const abi::UseTool use{static_cast<std::uint64_t>(tool.id),
                         ArrayOf(input),
                         patience.count(),
                         ArrayOf(tool.calls),
                         ArrayOf(*room),
                         action,
                         waits_for_ever};
  const std::uint64_t size = CallNode(Call::kUseTool, use);
  ++tool.calls.back();
  Reply reply{.bytes =
                  size <= room->size() ? PrivateVector<char>(room->data(), room->data() + size) : TakeAnswer(size)};
  std::memcpy(&reply.report, reply.bytes.data(), sizeof reply.report);
  reply.bytes.erase(reply.bytes.begin(), reply.bytes.begin() + sizeof reply.report);
  return reply;
}

void End(Tool& tool, int status) {
  tool.status = status;
  tool.files = {};
  SendSignal(EndOfTool(tool.id));
}

void Kill(Tool& tool, int signal) {
  CallTool(tool, ToolAction::kStop);
  End(tool, W_EXITCODE(0, signal));
}

// The job's own stdin is the root's, so a tool that inherits it finds it empty.
PrivateVector<char> TakeInput(Tool& tool) {
  OpenFile* from = tool.files[STDIN_FILENO].get();
  const bool is_readable = from != nullptr && from->can_read() && from->file().kind != FileKind::kStdin;
  const bool is_pipe = is_readable && from->file().kind == FileKind::kPipe;
  PrivateVector<char> input(is_pipe ? std::min(BytesIn(from->file()), kPipeBytes) : is_readable ? kPipeBytes : 0);
  if (is_readable) input.resize(std::max(from->Read(input), 0L));
  tool.has_all_input = is_pipe ? BytesIn(from->file()) == 0 && !HasWriter(from->file()) : input.empty();
  return input;
}

// False if it has no reader.
bool Deliver(Tool& tool, const SharedFile& to, std::span<const char> bytes) {
  if (to == nullptr || bytes.empty()) return true;
  if (to->file().kind == FileKind::kPipe && !HasReader(to->file())) return false;
  if (to->file().kind != FileKind::kPipe) {
    // By the total, so that it does not matter in what pieces they came.
    const CountedWork counted;
    const std::uint64_t paid = WorkOfBytes(tool.stored_bytes);
    SpendWork(WorkOfBytes(tool.stored_bytes += bytes.size()) - paid);
  } else if (const std::size_t unread_bytes = BytesIn(to->file()); unread_bytes > kPipeBytes) {
    // How much has come depends on time, so it is paid for only when it is read. But a flood must end.
    if (WorkOfBytes(unread_bytes - kPipeBytes) > WorkLeft()) __tine_out_of_ticks();
  }
  to->Write(bytes);
  return true;
}

void Serve(Tool& tool, nanoseconds patience = {}, bool waits_for_ever = false) {
  const PrivateVector<char> input = tool.is_behind || tool.has_all_input ? PrivateVector<char>() : TakeInput(tool);
  const auto [report, bytes] = CallTool(tool, tool.has_all_input ? ToolAction::kEndInput : ToolAction::kTalk, input,
                                        input.size() == kPipeBytes ? 0ns : patience, waits_for_ever);
  tool.is_behind = report.state == ToolState::kBehind;
  if (!Deliver(tool, tool.files[STDOUT_FILENO], std::span(bytes).first(report.output_bytes)) ||
      !Deliver(tool, tool.files[STDERR_FILENO], std::span(bytes).subspan(report.output_bytes))) {
    Kill(tool, SIGPIPE);
  } else if (report.state == ToolState::kExited) {
    End(tool, W_EXITCODE(report.exit_status, 0));
  }
}

bool HasOtherEnd(const Tool& tool, const OpenFile& end) {
  return std::ranges::any_of(tool.files, [&](const SharedFile& open) {
    return open != nullptr && open->can_read() != end.can_read() && open->file().path == end.file().path;
  });
}

// Those that share a pipe with it.
void UseToolsBeside(const Tool& tool) {
  for (const SharedFile& open : tool.files) {
    if (open != nullptr && open->file().kind == FileKind::kPipe) UseToolAcross(*open);
  }
}

void Use(Tool& tool) {
  if (std::exchange(tool.user_depth, task.depth) != task.depth) UseToolsBeside(tool);
}

// Whether it makes no difference through which of the two a byte is written.
bool AreOneStream(const SharedFile& one, const SharedFile& other) {
  if (one == nullptr || other == nullptr || !one->can_write() || !other->can_write()) return false;
  const File &file = one->file(), &other_file = other->file();
  if (file.kind != other_file.kind) return false;
  if (file.kind == FileKind::kText) return file.stream == other_file.stream;
  if (file.path != other_file.path) return false;
  return file.kind == FileKind::kPipe ||
         (file.kind == FileKind::kStored && (one == other || (one->flags() & other->flags() & O_APPEND) != 0));
}

}  // namespace

pid_t NextToolId() { return last_id + 1; }
bool HasStartedTools() { return last_id != kProcessId; }

bool StartTool(std::string_view words, StandardFiles files) {
  if (std::ranges::count_if(*tools, [](const auto& one) { return !one.second.status; }) >= abi::kMostRunningTools) {
    Refuse("running more than " + NumberText(abi::kMostRunningTools) + " tools at once", "wait for each, or kill it");
  }
  Tool tool{++last_id, std::move(files)};
  const bool joins = AreOneStream(tool.files[STDOUT_FILENO], tool.files[STDERR_FILENO]);
  const Reply reply = CallTool(tool, joins ? ToolAction::kStartJoined : ToolAction::kStart, words);
  if (reply.report.state == ToolState::kNotListed) return false;
  for (const SharedFile& open : tool.files) {
    if (open != nullptr && open->file().kind == FileKind::kPipe) NoteIsTools(open->file());
  }
  UseToolsBeside(tool);
  tools->emplace(last_id, std::move(tool));
  return true;
}

PrivateVector<OpenFile*> FilesOfTools() {
  PrivateVector<OpenFile*> files;
  for (const auto& [id, tool] : *tools) {
    for (const SharedFile& open : tool.files) {
      if (open != nullptr) files.push_back(open.get());
    }
  }
  return files;
}

pid_t UseToolAcross(const OpenFile& end) {
  pid_t first = 0;
  for (auto& [id, tool] : *tools) {
    if (!HasOtherEnd(tool, end)) continue;
    Use(tool);
    if (first == 0) first = id;
  }
  return first;
}

void ServeTools(pid_t awaited, nanoseconds patience, bool waits_for_ever) {
  if (tools->contains(awaited)) Use(tools->at(awaited));
  for (auto& [id, tool] : *tools) {
    if (tool.status || id == awaited || !tool.is_in_use()) continue;
    Serve(tool);
    patience = std::min(patience, kPatienceAmongOthers);
  }
  if (tools->contains(awaited) && !tools->at(awaited).status) Serve(tools->at(awaited), patience, waits_for_ever);
}

pid_t FindTool(pid_t process) {
  if (process > 0) return tools->contains(process) ? process : 0;
  const auto best = std::ranges::min_element(
      *tools, {}, [](const auto& entry) { return std::pair(!entry.second.is_in_use(), !entry.second.status); });
  return best == tools->end() ? 0 : best->first;
}

std::optional<int> StatusOfTool(pid_t tool) { return tools->at(tool).status; }

siginfo_t EndOfTool(pid_t tool) {
  const int status = StatusOfTool(tool).value_or(0);
  siginfo_t end = {.si_signo = SIGCHLD, .si_code = WIFEXITED(status) ? CLD_EXITED : CLD_KILLED};
  end.si_pid = tool;
  end.si_uid = kUserId;
  end.si_status = WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status);
  return end;
}

void ReapTool(pid_t tool) { tools->erase(tool); }

long SignalTool(pid_t tool, int signal) {
  if (signal == 0 || StatusOfTool(tool)) return 0;
  if (signal != SIGKILL && signal != SIGTERM) {
    Refuse("sending signal " + NumberText(signal) + " to a tool", "send it SIGTERM or SIGKILL");
  }
  Kill(tools->at(tool), signal);
  return 0;
}

}  // namespace tine::guest
