#include "toolchain/kernel/files/proc.h"

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/random.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/files/devices.h"
#include "toolchain/kernel/files/paths.h"
#include "toolchain/kernel/process/chance.h"
#include "toolchain/kernel/process/machine.h"
#include "toolchain/kernel/process/stopwatch.h"
#include "toolchain/kernel/sockets/network.h"

namespace tine::kernel {
namespace {

std::string CpuRange() { return launch().cpus == 1 ? "0\n" : Text("0-", launch().cpus - 1, "\n"); }

std::string CpuInfo() {
  std::string text;
  for (std::uint64_t cpu = 0; cpu < launch().cpus; ++cpu) {
    text += Text("processor\t: ", cpu,
                 "\nvendor_id\t: AuthenticAMD\ncpu family\t: 23\nmodel\t\t: 0\nmodel name\t: Tine x86-64-v3\n",
                 "stepping\t: 0\ncpu MHz\t\t: 1000.000\ncache size\t: 512 KB\nphysical id\t: 0\nsiblings\t: ",
                 launch().cpus, "\ncore id\t\t: ", cpu, "\ncpu cores\t: ", launch().cpus,
                 "\nflags\t\t: fpu cx8 cmov clflush mmx fxsr sse sse2 syscall lm pni ssse3 fma cx16 sse4_1 sse4_2 "
                 "movbe popcnt xsave avx "
                 "f16c lahf_lm abm bmi1 avx2 bmi2\n\n");
  }
  return text;
}

std::string MemoryInfo() {
  std::string text;
  for (const char* name : {"MemTotal", "MemFree", "MemAvailable"})
    text += Text(name, ": ", kMachineMemoryBytes / 1024, " kB\n");
  for (const char* name : {"Buffers", "Cached", "Active", "Inactive", "Shmem", "SwapTotal", "SwapFree"})
    text += Text(name, ": 0 kB\n");
  return text;
}

std::string Uptime() {
  NoteReadingOfClock();
  const Nanoseconds time = Now() - test_clock.boot;
  return Text(time / kSecond, ".", InBase(time % kSecond / (kSecond / 100), 10, 2), " 0.00\n");
}

std::string Statistics() {
  std::string text = "cpu  0 0 0 0 0 0 0 0 0 0\n";
  for (std::uint64_t cpu = 0; cpu < launch().cpus; ++cpu) text += Text("cpu", cpu, " 0 0 0 0 0 0 0 0 0 0\n");
  return text + Text("intr 0\nctxt 0\nbtime ", (test_clock.boot + test_clock.steps) / kSecond, "\n");
}

std::string Uuid() {
  NoteChance();
  const std::string digits = Hex(entropy.Next(), 16) + Hex(entropy.Next() >> 2 | std::uint64_t{1} << 63, 16);
  return Text(digits.substr(0, 8), "-", digits.substr(8, 4), "-4", digits.substr(13, 3), "-", digits.substr(16, 4), "-",
              digits.substr(20), "\n");
}

void AddText(Inode& folder, const std::string& name, std::string text) {
  folder.Add(name, MakeTextFile([text = std::move(text)] { return text; }));
}

void AddProc() {
  const auto list = [] {
    std::vector<std::string> names;
    for (const auto& [id, process] : AllProcesses()) names.push_back(Text(id));
    return names;
  };
  const auto find = [](const std::string& name) {
    const int id = ParseDecimal(name).value_or(0);
    const Result<Process*> process = FindProcess(id);
    return id != 0 && process ? MakeProcessFolder((*process)->id, id, true) : nullptr;
  };
  Inode& proc = *AddFolder(*RootFolder(), "proc", {.list = list, .find = find});
  proc.Add("self", Inode::Make(S_IFLNK | 0777, {.text = [] { return Text(ThisProcess().id); }}));
  proc.Add("thread-self",
           Inode::Make(S_IFLNK | 0777, {.text = [] { return Text(ThisProcess().id, "/task/", ThisThread().id); }}));
  proc.Add("cpuinfo", MakeTextFile(CpuInfo));
  proc.Add("meminfo", MakeTextFile(MemoryInfo));
  proc.Add("uptime", MakeTextFile(Uptime));
  proc.Add("stat", MakeTextFile(Statistics));
  AddText(proc, "loadavg", "0.00 0.00 0.00 1/1 100\n");
  AddText(proc, "version", Text("Linux version ", kLinuxRelease, " #1 SMP\n"));
  AddText(proc, "filesystems", "nodev\ttmpfs\nnodev\tproc\nnodev\tdevpts\n");
  AddNetworkFiles(proc);
  AddLink(proc, "mounts", "self/mounts");
  Inode& kernel = *AddFolder(*AddFolder(proc, "sys"), "kernel");
  AddText(kernel, "hostname", Text(kHostName, "\n"));
  AddText(kernel, "osrelease", Text(kLinuxRelease, "\n"));
  AddText(kernel, "pid_max", "4194304\n");
  AddFolder(kernel, "random")->Add("uuid", MakeTextFile(Uuid));
}

void AddUnlessPresent(Inode& folder, const std::string& name, std::string_view text) {
  if (folder.Find(name)) return;
  const InodePointer file = Inode::Make(S_IFREG | 0644);
  std::ignore = file->contents.Write(0, text);
  folder.Add(name, file);
  // Each step makes it afresh, so it is passed on only if the test changes it.
  file->contents.ForgetChanges();
  file->is_new = folder.is_new = false;
}

}  // namespace

InodePointer MakeTextFile(std::function<std::string()> text) {
  return Inode::Make(S_IFREG | 0444, {.text = std::move(text)});
}

void AddMachineFiles() {
  AddProc();
  Inode& cpus = *AddFolder(*AddFolder(*AddFolder(*AddFolder(*RootFolder(), "sys"), "devices"), "system"), "cpu");
  for (const char* name : {"online", "possible", "present"}) AddText(cpus, name, CpuRange());
  for (std::uint64_t cpu = 0; cpu < launch().cpus; ++cpu) AddFolder(cpus, Text("cpu", cpu));
  for (const char* path : {"/tmp", "/var/tmp", "/dev/shm"}) {
    if (const Result<InodePointer> folder = MakeFolders(path)) (*folder)->mode = S_IFDIR | 01777;
  }
  RootFolder()->Find("dev")->is_new = false;
  if (const Result<InodePointer> etc = MakeFolders("/etc")) {
    AddUnlessPresent(**etc, "passwd",
                     Text("root:x:0:0::/root:/bin/sh\ntine:x:", kUserId, ":", kUserId, "::/tmp:/bin/sh\n"));
    AddUnlessPresent(**etc, "group", Text("root:x:0:\ntine:x:", kUserId, ":\n"));
    AddUnlessPresent(**etc, "hosts", Text("127.0.0.1 localhost\n127.0.0.1 ", kHostName, "\n::1 ip6-localhost\n"));
    AddUnlessPresent(**etc, "protocols", "ip 0 IP\nicmp 1 ICMP\ntcp 6 TCP\nudp 17 UDP\nipv6 41 IPv6\n");
  }
}

}  // namespace tine::kernel
