#include "tools/debug/gdb_server.h"

#include <algorithm>
#include <csignal>

#include "base/wakeup.h"
#include "tools/debug/gdb_registers.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Why = Pause::Why;

constexpr auto kListenInterval = 20ms;
constexpr auto kLongestInterruption = 200ms;
constexpr char kOk[] = "OK";
constexpr char kError[] = "E01";
constexpr char kInterrupted[] = "T02";
constexpr char kUnsupported[] = "";
constexpr std::string_view kMonitorPrefix = "qRcmd,";

std::string StopReply(const Pause& pause) {
  switch (pause.why) {
    case Why::kBreakpoint:
      return "T05swbreak:;";
    case Why::kWatch:
    case Why::kMerge:
      // With SIGTRAP, gdb would count a breakpoint there once more.
      return fmt::format("T{:02x}watch:{:x};", pause.again ? 0 : SIGTRAP, pause.watched);
    case Why::kInterrupt:
      return kInterrupted;
    case Why::kFailure:
      return fmt::format("T{:02x}", GdbSignal(pause.signal));
    case Why::kNoHistory:
      return "T05replaylog:begin;";
    default:
      return "T05";
  }
}

// The thread-local variables lie just below the thread pointer.
std::uint64_t ThreadLocalBytes(const ElfFile& elf) {
  abi::Range range = {UINT64_MAX, 0};
  std::uint64_t alignment = 1;
  for (const auto& [name, header, bytes] : elf.sections) {
    if ((header.sh_flags & SHF_TLS) == 0) continue;
    range = {std::min(range.begin, header.sh_addr), std::max(range.end, header.sh_addr + header.sh_size)};
    alignment = std::max(alignment, header.sh_addralign);
  }
  return (range.size() + alignment - 1) / alignment * alignment;
}

// Of the packet "m".
abi::Buffer PlaceToRead(std::string_view packet) {
  packet.remove_prefix(1);
  const abi::Address address = TakeHexField(packet);
  return {address, std::min(TakeHexField(packet), GdbLink::kMostPacketBytes / 2)};
}

bool IsConstant(const Program& program, abi::Buffer place) {
  return std::ranges::any_of(program.segments(), [&](const Segment& segment) {
    return segment.access != Segment::Access::kWrite && segment.range.Contains(place.address) &&
           place.size <= segment.range.end - place.address;
  });
}

}  // namespace

GdbServer::GdbServer(Fd socket, std::function<void()> on_gone, std::function<void()> on_stuck)
    : link_(std::move(socket)),
      on_gone_(std::move(on_gone)),
      on_stuck_(std::move(on_stuck)),
      listener_(std::bind_front(&GdbServer::ListenWhileRunning, this)) {}

Result<> GdbServer::Show(Debuggee& debuggee) {
  const std::lock_guard lock(mutex_);
  debuggee_ = &debuggee;
  glimpse_.reset();
  sandbox_ = Process::Find(debuggee.tracer().pid());
  return sandbox_ ? Result<>() : FailWithErrno("cannot find the task's sandbox");
}

Result<GdbServer::Request> GdbServer::Serve(const Pause& pause) {
  using enum Request::Kind;
  const std::lock_guard lock(mutex_);
  stop_reply_ = StopReply(pause);
  if (std::exchange(running_, false)) {
    if (pause.why == Why::kFailure) Say("the task fails: " + pause.reason);
    link_.Send(stop_reply_);
  }
  while (const std::optional<std::string> packet =
             unanswered_ ? std::exchange(unanswered_, std::nullopt) : link_.Receive()) {
    if (glimpse_ && NeedsMoreThanGlimpse(*packet)) {
      unanswered_ = packet;
      return Request{kCatchUp};
    }
    if (packet->starts_with(kMonitorPrefix)) {
      return Request{.kind = kMonitor, .command = std::string(AsText(FromHex(packet->substr(kMonitorPrefix.size()))))};
    }
    const char command = packet->empty() ? '\0' : packet->front();
    if (command == 'k') break;
    const bool goes_back = packet == "bc" || packet == "bs";
    if (goes_back || std::string_view("cCsS").contains(command)) {  // The capitals deliver a signal.
      // A long `next` is a series of steps, each too short to be interrupted.
      if (link_.TakeLateInterrupt() && stop_reply_ != kInterrupted) {
        link_.Send(stop_reply_ = kInterrupted);
        continue;
      }
      running_ = true;
      interruption_ = goes_back ? std::stop_source() : std::stop_source(std::nostopstate);
      if (goes_back) return Request{kGoBack, {.step = packet == "bs"}};
      return Request{kResume, {.step = command == 's' || command == 'S', .retry = command == 'c' || command == 's'}};
    }
    link_.Send(TRY(Answer(*packet)));
    if (command == 'D') return Request{kDetach};
  }
  return Request{kLeave};
}

bool GdbServer::NeedsMoreThanGlimpse(std::string_view packet) const {
  if (packet.starts_with('m')) {
    const abi::Buffer place = PlaceToRead(packet);
    return !glimpse_->Read(place.address, place.size) && !IsConstant(debuggee_->program(), place);
  }
  if (packet.starts_with('b')) return !glimpse_->ReadWatched(debuggee_->stops());
  return packet.starts_with(kMonitorPrefix) || packet.find_first_of("cCsSPMD") == 0;
}

Result<std::vector<Bytes>> GdbServer::ReadWatched() const {
  const Stops stops = debuggee_->stops();
  return glimpse_ ? *glimpse_->ReadWatched(stops) : debuggee_->ReadWatched(stops);
}

bool GdbServer::EndInterruptions() {
  const std::lock_guard lock(mutex_);
  return !std::exchange(interruption_, {}).stop_requested();
}

