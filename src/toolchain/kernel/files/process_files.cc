// What /proc shows of each process.

#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/file.h"
#include "toolchain/kernel/files/proc.h"

namespace tine::kernel {
namespace {

constexpr Nanoseconds kTimePerClockTick = kSecond / 100;

std::string_view StateOf(const Process& process) {
  if (process.has_ended()) return "Z (zombie)";
  if (process.is_stopped) return "T (stopped)";
  return std::ranges::all_of(process.threads, [](const Thread* thread) { return thread->call.is_repeated; })
             ? "S (sleeping)"
             : "R (running)";
}

int ParentOf(const Process& process) { return process.parent != nullptr ? process.parent->id : kInitId; }

// How much of it is resident depends on the host, so these count what it has mapped, and what of that it may write.
std::uint64_t PagesOf(const Process& process, int access = PROT_NONE) {
  std::uint64_t bytes = 0;
  if (!process.space) return 0;
  for (const auto& [begin, region] : process.space->regions())
    bytes += (region.protection & access) == access ? region.end - begin : 0;
  return bytes / kPageBytes;
}

std::string Stat(const Process& process, int id) {
  std::string text = Text(id, " (", process.name, ") ", StateOf(process).substr(0, 1), " ", ParentOf(process), " ",
                          process.group, " ", process.session, " 0 -1 0 0 0 0 0 ", process.run_time / kTimePerClockTick,
                          " 0 ", process.childrens_run_time / kTimePerClockTick, " 0 20 ", process.niceness, " ",
                          process.threads.size(), " 0 ", (process.start_time - test_clock.boot) / kTimePerClockTick,
                          " ", PagesOf(process) * kPageBytes, " ", PagesOf(process, PROT_WRITE));
  for (int field = 25; field <= 52; ++field) text += " 0";
  return text + "\n";
}

std::string Status(const Process& process, int id) {
  const std::string ids = Text("\t", kUserId, "\t", kUserId, "\t", kUserId, "\t", kUserId, "\n");
  const std::string mapped = Text(":\t", PagesOf(process) * 4, " kB\n"),
                    own = Text(":\t", PagesOf(process, PROT_WRITE) * 4, " kB\n");
  return Text("Name:\t", process.name, "\nUmask:\t", InBase(process.umask, 8, 4), "\nState:\t", StateOf(process),
              "\nTgid:\t", process.id, "\nPid:\t", id, "\nPPid:\t", ParentOf(process), "\nTracerPid:\t0\nUid:", ids,
              "Gid:", ids, "VmPeak", mapped, "VmSize", mapped, "VmHWM", own, "VmRSS", own, "Threads:\t",
              process.threads.size(), "\nvoluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n");
}

std::string ShownPath(const Inode& inode) {
  return inode.Path() + (inode.links == 0 && (inode.parent || S_ISREG(inode.mode)) ? " (deleted)" : "");
}

std::string Maps(const Process& process, int /*id*/) {
  std::string text;
  if (!process.space) return text;
  for (const auto& [begin, region] : process.space->regions()) {
    const auto letter = [&](int access, const char* name) { return (region.protection & access) != 0 ? name : "-"; };
    std::string line =
        Text(Hex(begin, 8), "-", Hex(region.end, 8), " ", letter(PROT_READ, "r"), letter(PROT_WRITE, "w"),
             letter(PROT_EXEC, "x"), region.is_shared ? "s " : "p ", Hex(region.offset, 8),
             region.file ? Text(" 00:01 ", region.file->number) : " 00:00 0", " ");
    const bool is_heap = begin < process.space->break_end && region.end > process.space->break_begin;
    const std::string name = region.file               ? ShownPath(*region.file)
                             : region.end == kStackTop ? "[stack]"
                             : is_heap                 ? "[heap]"
                                                       : "";
    if (!name.empty()) line.resize(std::max<std::size_t>(line.size(), 73), ' ');
    text += Text(line, name, "\n");
  }
  return text;
}

std::string Children(const Process& process, int id) {
  std::string text;
  for (const auto& [child_id, child] : AllProcesses())
    text += child->parent == &process && id == process.id ? Text(child_id, " ") : "";
  return text;
}

std::string UnlessEnded(const Process& process, const std::shared_ptr<const std::string>& text) {
  return text && !process.has_ended() ? *text : "";
}

struct TextOfProcess {
  std::string_view name;
  std::string (*text)(const Process& process, int id);
};
constexpr TextOfProcess kTexts[] = {
    {"auxv", [](const Process& process, int) { return UnlessEnded(process, process.auxiliary_vector); }},
    {"children", Children},
    {"cmdline", [](const Process& process, int) { return UnlessEnded(process, process.arguments); }},
    {"comm",
     [](const Process& process, int id) { return (FindThread(id) ? (*FindThread(id))->name : process.name) + "\n"; }},
    {"environ", [](const Process& process, int) { return UnlessEnded(process, process.environment); }},
    {"maps", Maps},
    {"mountinfo", [](const Process&, int) { return Text("1 1 0:1 / / rw,noatime - tmpfs tine rw\n"); }},
    {"mounts", [](const Process&, int) { return Text("tine / tmpfs rw,noatime 0 0\n"); }},
    {"stat", Stat},
    {"statm",
     [](const Process& process, int) {
       return Text(PagesOf(process), " ", PagesOf(process, PROT_WRITE), " 0 0 0 ", PagesOf(process, PROT_WRITE),
                   " 0\n");
     }},
    {"status", Status}};

InodePointer LinkTo(const InodePointer& inode, const std::string& path = "") {
  if (!inode) return nullptr;
  return Inode::Make(S_IFLNK | 0777, {.text = [inode, path] { return path.empty() ? ShownPath(*inode) : path; },
                                      .destination = [inode] { return inode; }});
}

// A folder whose entries are numbers.
InodePointer MakeNumbered(std::function<std::vector<int>()> numbers, std::function<InodePointer(int)> make) {
  const auto list = [numbers] {
    std::vector<std::string> names;
    for (const int number : numbers()) names.push_back(Text(number));
    return names;
  };
  const auto find = [numbers, make](const std::string& name) {
    const int number = ParseDecimal(name).value_or(-1);
    return std::ranges::count(numbers(), number) > 0 ? make(number) : nullptr;
  };
  return Inode::Make(S_IFDIR | 0555, {.list = list, .find = find});
}

InodePointer MakeEntry(const std::shared_ptr<Process>& process, int id, const std::string& name) {
  if (name == "exe") return LinkTo(process->program, process->program_path);
  if (name == "cwd") return LinkTo(process->folder);
  if (name == "root") return LinkTo(RootFolder());
  if (name == "fd") {
    const auto open = [process] {
      std::vector<int> numbers;
      for (int number = 0; number < process->descriptors.end(); ++number) {
        if (process->descriptors.Find(number)) numbers.push_back(number);
      }
      return numbers;
    };
    return MakeNumbered(open,
                        [process](int number) { return LinkTo((*process->descriptors.Find(number))->file->inode()); });
  }
  if (name == "task") {
    const auto threads = [process] {
      std::vector<int> ids;
      for (const Thread* thread : process->threads) ids.push_back(thread->id);
      return ids;
    };
    return MakeNumbered(threads, [process](int thread) { return MakeProcessFolder(process->id, thread, false); });
  }
  const auto* const found = std::ranges::find(kTexts, name, &TextOfProcess::name);
  return found == std::end(kTexts) ? nullptr : MakeTextFile([process, id, found] { return found->text(*process, id); });
}

}  // namespace

InodePointer MakeProcessFolder(int process_id, int thread, bool lists_threads) {
  const auto list = [lists_threads] {
    std::vector<std::string> names = {"cwd", "exe", "fd", "root"};
    if (lists_threads) names.emplace_back("task");
    for (const TextOfProcess& text : kTexts) names.emplace_back(text.name);
    return names;
  };
  const auto find = [process = AllProcesses()[process_id], thread](const std::string& name) {
    return MakeEntry(process, thread, name);
  };
  return Inode::Make(S_IFDIR | 0555, {.list = list, .find = find});
}

}  // namespace tine::kernel
