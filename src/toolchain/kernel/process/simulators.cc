#include "toolchain/kernel/process/simulators.h"

#include <sys/wait.h>

#include <algorithm>
#include <map>
#include <set>

#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/cocotb_results.h"
#include "toolchain/kernel/process/icarus_design.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/signals.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostObjections = 1000;

struct Simulator {
  std::string name;  // Empty if it is known only for having loaded cocotb.
  bool exits_at_stop = false;
  std::optional<Nanoseconds> began_cocotb;
  std::string log;      // Of vvp's -l.
  int told_to_end = 0;  // By that signal, which it may handle by exiting with 0.
};

struct Seen {
  std::map<int, Simulator> running;  // By the id of its process.
  std::vector<std::string> objections;
  // The files with the text of simulators that have failed, and the objections to those.
  std::vector<std::pair<InodePointer, std::string>> texts_of_failed;
  bool has_started = false;
  std::set<std::string> plusargs;  // The test's own, until one of them has reached Icarus.
  bool has_run_icarus = false;
  std::string unread_seed;  // A plusarg with the test's seed, which a design was given and cannot read.
  bool may_have_read_seed = false;
  bool has_run_any = false;
  bool has_cocotb_seeded_itself = false;
};

Seen& State() {
  static Seen seen;
  return seen;
}

// See abi::command::Message::Kind::kObjection.
void Object(std::string_view subject, std::string_view sentence) {
  if (State().objections.size() < kMostObjections) State().objections.push_back(Text(subject, "\n", sentence));
}
void Object(std::string_view sentence) { Object(sentence, sentence); }

bool IsPlusarg(std::string_view argument) {
  const auto is_compilers = [&](std::string_view start) { return argument.starts_with(start); };
  return argument.size() > 1 && argument[0] == '+' && argument[1] >= 'A' &&
         std::ranges::none_of(std::array{"+define+", "+incdir+", "+libext+"}, is_compilers);
}

// What follows `start` in the first of the texts that has it. Each of them ends with a NUL.
std::optional<std::string> ValueIn(const std::string& texts, std::string_view start) {
  for (std::size_t at = 0; at < texts.size(); at = texts.find('\0', at) + 1) {
    if (texts.compare(at, start.size(), start) == 0) return texts.c_str() + at + start.size();
  }
  return std::nullopt;
}

void NoteSeedOfIcarus(const std::vector<std::string>& arguments, const std::string& design, bool loads_module) {
  Seen& seen = State();
  const Result<Entry> entry = Resolve(AT_FDCWD, design, LastLink::kFollowed);
  const bool can_tell = !loads_module && entry && entry->inode && S_ISREG(entry->inode->mode);
  for (const std::string& argument : arguments) {
    if (seen.may_have_read_seed || !argument.starts_with('+') || !argument.contains(Text(launch().seed))) continue;
    seen.may_have_read_seed = !can_tell || MayReadPlusarg(entry->inode->contents, argument);
    seen.unread_seed = argument;
  }
}

// Under -n, Icarus 11 ends at $stop just as at $finish, with no word. -N differs only in its exit status there.
void NoteIcarus(std::vector<std::string>& arguments) {
  Simulator icarus = {.name = "vvp"};
  std::size_t next = 1;
  bool loads_module = false;
  while (next < arguments.size() && arguments[next].starts_with('-')) {
    std::string& options = arguments[next++];
    const std::size_t with_value = options.find_first_of("lMm");
    if (with_value == options.size() - 1) ++next;
    if (with_value != std::string::npos && options[with_value] == 'l' && next <= arguments.size()) {
      icarus.log = with_value == options.size() - 1 ? arguments[next - 1] : options.substr(with_value + 1);
    }
    loads_module |= with_value != std::string::npos && options[with_value] == 'm';
    if (const std::size_t quiet = options.find('n');
        quiet < with_value && (launch().options & abi::command::kSeesStops) != 0) {
      options[quiet] = 'N';
      icarus.exits_at_stop = true;
    }
  }
  if (next >= arguments.size()) return;  // It has no design, as with -V.
  Seen& seen = State();
  seen.running[ThisProcess().id] = icarus;
  seen.has_run_icarus = true;
  if ((launch().options & abi::command::kHasSeedInPlusargs) != 0)
    NoteSeedOfIcarus(arguments, arguments[next], loads_module);
  if (std::ranges::any_of(arguments, [&](const std::string& word) { return seen.plusargs.contains(word); })) {
    seen.plusargs.clear();
  }
}

