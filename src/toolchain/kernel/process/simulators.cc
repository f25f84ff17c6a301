#include "toolchain/kernel/process/simulators.h"

#include <sys/wait.h>

#include <algorithm>
#include <map>
#include <set>

#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/chance.h"
#include "toolchain/kernel/process/cocotb_results.h"
#include "toolchain/kernel/process/icarus_design.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/seeded_words.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/simulator_output.h"

namespace tine::kernel {
namespace {

constexpr std::size_t kMostObjections = 1000;

struct Simulator {
  std::string name;  // Empty if it is known only for having loaded cocotb.
  bool exits_at_stop = false;
  std::optional<Nanoseconds> began_cocotb;
  int handled_signal = 0;  // One that told it to end. Icarus then exits as if its bench had finished.
  SimulatorOutput output;
};

struct Seen {
  std::map<int, Simulator> running;  // By the id of its process.
  std::vector<std::string> objections;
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
  if ((launch().options & (abi::command::kHasSeedInPlusargs | abi::command::kHasSeedInWords)) != 0)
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

// See abi::command::kSubjectOfStatus. Only the judge knows which files are the test's logs.
std::string SubjectOfStatus(const SimulatorOutput& output, bool may_be_told) {
  constexpr std::size_t kMostBytes = 3500;
  std::string start = {abi::command::kSubjectOfStatus, may_be_told && output.has_said_why() ? '1' : '0'};
  const Result<Descriptors::Slot*> slot = ThisProcess().descriptors.Find(1);
  const std::optional<std::string> last_line = output.LastLine();
  if (!slot || !S_ISREG((*slot)->file->inode()->mode) || !last_line || last_line->contains('\0')) return start;
  const std::string folder = Text(reinterpret_cast<const char*>(&launch()) + abi::command::Launch::kStringsOffset, "/");
  std::string subject = start + '\0' + *last_line;
  for (const InodePointer& file : output.files()) {
    const std::string path = file->Path();
    if (path.starts_with(folder)) subject += '\0' + path.substr(folder.size());
  }
  return subject.size() > kMostBytes || subject.contains('\n') ? start : subject;
}

void CheckStatus(const Simulator& simulator, int wait_status) {
  constexpr std::array kCrashes = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT};
  // The status of the first process is the test's, so that needs no objection.
  const bool is_shown = ThisProcess().id == kFirstProcessId && wait_status != 0;
  if (const int signal = WIFSIGNALED(wait_status) ? WTERMSIG(wait_status) : simulator.handled_signal; signal != 0) {
    const std::string sentence = Text(simulator.name, " was killed by ", SignalName(signal));
    // A script may kill a simulator that has served it. Then, as at $stop, a `pass` or an `expect` decides.
    const bool is_cut_short = signal == SIGPIPE || (launch().options & abi::command::kSeesStops) != 0;
    if (std::ranges::count(kCrashes, signal) > 0) return Object(sentence);
    if (is_cut_short && !is_shown) return Object(SubjectOfStatus(simulator.output, /*may_be_told=*/false), sentence);
    if (WIFSIGNALED(wait_status)) return;
  }
  const std::string subject = SubjectOfStatus(simulator.output, /*may_be_told=*/true);
  if (WEXITSTATUS(wait_status) == 1 && simulator.exits_at_stop) {
    Object(subject, "vvp ended at $stop, or at an error");
  } else if (WEXITSTATUS(wait_status) != 0 && !is_shown) {
    Object(subject, Text(simulator.name, " exited with status ", WEXITSTATUS(wait_status)));
  }
}

// With some of its back ends, GHDL leaves the simulation to a child.
Simulator* SimulatorOf(const Process* process) {
  std::map<int, Simulator>& running = State().running;
  for (; process != nullptr && !running.empty(); process = process->parent) {
    if (const auto found = running.find(process->id); found != running.end()) return &found->second;
  }
  return nullptr;
}

// Those that it holds may be ones to which it had nothing to write.
void NoteFilesOf(Process& process, SimulatorOutput& output) {
  NoteOutputOfSimulator(process.folder);
  for (int number = 0; number < process.descriptors.end(); ++number) {
    const Result<Descriptors::Slot*> slot = process.descriptors.Find(number);
    if (!slot || !(*slot)->file->is_writable() || !S_ISREG((*slot)->file->inode()->mode)) continue;
    NoteOutputOfSimulator((*slot)->file->inode());
    if (number == 1) output.AddFile((*slot)->file->inode());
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

void NoteWrite(int descriptor, const File& file, const Buffers& bytes) {
  Simulator* const simulator = SimulatorOf(&ThisProcess());
  if (S_ISREG(file.inode()->mode) && (simulator != nullptr || ThisProcess().name == "tee")) {
    NoteOutputOfSimulator(file.inode());
  }
  if (simulator == nullptr) return;
  if (descriptor != 2) simulator->output.AddFile(file.inode());
  if (descriptor == 1 || descriptor == 2) simulator->output.AddText(descriptor, bytes);
}

void NoteHandledSignal(const Process& process, int signal) {
  constexpr std::array kRequestsToEnd = {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGXCPU};
  const auto found = State().running.find(process.id);
  if (found != State().running.end() && std::ranges::count(kRequestsToEnd, signal) > 0) {
    found->second.handled_signal = signal;
  }
}

void NoteEndOfSimulator(int wait_status) {
  auto ended = State().running.extract(ThisProcess().id);
  if (!ended) return;
  Simulator& simulator = ended.mapped();
  NoteFilesOf(ThisProcess(), simulator.output);
  State().has_run_any = true;
  if (simulator.began_cocotb) CheckCocotbsResults(ThisProcess(), *simulator.began_cocotb);
  if (!simulator.name.empty()) CheckStatus(simulator, wait_status);
}

void ReportSimulators(bool is_cut_short) {
  Seen& seen = State();
  if ((launch().options & abi::command::kMayObject) == 0) return;
  if (!is_cut_short) {
    for (const auto& [id, simulator] : seen.running) {
      if (simulator.began_cocotb) CheckCocotbsResults(*AllProcesses()[id], *simulator.began_cocotb);
    }
    const bool is_in_plusargs = (launch().options & abi::command::kHasSeedInPlusargs) != 0 || IsSeedOnlyInPlusargs();
    if (is_in_plusargs && !seen.unread_seed.empty() && !seen.may_have_read_seed) {
      Object(Text("its seed did not reach Icarus, whose design never asks for ", seen.unread_seed,
                  "; spell that plusarg as the bench does"));
    }
    if (const std::optional<std::string> name = OnlyUseOfSeed(); name && seen.has_run_any && !HasMetChance()) {
      Object(Text("its seed did not reach the simulator, and only names its output, as in ", *name,
                  R"(; pass it on, as in args = ["+seed={seed}"])"));
    }
    if (seen.has_run_icarus && !seen.plusargs.empty()) {
      Object(Text("vvp was given none of the test's plusargs, such as ", *seen.plusargs.begin(),
                  R"(; pass them on, as in vvp sim.vvp "$@")"));
    }
  }
  for (const std::string& objection : seen.objections) SendToNode(MessageKind::kObjection, objection.substr(0, 4096));
}

bool HasRunSimulator() { return State().has_run_any; }
bool HasCocotbSeededItself() { return State().has_cocotb_seeded_itself; }

}  // namespace tine::kernel
