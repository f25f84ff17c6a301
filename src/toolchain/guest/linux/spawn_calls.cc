// fork, vfork, posix_spawn and exec, as far as they serve to start a tool.
//
// The child runs first, in the task's own memory, while the node keeps what it overwrites. At its exec it leaves a note
// of what is to be started, and all its writes are undone, this runtime's among them. The fork then returns again.
#include <linux/sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "abi/tools.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/linux/copy_on_write.h"
#include "toolchain/guest/linux/forked_paths.h"
#include "toolchain/guest/linux/identity.h"
#include "toolchain/guest/linux/paths.h"
#include "toolchain/guest/linux/shell_command.h"
#include "toolchain/guest/linux/stored_files.h"
#include "toolchain/guest/linux/system_call.h"
#include "toolchain/guest/linux/timers.h"
#include "toolchain/guest/linux/tools.h"
#include "toolchain/guest/text.h"
#include "toolchain/guest/ticks.h"

namespace tine::guest {
namespace {

constexpr std::string_view kOnlyForTools = "a task can start no process but a tool; use tine::fork";

// What a child may do before its exec. Their effects are undone with its memory, or would outlast a real child too.
constexpr auto kPreparations = std::to_array<long>(
    {SYS_close,  SYS_close_range, SYS_dup,         SYS_dup2,         SYS_dup3,           SYS_fcntl,          SYS_open,
     SYS_openat, SYS_creat,       SYS_newfstatat,  SYS_access,       SYS_chdir,          SYS_fchdir,         SYS_getcwd,
     SYS_umask,  SYS_prlimit64,   SYS_getuid,      SYS_geteuid,      SYS_getgid,         SYS_getegid,        SYS_setuid,
     SYS_setgid, SYS_getpriority, SYS_setpriority, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_set_robust_list});

// From the child to its parent. It lies in kFaultStack, which is spared, above abi::kTimeoutCounter.
struct Note {
  struct StandardFile {
    Moment opened;  // Moment{} if it is closed.
    FileKind kind;
    abi::Range input;
    abi::Stream stream;
    int flags;
    std::array<char, 2 * PATH_MAX> path;
  };
  std::array<StandardFile, 3> files;
  ForkedPaths paths;
  void (*end)();  // If set, nothing is started. See EndInParentProcess.
  bool is_from_shell;
  std::size_t word_bytes;
  std::array<char, abi::kMostToolInputBytes> words;
};
Note& TheNote() { return *reinterpret_cast<Note*>(kFaultStack.begin + abi::kBlockBytes); }

constinit std::array<void*, 5> fork_point{};  // For __builtin_setjmp.
constinit const char* forked_by = nullptr;    // In the child: the call's name.

[[noreturn]] void RefuseCommand(std::string_view command, std::string_view why) {
  FailTask(PrivateString("cannot run `").append(command).append("`, from $system, system or popen: ").append(why) +
           ". Do that before or after the run, and give the bench its files as inputs; folders need not be made");
}

[[noreturn]] void RefuseProgram(std::string_view name, std::string_view call) {
  FailTask(PrivateString("cannot start ").append(name).append(", from ").append(call) +
           ": it is not a listed tool. See `tine cluster tools`, or TINE_TOOLS where there is no cluster");
}

StandardFiles FilesIn(const Note& note) {
  const PrivateMap<Moment, SharedFile> reopened = note.paths.Repeat();
  StandardFiles files;
  for (std::size_t i = 0; i < files.size(); ++i) {
    const auto& [opened, kind, input, stream, flags, path] = note.files[i];
    if (opened == Moment{}) continue;
    const std::size_t first = std::ranges::find(note.files, opened, &Note::StandardFile::opened) - note.files.begin();
    files[i] = first < i ? files[first] : reopened.contains(opened) ? reopened.at(opened) : FileOpenedAt(opened);
    if (files[i] == nullptr) files[i] = Share({{kind, path.data(), input, stream}, flags});
    files[i]->SetFlags((files[i]->flags() & ~O_APPEND) | (flags & O_APPEND));  // As after its fcntl.
  }
  return files;
}

long StartNotedTool(const char* call) {
  const Note& note = TheNote();
  if (note.end != nullptr) note.end();
  const pid_t id = NextToolId();
  PrivateString words(note.words.data(), note.word_bytes);
  if (StartTool(words, FilesIn(note))) return id;
  const PrivateString name = note.words.data();
  if (!note.is_from_shell) RefuseProgram(name, call);
  words.pop_back();
  std::ranges::replace(words, '\0', ' ');
  RefuseCommand(words, "a task has no shell, and " + name + " is not a listed tool");
}

[[gnu::noinline]] long Fork(const char* call) {
  CopyAllOpenForWriting();
  SendText();
  ForgetStoredFiles();
  TheNote().paths.Clear();
  if (__builtin_setjmp(fork_point.data()) != 0) return StartNotedTool(call);
  CallNode(Call::kBeginRollback, kFaultStack);
  forked_by = call;
  CutSlice(WorkLeft());
  ForgetTimers();
  return 0;
}

[[noreturn]] void RollBack() {
  CallNode(Call::kRollBack);
  __builtin_longjmp(fork_point.data(), 1);
}

[[noreturn]] void ReturnToParent(void (*end)()) {
  TheNote().end = end;
  SendText();
  asm volatile("mov %0, %%rsp; call *%1" : : "r"(kFaultStack.end), "r"(RollBack) : "memory");
  __builtin_unreachable();
}

long Clone(const SystemCall& call, std::uint64_t flags, abi::Address stack_top) {
  if ((flags & CLONE_THREAD) != 0) {
    Refuse("clone, from pthread_create, std::thread or std::async,",
           "a task has one thread. Verilate without --threads and --trace-threads, and run tests side by side instead; "
           "or use tine::fork");
  }
  constexpr std::uint64_t kOfFork = CSIGNAL | CLONE_CHILD_SETTID | CLONE_CHILD_CLEARTID;
  if (stack_top == 0 && (flags & ~kOfFork) == 0) return Fork("fork");
  if (stack_top == 0 || (flags & ~(CSIGNAL | CLONE_CLEAR_SIGHAND)) != (CLONE_VM | CLONE_VFORK)) {
    Refuse("clone", kOnlyForTools);
  }
  if (const long id = Fork("posix_spawn"); id != 0) return id;
  // The C library's child goes on from the system call, on that stack, and needs only %rdx and %r8. See entry.S.
  constexpr std::size_t kReturnAddress = sizeof call / sizeof(long) + 1;
  asm volatile("mov %1, %%r8; mov %0, %%rsp; xor %%eax, %%eax; jmp *%%rcx"
               :
               : "S"(stack_top), "D"(call.arguments[4]), "d"(call.arguments[2]),
                 "c"(reinterpret_cast<const long*>(&call)[kReturnAddress])
               : "memory");
  __builtin_unreachable();
}

// Makes its redirections, and returns its words.
PrivateVector<PrivateString> Interpret(std::string_view text) {
  std::optional<SimpleCommand> command = ParseSimpleCommand(text);
  if (!command) RefuseCommand(text, "a task has no shell");
  for (const auto& [descriptor, flags, target] : command->redirections) {
    const long opened = flags == -1 ? syscall(SYS_dup, STDOUT_FILENO) : syscall(SYS_open, target.c_str(), flags, 0666);
    if (opened < 0) RefuseCommand(text, target + " cannot be opened");
    syscall(SYS_dup2, opened, descriptor);
    if (opened != descriptor) syscall(SYS_close, opened);
  }
  return std::move(command->words);
}

std::string_view LastPart(std::string_view path) { return path.substr(path.rfind('/') + 1); }

void NoteFile(const OpenFile* open, Note::StandardFile& noted) {
  noted = {};
  if (open == nullptr) return;
  const File& file = open->file();
  noted = {open->opened(), file.kind, file.input, file.stream, open->flags()};
  file.path.copy(noted.path.data(), noted.path.size() - 1);
}

long Exec(const char* path, const char* const* arguments) {
  if (forked_by == nullptr) {
    Refuse(PrivateString("execve of ") + path + ", or execl, execv, execlp or execvp, in place of the task",
           kOnlyForTools);
  }
  PrivateVector<PrivateString> words = {path};
  for (; arguments != nullptr && arguments[0] != nullptr && arguments[1] != nullptr; ++arguments) {
    words.emplace_back(arguments[1]);
  }
  Note& note = TheNote();
  note.is_from_shell = LastPart(path) == "sh" && words.size() >= 3 && words[1] == "-c";
  if (note.is_from_shell) words = Interpret(words[2] == "--" ? words.back() : words[2]);
  if (words[0].contains('/') && Find(AT_FDCWD, words[0].c_str()).exists()) RefuseProgram(words[0], forked_by);
  words[0] = PrivateString(LastPart(words[0]));
  note.word_bytes = 0;
  for (const PrivateString& word : words) {
    if (word.size() >= note.words.size() - note.word_bytes) return -E2BIG;
    std::memcpy(&note.words[note.word_bytes], word.c_str(), word.size() + 1);
    note.word_bytes += word.size() + 1;
  }
  for (int descriptor = 0; Note::StandardFile & file : note.files) NoteFile(FileOf(descriptor++), file);
  note.paths.RemoveNewFiles();
  ReturnToParent(nullptr);
}

Answer AnswerChild(const SystemCall& call) {
  if (std::ranges::count(kPreparations, call.number) != 0) return TheNote().paths.Note(call);
  if (call.number == SYS_getpid || call.number == SYS_gettid || call.number == SYS_setsid) return NextToolId();
  if (call.number == SYS_getppid) return kProcessId;
  if (call.number == SYS_setpgid || (call.number == SYS_prctl && call.arguments[0] == PR_SET_PDEATHSIG)) return 0;
  const OpenFile* written = call.number == SYS_write ? FileOf(static_cast<int>(call.arguments[0])) : nullptr;
  if (written != nullptr && written->file().kind == FileKind::kText) return std::nullopt;
  Refuse(PrivateString(std::exchange(forked_by, nullptr)) + ", whose child does more than prepare an exec,",
         kOnlyForTools);
}

}  // namespace

void EndInParentProcess(void (*end)()) {
  if (forked_by != nullptr) ReturnToParent(end);
  end();
  __builtin_trap();
}

Answer AnswerSpawnCall(const SystemCall& call) {
  if (call.number == SYS_execve) return call(Exec);
  if (forked_by != nullptr) return AnswerChild(call);
  const auto process = static_cast<pid_t>(call.arguments[0]);
  switch (call.number) {
    case SYS_fork:
      return Fork("fork");
    case SYS_vfork:
      return Fork("vfork");
    case SYS_clone:
      return Clone(call, call.arguments[0], call.arguments[1]);
    case SYS_clone3: {
      const clone_args& given = *SystemCall::As<const clone_args*>(call.arguments[0]);
      return Clone(call, given.flags, given.stack + given.stack_size);
    }
    case SYS_execveat:
      Refuse("execveat or fexecve", "start a tool with execve");
    case SYS_kill:
      return process > kProcessId && FindTool(process) != 0 ? Answer(call(SignalTool)) : std::nullopt;
    default:
      return std::nullopt;
  }
}

}  // namespace tine::guest