bool RunsGhdl(std::string_view program, const std::vector<std::string>& arguments) {
  constexpr std::array<std::string_view, 4> kVerbs = {"-r", "run", "--elab-run", "elab-run"};
  return (program == "ghdl" || program.starts_with("ghdl-")) && arguments.size() > 1 &&
         std::ranges::count(kVerbs, arguments[1]) > 0;
}

// The file is read now, since a script may remove it, or the next simulation write over it.
void CheckCocotbsResults(Process& process, Nanoseconds began) {
  const std::string name = ValueIn(*process.environment, "COCOTB_RESULTS_FILE=").value_or("results.xml");
  const std::string path = name.starts_with('/') ? name : Text(process.folder->Path(), "/", name);
  const Result<Entry> entry = Resolve(AT_FDCWD, path, LastLink::kFollowed);
  const InodePointer file = entry ? entry->inode : nullptr;
  if (!file || !S_ISREG(file->mode) || !(file->is_new || file->contents.has_changed()) || file->modified < began) {
    return Object(Text("cocotb began, and ended without writing ", BaseName(name)));
  }
  const CocotbResults results = ReadCocotbResults(file->contents.Read(0, file->contents.size()));
  for (const auto& [test, why] : results.failures) Object(test, Text(test, " failed", why.empty() ? "" : ": ", why));
  if (!results.is_whole) return Object(Text("cocotb's ", BaseName(name), " is cut short"));
  if (results.tests_run == 0) Object(Text("cocotb ran no test, by its ", BaseName(name)));
}

// The subject of an objection to its status: ">" and the file that has its text, if one has. Only the judge knows
// whether that is one of the test's logs.
std::string SubjectOfStatus(Process& process) {
  const Result<Descriptors::Slot*> slot = process.descriptors.Find(1);
  if (!slot || !S_ISREG((*slot)->file->inode()->mode)) return "";
  const std::string path = (*slot)->file->inode()->Path();
  return path.contains('\n') ? ">" : Text(">", path);
}

// Its text may also be in its own log, and either file may have other names by the end.
void ObjectToStatus(const Simulator& simulator, std::string_view subject, const std::string& sentence) {
  Object(subject, sentence);
  if (!subject.starts_with('>') || State().objections.size() == kMostObjections) return;
  if (const auto slot = ThisProcess().descriptors.Find(1)) {
    State().texts_of_failed.emplace_back((*slot)->file->inode(), sentence);
  }
  const Result<Entry> log = Resolve(AT_FDCWD, simulator.log, LastLink::kFollowed);
  if (log && log->inode) State().texts_of_failed.emplace_back(log->inode, sentence);
}

void CheckStatus(const Simulator& simulator, int wait_status) {
  constexpr std::array kCrashes = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT};
  const std::string subject = SubjectOfStatus(ThisProcess());
  const bool is_first = ThisProcess().id == kFirstProcessId;
  if (WIFSIGNALED(wait_status) || (wait_status == 0 && simulator.told_to_end != 0)) {
    const int signal = wait_status == 0 ? simulator.told_to_end : WTERMSIG(wait_status);
    const std::string sentence = Text(simulator.name, " was killed by ", SignalName(signal));
    // A script may kill a simulator that has served it. Then, as at $stop, a `pass` or an `expect` decides.
    const bool is_cut_short = signal == SIGPIPE || (launch().options & abi::command::kSeesStops) != 0;
    if (std::ranges::count(kCrashes, signal) > 0) {
      Object(sentence);
    } else if (is_cut_short && !is_first) {
      ObjectToStatus(simulator, subject.empty() ? sentence : subject, sentence);
    }
  } else if (WEXITSTATUS(wait_status) == 1 && simulator.exits_at_stop) {
    ObjectToStatus(simulator, subject, "vvp ended at $stop, or at an error");
  } else if (WEXITSTATUS(wait_status) != 0 && !is_first) {
    ObjectToStatus(simulator, subject, Text(simulator.name, " exited with status ", WEXITSTATUS(wait_status)));
  }
}

}  // namespace

