#include "toolchain/kernel/process/exec.h"

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/calls.h"
#include "toolchain/kernel/process/chance.h"
#include "toolchain/kernel/process/futex.h"
#include "toolchain/kernel/process/loader.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/seeded_words.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/simulators.h"
#include "toolchain/kernel/process/turns.h"

namespace tine::kernel {
namespace {

constexpr int kMostInterpreters = 5;
constexpr std::size_t kFirstLineBytes = 256;
constexpr std::size_t kMostStringBytes = 128 << 10;
constexpr std::size_t kNameBytes = 15;

Result<InodePointer> FindProgram(int folder, const std::string& path, int flags = 0) {
  InodePointer file = TRY(FindInode(folder, path, flags));
  if (S_ISLNK(file->mode)) return Error(ELOOP);
  FailIfWithheld(*file);
  if (!S_ISREG(file->mode) || !file->Allows(X_OK)) return Error(EACCES);
  return file;
}

// The interpreter that a "#!" line names, and its argument if it has one.
Result<std::vector<std::string>> ParseFirstLine(std::string_view start) {
  constexpr std::string_view kBlanks = " \t";
  std::string_view line =
      start.substr(2, std::min(start.find_first_of(std::string_view("\n\0", 2)), kFirstLineBytes - 1) - 2);
  line = line.substr(0, line.find_last_not_of(kBlanks) + 1);
  if (line.empty()) return Error(ENOEXEC);
  line.remove_prefix(line.find_first_not_of(kBlanks));
  const std::size_t gap = line.find_first_of(kBlanks);
  std::vector<std::string> words = {std::string(line.substr(0, gap))};
  if (gap != line.npos) words.emplace_back(line.substr(line.find_first_not_of(kBlanks, gap)));
  return words;
}

// An inode knows only one of its names. Empty if `path` leads to that.
std::string OtherNameOf(const InodePointer& file, const std::string& path) {
  const Result<Entry> entry = Resolve(AT_FDCWD, path, LastLink::kFollowed);
  if (!entry || entry->folder->Find(entry->name) != file) return "";
  if (entry->folder == file->parent && entry->name == file->name) return "";
  return Text(entry->folder->parent ? entry->folder->Path() : "", "/", entry->name);
}

// It returns the path of the program, which for a script is its interpreter's.
Result<std::string> FindWhatToLoad(InodePointer file, ProgramToLoad& next) {
  std::string path = next.path;
  for (int depth = 0;; ++depth) {
    TraceOpen(*file);
    const std::string start = file->contents.Read(0, kFirstLineBytes);
    if (!start.starts_with("#!")) break;
    if (depth == kMostInterpreters) return Error(ELOOP);
    const std::vector<std::string> words = TRY(ParseFirstLine(start));
    next.arguments[0] = std::exchange(path, words[0]);
    next.arguments.insert(next.arguments.begin(), words.begin(), words.end());
    file = TRY(FindProgram(AT_FDCWD, path));
  }
  next.program = TRY(ElfProgram::Read(file));
  if (next.program.interpreter.empty()) return path;
  next.interpreter =
      TRY(Renaming(ENOEXEC, ELIBBAD, ElfProgram::Read(TRY(FindProgram(AT_FDCWD, next.program.interpreter)))));
  return path;
}

void LeaveOldProgram(Process& process, Thread& thread) {
  EndOtherThreads();
  ReleaseFutexes(thread);
  thread.id = process.id;
  thread.signal_stack = Thread().signal_stack;
  process.descriptors.CloseOnExec(process.id);
  for (SignalAction& action : process.actions) action = {.handler = action.handler == kIgnore ? kIgnore : kDefault};
  process.posix_timers.clear();
  process.exit_signal = SIGCHLD;
  process.has_run_program = true;
  process.has_asked_time_of_file = false;
  process.holds_parent = false;
  // Within the call, since a timeout is replayed by its count of calls, and a mapping decides whether a file is
  // delivered.
  if (process.space.use_count() == 1) return process.space->DropWriters();
  process.space = std::make_shared<AddressSpace>();
  ForkHostProcess(*process.space);
}

// It takes what they need of the stack from `room`.
Result<std::vector<std::string>> ReadStrings(User<Address> list, std::uint64_t& room) {
  std::vector<std::string> strings;
  for (; list; list = list + 1) {
    const Address address = TRY(list.Load());
    if (address == 0) break;
    strings.push_back(TRY(Renaming(ENAMETOOLONG, E2BIG, ReadString(address, kMostStringBytes))));
    const std::uint64_t size = strings.back().size() + 1 + sizeof(Address);
    if (size > room) return Error(E2BIG);
    room -= size;
  }
  return strings;
}

CallResult Execveat(int folder, Address path, User<Address> arguments, User<Address> environment, int flags) {
  if ((flags & ~(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)) != 0) return Error(EINVAL);
  std::uint64_t room =
      std::clamp<std::uint64_t>(ThisProcess().limits[RLIMIT_STACK].rlim_cur / 4, kMostStringBytes, 6 * kMiB);
  TRY(Exec(folder, TRY(ReadString(path)), flags, TRY(ReadStrings(arguments, room)),
           TRY(ReadStrings(environment, room))));
  return Error(kNoResult);
}

}  // namespace

Result<> Exec(int folder, const std::string& path, int flags, std::vector<std::string> arguments,
              std::vector<std::string> environment) {
  const InodePointer file = TRY(FindProgram(folder, path, flags));
  auto next = std::make_shared<ProgramToLoad>();
  next->path =
      folder == AT_FDCWD || path.starts_with('/') ? path : Text("/dev/fd/", folder, path.empty() ? "" : "/", path);
  next->arguments = std::move(arguments);
  if (next->arguments.empty()) next->arguments.emplace_back();
  next->environment = std::move(environment);
  const std::string loaded = TRY(FindWhatToLoad(file, *next));
  std::string other_name = OtherNameOf(next->program.file, loaded);

  Process& process = ThisProcess();
  LeaveOldProgram(process, ThisThread());
  process.program = next->program.file;
  process.program_path = std::move(other_name);
  NoteDriver();
  NoteSeededWords(next->arguments);
  NoteSeededWords(next->environment);
  NoteProgram(*process.program, next->arguments);
  process.interpreter = next->interpreter ? next->interpreter->file : nullptr;
  process.name = ThisThread().name = BaseName(next->path).substr(0, kNameBytes);
  process.next_program = std::move(next);
  SpendOnProgram();
  return {};
}

void AddExecCalls(CallTable& table) {
  table.Add<Execveat>(SYS_execveat);
  table.AddInWorkingFolder<Execveat, 3>(SYS_execve);
}

}  // namespace tine::kernel
