#include "tools/debug/command/command_server.h"

#include <elf.h>
#include <sys/wait.h>

#include <ranges>

#include "abi/command.h"
#include "tools/debug/gdb_registers.h"

namespace tine {
namespace {

using Kind = AttachedProcess::Kind;
using Why = abi::command::Stop::Why;

constexpr char kOk[] = "OK";
constexpr char kError[] = "E01";
constexpr char kUnsupported[] = "";

bool Take(std::string_view& packet, std::string_view prefix) {
  return packet.starts_with(prefix) && (packet.remove_prefix(prefix.size()), true);
}

Result<std::string> OkIf(const Result<bool>& is_done) { return TRY(is_done) ? kOk : kError; }

// gdb leaves a watchpoint to the server, which finds writes that change the bytes.
Result<std::string> SetOrClear(std::string_view packet, const AttachedProcess& process) {
  enum Type : std::uint64_t { kBreakpoint, kHardwareBreakpoint, kWriteWatch };
  const bool sets = packet.front() == 'Z';
  packet.remove_prefix(1);
  const std::uint64_t type = TakeHexField(packet);
  if (type > kWriteWatch) return kUnsupported;
  const Kind kind = type == kWriteWatch ? (sets ? Kind::kSetWatch : Kind::kClearWatch)
                                        : (sets ? Kind::kSetBreakpoint : Kind::kClearBreakpoint);
  return OkIf(process.Do({.kind = kind, .address = TakeHexField(packet), .size = TakeHexField(packet)}));
}

}  // namespace

Result<std::string> CommandServer::DescribeStop(const abi::command::Stop& stop, const AttachedProcess& process) {
  const auto with_signal = [](int signal) { return fmt::format("T{:02x}", GdbSignal(signal)); };
  switch (stop.why) {
    case Why::kBreakpoint:
      return "T05swbreak:;";
    case Why::kChanged:
      return fmt::format("T05watch:{:x};", stop.value);
    case Why::kDies:
    case Why::kSignalled:
      return with_signal(static_cast<int>(stop.value));
    case Why::kInterrupted:
      return with_signal(SIGINT);
    case Why::kLoaded:
      if (!is_running_) break;
      return fmt::format("T05exec:{};", ToHex(AsBytes(TRY(libraries_.TakeProgram(process)))));
    case Why::kTestEnds:
      Say("the test ends here");
      return with_signal(SIGKILL);
    default:
      break;
  }
  return "T05";
}

Result<CommandServer::Wish> CommandServer::Serve(const abi::command::Stop& stop, const AttachedProcess& process) {
  const std::map<std::uint32_t, std::string> threads = TRY(process.ListThreads());
  chosen_thread_ = stopped_thread_ =
      threads.empty() || threads.contains(stop.thread) ? stop.thread : threads.begin()->first;
  const std::string thread = fmt::format("thread:{};", NameThread(stopped_thread_));
  stop_reply_ = TRY(DescribeStop(stop, process)) + thread;
  // It reads the dynamic linker's list by itself, and then looks for the files.
  if (!link_.reads_xml() && (stop.why != Why::kStepped || !is_running_)) TRY(libraries_.Update(process));
  if (std::exchange(is_running_, false)) link_.Send(stop_reply_);
  while (const std::optional<std::string> received = link_.Receive()) {
    std::string_view packet = *received;
    if (Take(packet, "vCont;")) {
      // A long `next` is a series of steps, each too short to be interrupted.
      if (link_.TakeLateInterrupt() && !stop_reply_.starts_with("T02")) {
        link_.Send(stop_reply_ = "T02" + thread);
        continue;
      }
      TRY(SetMotion(packet, process));
      is_running_ = true;
      return Wish::kResume;
    }
    if (Take(packet, "qRcmd,")) {
      link_.ReplyToMonitor(Monitor(AsText(FromHex(packet)), process));
    } else if (packet.starts_with('D') || packet.starts_with("vKill")) {
      link_.Send(kOk);
      return packet.starts_with('D') ? Wish::kDetach : Wish::kLeave;
    } else {
      link_.Send(TRY(Answer(packet, process)));
    }
  }
  return Wish::kLeave;
}

void CommandServer::ReportEnd(int wait_status) {
  if (!std::exchange(is_running_, false)) return;
  const bool is_killed = WIFSIGNALED(wait_status);
  link_.Send(fmt::format("{}{:02x};process:{:x}", is_killed ? 'X' : 'W',
                         is_killed ? GdbSignal(WTERMSIG(wait_status)) : WEXITSTATUS(wait_status), process_));
}

void CommandServer::Say(std::string_view line) {
  if (is_running_) link_.Say(line);
}

std::uint32_t CommandServer::TakeThread(std::string_view& packet) {
  if (Take(packet, "p")) TakeHexField(packet);
  return static_cast<std::uint32_t>(TakeHexField(packet));
}

// The signal that an action names is not looked at. A thread takes those that it took in the run.
Result<> CommandServer::SetMotion(std::string_view actions, const AttachedProcess& process) const {
  abi::command::Motion motion;
  for (const auto part : std::views::split(actions, ';')) {
    std::string_view action(part.begin(), part.end());
    std::string_view rest = action.substr(std::min(action.find(':'), action.size()));
    const std::uint32_t thread = Take(rest, ":") ? TakeThread(rest) : 0;
    if (action.size() == actions.size()) motion.only_thread = thread;
    if (action.find_first_of("sSr") != 0 || motion.stepping_thread != 0) continue;
    motion.stepping_thread = thread != 0 ? thread : stopped_thread_;
    if (!Take(action, "r")) continue;
    motion.range_begin = TakeHexField(action);
    motion.range_end = TakeHexField(action);
  }
  TRY(process.Do({.kind = Kind::kSetMotion}, BytesOf(motion)));
  return {};
}

Result<std::string> CommandServer::Answer(std::string_view packet, const AttachedProcess& process) {
  std::string_view rest = packet.substr(packet.empty() ? 0 : 1);
  switch (packet.empty() ? '\0' : packet.front()) {
    case '?':
      return stop_reply_;
    case 'g':
    case 'P':
      return UseRegisters(packet, process);
    case 'm': {
      const std::uint64_t address = TakeHexField(rest);
      const Bytes bytes = TRY(process.ReadSome(address, std::min(TakeHexField(rest), GdbLink::kMostPacketBytes / 2)));
      return bytes.empty() ? kError : ToHex(bytes);
    }
    case 'M': {
      const std::uint64_t address = TakeHexField(rest);
      TakeHexField(rest);  // The length.
      return OkIf(process.Do({.kind = Kind::kWriteMemory, .address = address}, FromHex(rest)));
    }
    case 'Z':
    case 'z':
      return SetOrClear(packet, process);
    case 'H':
      if (Take(rest, "g")) chosen_thread_ = TakeThread(rest);
      return kOk;
    case 'T':
      return TRY(process.ListThreads()).contains(TakeThread(rest)) ? kOk : kError;
    default:
      return AnswerQuery(packet, process);
  }
}

Result<std::string> CommandServer::UseRegisters(std::string_view packet, const AttachedProcess& process) const {
  const std::uint32_t thread = chosen_thread_ != 0 ? chosen_thread_ : stopped_thread_;
  std::optional<AttachedProcess::Registers> registers = TRY(process.ReadRegisters(thread));
  if (!registers) return kError;
  const RegisterHomes homes = {
      .general = {reinterpret_cast<std::uint8_t*>(registers->general.data()), sizeof registers->general},
      .vectors = registers->vectors,
      .thread_pointer = registers->thread_pointer};
  if (!Take(packet, "P")) return RegistersForGdb(ReadRegisters(homes), link_.reads_xml());
  const std::uint64_t number = TakeHexField(packet);
  WriteRegister(homes, number, FromHex(packet));
  return OkIf(process.Do({.kind = Kind::kWriteRegisters, .id = thread}, BytesOf(*registers)));
}

Result<std::string> CommandServer::AnswerQuery(std::string_view packet, const AttachedProcess& process) {
  if (Take(packet, "qSupported")) {
    return fmt::format(
        "PacketSize={:x};QStartNoAckMode+;qXfer:features:read+;qXfer:libraries-svr4:read+;qXfer:auxv:read+;swbreak+;"
        "multiprocess+;exec-events+;vContSupported+",
        GdbLink::kMostPacketBytes);
  }
  if (Take(packet, "vCont?")) return "vCont;c;C;s;S;r";
  if (Take(packet, "qAttached")) return "0";  // So gdb kills the process when it quits.
  // Refused outright, gdb would look in this host's /proc for a process of the same number.
  if (Take(packet, "vFile:")) return packet.starts_with("setfs:") ? "F0" : "F-1,2";
  if (Take(packet, "qXfer:features:read:target.xml:")) return PartForGdb(DescribeRegisters(), packet);
  if (Take(packet, "qXfer:auxv:read::")) return PartForGdb(AsText(TRY(process.ReadAuxiliaryVector())), packet);
  if (Take(packet, "qXfer:libraries-svr4:read::")) {
    if (packet.starts_with("0,")) TRY(libraries_.Update(process));
    return PartForGdb(libraries_.Describe(), packet);
  }
  if (packet == "qC") return "QC" + NameThread(stopped_thread_);
  if (packet == "qsThreadInfo") return "l";
  if (packet == "qfThreadInfo") {
    std::string list;
    for (const auto& [id, name] : TRY(process.ListThreads())) list += (list.empty() ? "m" : ",") + NameThread(id);
    return list;
  }
  if (Take(packet, "qThreadExtraInfo,")) return ToHex(AsBytes(TRY(process.ListThreads())[TakeThread(packet)]));
  if (Take(packet, "qSymbol:")) return thread_locals_.AskForSymbols(packet);
  if (Take(packet, "qGetTLSAddr:")) {
    const std::uint32_t thread = TakeThread(packet);
    const std::uint64_t offset = TakeHexField(packet);
    TRY(libraries_.Update(process));
    const std::uint64_t entry = TakeHexField(packet);
    const auto start =
        TRY(thread_locals_.Find(process, thread, libraries_.IsProgram(entry) ? std::nullopt : std::optional(entry)));
    return start ? fmt::format("{:x}", *start + offset) : kError;
  }
  return kUnsupported;
}

// These are for gdb_setup.py.
Result<std::string> CommandServer::Monitor(std::string_view command, const AttachedProcess& process) {
  if (command == "entry") return fmt::format("{:#x}", TRY(process.FindAuxiliaryValue(AT_ENTRY)));
  if (Take(command, "libraries ")) {
    libraries_.SetList(TakeHexField(command));
    return "";
  }
  if (!Take(command, "copy ")) return Fail(ErrorKind::kBadInput, "a command has no `monitor` commands");
  const std::string path(AsText(FromHex(command)));
  return TRY(files_.Copy(process, path, path)) ? "yes" : files_.LinkToHost(path) ? "linked" : "no";
}

}  // namespace tine