void NoteProgram(const Inode& program, std::vector<std::string>& arguments) {
  Seen& seen = State();
  if (!std::exchange(seen.has_started, true)) {
    std::ranges::copy_if(arguments, std::inserter(seen.plusargs, seen.plusargs.end()), IsPlusarg);
  }
  if (program.name == "vvp") NoteIcarus(arguments);
  if (RunsGhdl(program.name, arguments)) seen.running[ThisProcess().id] = {.name = "ghdl"};
}

void NoteLibrary(const Inode& library) {
  if (!library.name.starts_with("libcocotbvpi_") && !library.name.starts_with("libcocotbvhpi_")) return;
  const Process& process = ThisProcess();
  if (ValueIn(*process.environment, "LD_TRACE_LOADED_OBJECTS=")) return;  // That is `ldd`.
  std::optional<Nanoseconds>& began = State().running[process.id].began_cocotb;
  began = began.value_or(Today());
  const auto is_set = [&](std::string_view start) {
    return !ValueIn(*process.environment, start).value_or("").empty();
  };
  State().has_cocotb_seeded_itself |= !is_set("COCOTB_RANDOM_SEED=") && !is_set("RANDOM_SEED=") &&
                                      !ValueIn(*process.arguments, "+seed=") &&
                                      !ValueIn(*process.arguments, "+ntb_random_seed=");
}

void NoteSignalToSimulator(int process, int signal) {
  if (signal != SIGTERM && signal != SIGINT && signal != SIGHUP) return;
  if (const auto found = State().running.find(process); found != State().running.end())
    found->second.told_to_end = signal;
}

void NoteEndOfSimulator(int wait_status) {
  const auto ended = State().running.extract(ThisProcess().id);
  if (!ended) return;
  const Simulator& simulator = ended.mapped();
  State().has_run_any = true;
  if (simulator.began_cocotb) CheckCocotbsResults(ThisProcess(), *simulator.began_cocotb);
  if (!simulator.name.empty()) CheckStatus(simulator, wait_status);
}

void CheckSimulators(bool is_cut_short) {
  Seen& seen = State();
  if ((launch().options & abi::command::kMayObject) == 0) return;
  if (!is_cut_short) {
    for (const auto& [id, simulator] : seen.running) {
      if (simulator.began_cocotb) CheckCocotbsResults(*AllProcesses()[id], *simulator.began_cocotb);
    }
    if (!seen.unread_seed.empty() && !seen.may_have_read_seed) {
      Object(Text("its seed did not reach Icarus, whose design never asks for ", seen.unread_seed,
                  "; spell that plusarg as the bench does"));
    }
    if (seen.has_run_icarus && !seen.plusargs.empty()) {
      Object(Text("vvp was given none of the test's plusargs, such as ", *seen.plusargs.begin(),
                  R"(; pass them on, as in vvp sim.vvp "$@")"));
    }
  }
}

void NoteOutputOfSimulator(const Inode& file, std::string_view name) {
  for (const auto& [text, sentence] : State().texts_of_failed) {
    if (text.get() == &file && !name.contains('\n')) Object(Text(">", name), sentence);
  }
}

void SendObjections() {
  if ((launch().options & abi::command::kMayObject) == 0) return;
  for (const std::string& objection : State().objections)
    SendToNode(MessageKind::kObjection, objection.substr(0, 4096));
}

bool HasRunSimulator() { return State().has_run_any; }
bool HasCocotbSeededItself() { return State().has_cocotb_seeded_itself; }

}  // namespace tine::kernel
