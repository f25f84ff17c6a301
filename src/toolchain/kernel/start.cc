// From the starter's jump to the command's first instruction.

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/cpu/switch.h"
#include "toolchain/kernel/files/devices.h"
#include "toolchain/kernel/files/images.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/files/proc.h"
#include "toolchain/kernel/process/dispatch.h"
#include "toolchain/kernel/process/exec.h"
#include "toolchain/kernel/process/main_loop.h"
#include "toolchain/kernel/process/pauses.h"
#include "toolchain/kernel/process/scheduler.h"
#include "toolchain/kernel/process/start_of_clock.h"

namespace tine::kernel {

extern "C" char kernel_data_begin[], per_process_begin[], per_process_end[];

namespace {

using abi::command::kKernelAddress;

[[gnu::section(".header"), gnu::used]] constexpr abi::command::KernelHeader kHeader;

Inherited FirstInheritance() {
  Inherited first{.folder = RootFolder(), .name = "tine"};
  first.limits.fill({RLIM_INFINITY, RLIM_INFINITY});
  first.limits[RLIMIT_STACK].rlim_cur = 8 * kMiB;
  first.limits[RLIMIT_CORE].rlim_cur = 0;
  first.limits[RLIMIT_NOFILE] = {4096, 1 << 16};
  first.limits[RLIMIT_NICE] = first.limits[RLIMIT_RTPRIO] = {0, 0};
  first.affinity.resize((launch().cpus + 63) / 64 * 8);
  for (std::uint64_t cpu = 0; cpu < launch().cpus; ++cpu) first.affinity[cpu / 8] |= 1 << cpu % 8;
  return first;
}

// The places to try for the command, as execvp has them.
std::vector<std::string> Candidates(const std::string& name, const std::vector<std::string>& environment) {
  if (name.contains('/')) return {name};
  std::string_view folders = "/bin:/usr/bin";
  for (const std::string& entry : environment) {
    if (entry.starts_with("PATH=")) folders = std::string_view(entry).substr(5);
  }
  std::vector<std::string> paths;
  for (std::size_t begin = 0, end = 0; begin <= folders.size(); begin = end + 1) {
    end = std::min(folders.find(':', begin), folders.size());
    paths.push_back(Text(folders.substr(begin, end - begin), end > begin ? "/" : "", name));
  }
  return paths;
}

std::string_view WhyNotStarted(int error, bool exists) {
  if (error == EACCES) return "it is not an executable file";
  if (error == ENOEXEC) return "it is not an x86-64 program, and has no #! line";
  if (error != ENOENT && error != ENOTDIR) return "it cannot be loaded";
  return exists ? "the interpreter that it names is in none of the test's images"
                : "it is in none of the test's images, or not on its PATH";
}

void StartCommand(const std::vector<std::string>& arguments, const std::vector<std::string>& environment) {
  int error = ENOENT;
  bool exists = false;
  for (const std::string& path : Candidates(arguments[0], environment)) {
    const Result<> started = Exec(AT_FDCWD, path, 0, arguments, environment);
    if (started) return;
    if (!exists) error = started.error();
    exists = exists || FindInode(AT_FDCWD, path, 0);
  }
  FailTest(Text("cannot start ", arguments[0], ": ", WhyNotStarted(error, exists)));
}

void Boot() {
  const char* next = reinterpret_cast<const char*>(&launch()) + abi::command::Launch::kStringsOffset;
  const auto take = [&](std::uint64_t count) {
    std::vector<std::string> strings;
    while (strings.size() < count) next += strings.emplace_back(next).size() + 1;
    return strings;
  };
  const std::string folder = take(1)[0];
  const std::vector<std::string> arguments = take(launch().argument_count);
  const std::vector<std::string> environment = take(launch().environment_count);

  FillCallTable();
  StartClock();
  entropy.Seed({launch().seed, launch().options & abi::command::kIsAfterBench, 1});
  SeedScheduler(launch().seed);
  Process& process = AddProcess(FirstInheritance(), Thread());
  this_thread = process.threads[0];
  process.space = std::make_shared<AddressSpace>();
  this_space = process.space.get();
  AddDevices();
  AddMachineFiles();
  const Result<InodePointer> start = MakeFolders(folder);
  if (!start) FailTest(Text("cannot start in ", folder, ": an image has something else there than a folder"));
  process.folder = *start;
  OpenStandardStreams();
  StartCommand(arguments, environment);
}

}  // namespace

extern "C" [[noreturn, gnu::used]] void Start() {
  MapOnHost(reinterpret_cast<Address>(per_process_begin), per_process_end - per_process_begin, PROT_READ | PROT_WRITE,
            false);
  MapOnHost(kKernelHeap, kKernelHeapBytes, PROT_READ | PROT_WRITE, true, abi::command::kSharedFile, kKernelHeapOffset);
  const auto data = reinterpret_cast<Address>(kernel_data_begin);
  HostCall(SYS_mprotect, kKernelAddress, data - kKernelAddress, PROT_READ | PROT_EXEC);
  HostCall(SYS_mprotect, data, abi::command::kStarterAddress - data, PROT_READ | PROT_WRITE);
  PrepareHostProcess();
  RestartStack([] {
    MapImages();
    launch().is_resumed != 0 ? Resume() : Boot();
    RunMainLoop();
  });
}

asm(".text; .globl _start; _start: lea first_stack_top(%rip), %rsp; call Start\n"
    ".bss; .balign 64; .skip 16384; first_stack_top:; .text");

}  // namespace tine::kernel