void GdbServer::Reply(const Result<std::string>& text) {
  const std::lock_guard lock(mutex_);
  link_.ReplyToMonitor(text);
}

void GdbServer::ReportEnd(const Result<TaskResult>& result) {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(running_, false)) return;
  if (!result) {
    Say(result.error().message);
    return link_.Send(fmt::format("X{:02x}", SIGKILL));
  }
  if (result->outcome == Outcome::kConflict) {
    Say("the task ends with a conflict, at the join of " + result->conflict->task.ToString());
    return link_.Send("W03");
  }
  const std::optional<int> signal = SignalFor(result->exit_code, result->reason);
  const bool would_pass = result->outcome == Outcome::kFailed && (result->exit_code & 0xff) == 0;  // As with 256.
  const std::int64_t status = would_pass ? 1 : result->exit_code & 0xff;
  link_.Send(signal ? fmt::format("X{:02x}", GdbSignal(*signal)) : fmt::format("W{:02x}", status));
}

Result<std::string> GdbServer::Answer(std::string_view packet) {
  std::string_view rest = packet.substr(packet.empty() ? 0 : 1);
  if (packet.starts_with('P') || packet.starts_with('M')) debuggee_->NoteAltered();
  switch (packet.empty() ? '\0' : packet.front()) {
    case '?':
      return stop_reply_;
    case 'g':
      return RegistersForGdb(glimpse_ ? ToBytes(glimpse_->registers()) : ReadRegisters(debuggee_->register_homes()),
                             link_.reads_xml());
    case 'P': {
      const std::uint64_t number = TakeHexField(rest);
      WriteRegister(debuggee_->register_homes(), number, FromHex(rest));
      return kOk;
    }
    case 'm': {
      const auto [address, size_bytes] = PlaceToRead(packet);
      const std::optional<Bytes> glimpsed = glimpse_ ? glimpse_->Read(address, size_bytes) : std::nullopt;
      const Bytes bytes = glimpsed ? *glimpsed : TRY(debuggee_->ReadSome(address, size_bytes));
      return bytes.empty() ? kError : ToHex(bytes);
    }
    case 'M': {
      const abi::Address address = TakeHexField(rest);
      TakeHexField(rest);  // The length.
      return TRY(debuggee_->Write(address, FromHex(rest))) ? kOk : kError;
    }
    case 'Z':
    case 'z':
      return SetOrClear(packet);
    case 'D':  // Detach.
    case 'H':  // Choose a thread.
    case 'T':  // Is the thread alive?
      return kOk;
    default:
      return AnswerQuery(packet);
  }
}

std::string GdbServer::AnswerQuery(std::string_view packet) const {
  const auto take = [&](std::string_view prefix) {
    return packet.starts_with(prefix) && (packet.remove_prefix(prefix.size()), true);
  };
  if (take("qSupported")) {
    return fmt::format(
        "PacketSize={:x};QStartNoAckMode+;qXfer:features:read+;qXfer:libraries-svr4:read+;swbreak+;ReverseContinue+;"
        "ReverseStep+",
        GdbLink::kMostPacketBytes);
  }
  if (take("qAttached")) return "0";  // So gdb kills the task when it quits.
  // Left to look for itself, gdb takes all of a static program for the dynamic linker, and steps back over it.
  if (take("qXfer:libraries-svr4:read:")) return R"(l<library-list-svr4 version="1.0"/>)";
  if (take("qXfer:features:read:target.xml:")) return PartForGdb(DescribeRegisters(), packet);
  if (take("qGetTLSAddr:")) {
    packet.remove_prefix(packet.find(',') + 1);  // The thread.
    const abi::Address begin = debuggee_->thread_pointer() - ThreadLocalBytes(debuggee_->program().elf());
    return fmt::format("{:x}", begin + TakeHexField(packet));
  }
  return kUnsupported;
}

std::string GdbServer::SetOrClear(std::string_view packet) {
  enum Kind : std::uint64_t { kBreakpoint, kHardwareBreakpoint, kWriteWatch, kReadWatch, kAccessWatch };
  const bool set = packet.front() == 'Z';
  packet.remove_prefix(1);
  const std::uint64_t kind = TakeHexField(packet);
  const abi::Address address = TakeHexField(packet);
  if (kind == kBreakpoint || kind == kHardwareBreakpoint) {
    set ? debuggee_->SetBreakpoint(address) : debuggee_->ClearBreakpoint(address);
    return kOk;
  }
  // The processor cannot watch reads alone. gdb then asks for all accesses, and ignores those that change the value.
  if (kind != kWriteWatch && kind != kAccessWatch) return kUnsupported;
  const Tracer::Watch watch = {{address, address + TakeHexField(packet)}, kind == kAccessWatch};
  if (set) return debuggee_->watchpoints().Add(watch) ? kOk : kError;
  debuggee_->watchpoints().Remove(watch);
  return kOk;
}

void GdbServer::Say(std::string_view line) { link_.Say(line); }

void GdbServer::ListenWhileRunning(const std::stop_token& stop) {
  for (int interruptions = 0; Sleep(kListenInterval, stop);) {
    const std::lock_guard lock(mutex_);
    const GdbLink::News news = running_ ? link_.Poll() : GdbLink::News::kNone;
    if (news != GdbLink::News::kNone) interruption_.request_stop();
    if (news == GdbLink::News::kInterrupt && !interruption_.stop_possible()) sandbox_->Signal(SIGINT);
    interruptions = news == GdbLink::News::kInterrupt ? interruptions + 1 : 0;
    if (interruptions * kListenInterval > kLongestInterruption) on_stuck_();
    if (news == GdbLink::News::kGone) return on_gone_();
  }
}

}  // namespace tine
