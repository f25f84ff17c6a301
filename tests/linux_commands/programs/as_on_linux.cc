// as_on_linux CASE: prints what some calls do. Nothing depends on timing or on the host, so Linux and Tine's kernel
// must agree. The cases "splices" and "mappings" are seeded sequences.

#include <asm/termbits.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/openat2.h>
#include <net/if.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csetjmp>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <iterator>
#include <map>
#include <random>
#include <set>
#include <string>
#include <thread>

namespace {

constexpr long kPage = 4096;

#define SHOW(call) Show(#call, call)
long Show(const char* call, long result) {
  std::printf("%s: %ld %s\n", call, result, result < 0 ? strerrorname_np(errno) : "");
  return result;
}

std::mt19937 draws;  // NOLINT(cert-msc32-c,cert-msc51-cpp): each sequence seeds it.
long Below(long bound) { return static_cast<long>(draws() % bound); }

int NewFile(const char* name, long size) {
  const int file = open(name, O_RDWR | O_CREAT | O_TRUNC, 0644);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(draws());
  SHOW(pwrite(file, bytes.data(), bytes.size(), 0));
  return file;
}

void ShowRest(int file) {
  std::string bytes(4 << 20, '\0');
  bytes.resize(std::max(read(file, bytes.data(), bytes.size()), 0L));
  std::printf("%zu bytes, %zx\n", bytes.size(), std::hash<std::string>()(bytes));
}

void InChild(const auto& work) {
  if (fork() == 0) {
    work();
    _exit(0);
  }
  int status = 0;
  wait(&status);
  SHOW(status);
}

// Linux lends a pipe the file's own pages. So the pipes never fill, and the file that is read is never written.
void Splices() {
  for (unsigned seed = 0; seed < 100; ++seed) {
    draws.seed(seed);
    int first[2], second[2];
    SHOW(pipe2(first, O_NONBLOCK) | pipe2(second, O_NONBLOCK));
    const int one = NewFile("one", 9000), other = NewFile("other", 100), null = open("/dev/null", O_WRONLY);
    for (int step = 0; step < 7; ++step) {
      const int from = std::array{one, one, first[0], second[0]}[Below(4)];
      const int to = std::array{other, null, first[1], second[1]}[Below(4)];
      long from_at = Below(10'000), to_at = Below(10'000);
      long* const source = Below(4) == 0 ? &from_at : nullptr;
      long* const target = Below(4) == 0 && to != null ? &to_at : nullptr;
      const long most = 1 + Below(3000), call = Below(5);
      std::printf("seed %u, from %d to %d, ", seed, from - first[0], to - first[0]);
      if (call <= 1) SHOW(splice(from, source, to, target, most, 0));
      if (call == 2) SHOW(copy_file_range(from, source, to, target, most, 0));
      if (call == 3) SHOW(sendfile(to, one, source, most));
      if (call == 4) SHOW(tee(from, to, most, 0));
      std::printf("%ld %ld %ld %ld\n", from_at, to_at, lseek(one, 0, SEEK_CUR), lseek(other, 0, SEEK_CUR));
    }
    for (const int file : {one, other, first[0], second[0]}) lseek(file, 0, SEEK_SET), ShowRest(file);
    close_range(first[0], ~0U, 0);
  }
}

void LongCopies() {
  const int from = NewFile("from", 3'000'000), to = NewFile("to", 0);
  long at = 0;
  SHOW(sendfile(to, from, &at, 1 << 30));
  at = 7;
  SHOW(copy_file_range(from, &at, NewFile("copy", 0), nullptr, 1 << 30, 0));
  ShowRest(open("to", O_RDONLY)), ShowRest(open("copy", O_RDONLY));
  int ends[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  std::thread reader([&] { recv(ends[1], std::string(3'000'000, '\0').data(), 3'000'000, MSG_WAITALL); });
  SHOW(sendfile(ends[0], from, nullptr, 1 << 30));
  reader.join();
  SHOW(ioctl(to, FICLONE, from) == 0 || errno == EOPNOTSUPP || errno == EXDEV);
}

sigjmp_buf after_fault;
void CatchFaults() {
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO;
  action.sa_sigaction = [](int signal, siginfo_t* /*info*/, void* context) {
    std::printf("signal %d, code %llx\n", signal, static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_ERR] & ~1);
    siglongjmp(after_fault, 1);
  };
  for (const int signal : {SIGBUS, SIGSEGV}) sigaction(signal, &action, nullptr);
}

void Touch(volatile char* byte, bool writes) {
  if (sigsetjmp(after_fault, 1) != 0) return;
  if (writes) *byte = static_cast<char>(draws());
  SHOW(*byte & 255);
}

void Mappings() {
  CatchFaults();
  for (unsigned seed = 0; seed < 100; ++seed) {
    draws.seed(seed);
    const int file = NewFile("mapped", Below(4) * kPage);
    long size = (1 + Below(6)) * kPage;
    const int kind = Below(2) == 0 ? MAP_SHARED : MAP_PRIVATE;
    auto* memory = static_cast<char*>(mmap(nullptr, size, PROT_READ | PROT_WRITE, kind, file, Below(2) * kPage));
    for (int step = 0; step < 30; ++step) {
      const long choice = Below(9), place = Below(6) * kPage;
      std::printf("seed %u, ", seed);
      if (choice < 4) Touch(memory + Below(size / kPage) * kPage, choice == 0);
      if (choice == 4) SHOW(ftruncate(file, place));
      if (choice == 5) SHOW(pwrite(file, "x", 1, place));
      if (choice == 6) InChild([&] { SHOW(ftruncate(file, place) | ftruncate(file, 3 * kPage)); });
      if (choice == 7) SHOW(pwrite(memfd_create("sink", 0), memory + place % size, 1, 0));
      if (choice == 8) memory = static_cast<char*>(mremap(memory, size, place + kPage, MREMAP_MAYMOVE));
      if (choice == 8) size = place + kPage;
    }
    munmap(memory, size);
    close_range(file, ~0U, 0);
  }
}

// "given" is a file of two pages that the test starts with.
void GivenFile() {
  CatchFaults();
  const int file = open("given", O_RDWR);
  auto* const memory = static_cast<char*>(mmap(nullptr, 3 * kPage, PROT_READ, MAP_PRIVATE, file, 0));
  for (const long at : {0L, 2 * kPage})
    Touch(memory + at, false), SHOW(pwrite(file, "x", 1, at)), Touch(memory + at, false);
  SHOW(ftruncate(file, kPage));
  Touch(memory + kPage, false);
}

void Faults() {
  CatchFaults();
  auto* const page = static_cast<char*>(mmap(nullptr, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Touch(page, true);
  if (sigsetjmp(after_fault, 1) == 0) reinterpret_cast<void (*)()>(page)();
  mprotect(page, kPage, PROT_NONE);
  Touch(page, false);
}

sigset_t Block(int signal) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, signal);
  pthread_sigmask(SIG_BLOCK, &set, nullptr);
  return set;
}

void Signals() {
  const sigset_t stop = Block(SIGTERM);
  pollfd wanted = {signalfd(-1, &stop, 0), POLLIN, 0};
  const int child = fork();
  if (child == 0) _exit(poll(&wanted, 1, 60'000));
  usleep(1000);
  kill(child, SIGTERM);
  int status = 0;
  wait(&status);
  SHOW(status);
  std::thread([] {
    const sigset_t ended = Block(SIGCHLD);
    if (fork() == 0) _exit(usleep(1000));
    const timespec limit = {60, 0};
    SHOW(sigtimedwait(&ended, nullptr, &limit));
  }).join();
}

void Limits() {
  const auto maps = [](long size, int protection) {
    return mmap(nullptr, size, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
  };
  const auto limit = [](int resource, rlim_t most) {
    const rlimit wanted = {most, most};
    setrlimit(resource, &wanted);
  };
  InChild([&] {
    limit(RLIMIT_DATA, 64 << 20);
    SHOW(maps(32 << 20, PROT_WRITE)), SHOW(maps(48 << 20, PROT_WRITE)), SHOW(maps(1 << 30, PROT_READ));
    SHOW(mprotect(mmap(nullptr, 1 << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1 << 30, PROT_WRITE));
  });
  InChild([&] {
    limit(RLIMIT_STACK, 1L << 33), limit(RLIMIT_AS, 1 << 30);
    SHOW(maps(1 << 29, PROT_READ)), SHOW(maps(1 << 29, PROT_READ));
  });
  InChild([&] {
    limit(RLIMIT_DATA, RLIM_INFINITY - 1), limit(RLIMIT_AS, RLIM_INFINITY - 1);
    SHOW(maps(1 << 20, PROT_WRITE));
  });
  InChild([&] {
    if (getuid() == 0 && setuid(65534) != 0) return;  // Root has no such limit.
    limit(RLIMIT_NPROC, 1);
    SHOW(fork());
  });
}

void ProcessDescriptors() {
  SHOW(syscall(SYS_pidfd_send_signal, open("/proc/self", O_RDONLY), 0, nullptr, 0));
  const int child = fork();
  if (child == 0) _exit(pause());
  pollfd ended = {static_cast<int>(syscall(SYS_pidfd_open, child, O_NONBLOCK)), POLLIN, 0};
  siginfo_t info{};
  SHOW(poll(&ended, 1, 0)), SHOW(waitid(P_PIDFD, ended.fd, &info, WEXITED));
  SHOW(syscall(SYS_pidfd_send_signal, ended.fd, SIGTERM, nullptr, 0));
  const int epoll = epoll_create1(0);
  epoll_event event = {EPOLLRDNORM, {}};
  SHOW(epoll_ctl(epoll, EPOLL_CTL_ADD, ended.fd, &event)), SHOW(epoll_pwait2(epoll, &event, 1, nullptr, nullptr));
  SHOW(waitid(P_PIDFD, ended.fd, &info, WEXITED)), SHOW(info.si_status);
  SHOW(syscall(SYS_pidfd_send_signal, ended.fd, SIGTERM, nullptr, 0));
}

void Names() {
  SHOW(mkdir("top", 0755) | mkdir("top/in", 0755) | symlink("../given", "top/out") | symlink("in", "top/near"));
  const int top = open("top", O_RDONLY);
  for (const char* path : {"in", "in/..", "..", "out", "near", "/", "absent"}) {
    for (const unsigned bounds : {0, RESOLVE_BENEATH, RESOLVE_NO_SYMLINKS}) {
      const open_how how = {O_RDONLY, 0, bounds};
      Show(path, std::min(syscall(SYS_openat2, top, path, &how, sizeof how), 0L));
    }
  }
  alignas(8) char records[kPage];
  std::set<std::pair<std::string, int>> found;
  for (long at = 0, size = syscall(SYS_getdents, top, records, sizeof records); at < size;) {
    const char* const name = records + at + 18;
    at += *reinterpret_cast<const unsigned short*>(records + at + 16);
    found.emplace(name, records[at - 1]);
  }
  for (const auto& [name, type] : found) Show(name.c_str(), type);
}

// As glibc 2.17 reads the clock, and as 2.42 sets a terminal.
void OtherLibraries() {
  const auto read_clock =
      getauxval(AT_SYSINFO_EHDR) != 0 ? time : reinterpret_cast<decltype(&time)>(0xffffffffff600400);
  const time_t before = time(nullptr), stamp = read_clock(nullptr);
  SHOW(before <= stamp && stamp <= time(nullptr));
  const int master = posix_openpt(O_RDWR | O_NOCTTY);
  termios2 modes{};
  SHOW(ioctl(master, TCGETS2, &modes)), SHOW(modes.c_ospeed), SHOW(modes.c_lflag & ECHO);
  modes.c_lflag = 0;
  SHOW(ioctl(master, TCSETS2, &modes)), SHOW(ioctl(master, TCGETS, &modes)), SHOW(modes.c_lflag);
}

void Network() {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t size = sizeof address;
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  SHOW(bind(listener, name, size) | listen(listener, 1) | getsockname(listener, name, &size));
  char row[64];
  std::snprintf(row, sizeof row, "0100007F:%04X 00000000:0000 0A", ntohs(address.sin_port));
  std::ifstream table("/proc/net/tcp");
  SHOW(std::string(std::istreambuf_iterator<char>(table), {}).find(row) != std::string::npos);
  ifreq first{};
  ifconf list = {sizeof first, {reinterpret_cast<char*>(&first)}};
  SHOW(ioctl(listener, SIOCGIFCONF, &list)), Show(first.ifr_name, first.ifr_addr.sa_data[2]);
  SHOW(ioctl(listener, SIOCGIFFLAGS, &first)), SHOW(first.ifr_flags), SHOW(if_nametoindex("lo"));
}

void PrivateMappingOfGivenFile() {
  const int file = open("given", O_RDWR);
  auto* const memory = static_cast<char*>(mmap(nullptr, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0));
  memory[kPage + 1] = 'y';
  SHOW(pwrite(file, "x", 1, 0) + pwrite(file, "x", 1, kPage));
  SHOW(memory[0]), SHOW(memory[kPage]), SHOW(memory[kPage + 1]);
}

// No new mapping overlaps an old one, and gaps are used again.
void Gaps() {
  std::map<char*, long> held;
  for (int step = 0; step < 20'000; ++step) {
    const long size = (1 + Below(8)) * kPage;
    auto* const start =
        static_cast<char*>(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    const auto above = held.lower_bound(start);
    const bool is_under = above != held.end() && above->first < start + size;
    if (is_under || (above != held.begin() && std::prev(above)->first + std::prev(above)->second > start)) SHOW(step);
    mprotect(start, kPage, PROT_NONE);
    held[start] = size;
    const auto old = held.lower_bound(start + Below(200) * kPage);
    if (Below(3) != 0 && old != held.end()) munmap(old->first, old->second), held.erase(old);
  }
  SHOW(held.rbegin()->first - held.begin()->first < 20'000 * 3 * kPage);
}

void Settings() {
  CatchFaults();
  auto* const page = static_cast<char*>(mmap(nullptr, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  for (const int advice : {MADV_DONTFORK, MADV_DOFORK})
    SHOW(madvise(page, kPage, advice)), InChild([&] { Touch(page, false); });
  SHOW(syscall(SYS_ioprio_set, 1, 0, 3 << 13)), SHOW(syscall(SYS_ioprio_get, 1, 0)),
      SHOW(syscall(SYS_ioprio_set, 9, 0, 0));
  int ends[2], value = 10'000;
  socklen_t size = sizeof value;
  socketpair(AF_UNIX, SOCK_DGRAM, 0, ends);
  SHOW(setsockopt(ends[0], SOL_SOCKET, SO_RCVBUF, &value, size) |
       getsockopt(ends[0], SOL_SOCKET, SO_RCVBUF, &value, &size));
  SHOW(value);
  iovec bytes = {&value, size};
  const mmsghdr message = {{nullptr, 0, &bytes, 1, nullptr, 0, 0}, 0};
  SHOW(sendmmsg(ends[0], std::array{message, message, message}.data(), 3, 0));
  const rlimit stack = {1 << 20, 1 << 20};
  SHOW(setrlimit(RLIMIT_STACK, &stack));
  Touch(static_cast<char*>(__builtin_frame_address(0)) - (2 << 20), true);
}

void SmallBuffer() {
  int ends[2];
  const int least = 1;
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
  SHOW(setsockopt(ends[0], SOL_SOCKET, SO_SNDBUF, &least, sizeof least));
  SHOW(write(ends[0], std::string(50'000, 'x').data(), 50'000) < 50'000);
}

// These are still unlike Linux.
void ResidentPages() {
  unsigned char is_resident = 0;
  SHOW(mincore(mmap(nullptr, kPage, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), kPage, &is_resident));
  SHOW(is_resident);
}

void Netlink() { SHOW(if_nameindex() != nullptr); }

void OwnCode() {
  const unsigned char* code = nullptr;
  asm volatile("call Asker; mov Asker@GOTPCREL(%%rip), %0" : "=r"(code) : : "rax", "rbx", "rcx", "rdx", "memory");
  SHOW(code[2]);
}
asm(".text; Asker: .cfi_startproc; xor %eax, %eax; cpuid; ret; .cfi_endproc");

}  // namespace

int main(int /*count*/, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::map<std::string, void (*)()> cases = {{"splices", Splices},
                                                   {"long_copies", LongCopies},
                                                   {"mappings", Mappings},
                                                   {"given_file", GivenFile},
                                                   {"faults", Faults},
                                                   {"signals", Signals},
                                                   {"limits", Limits},
                                                   {"process_descriptors", ProcessDescriptors},
                                                   {"names", Names},
                                                   {"other_libraries", OtherLibraries},
                                                   {"network", Network},
                                                   {"private_mapping", PrivateMappingOfGivenFile},
                                                   {"gaps", Gaps},
                                                   {"settings", Settings},
                                                   {"small_buffer", SmallBuffer},
                                                   {"resident_pages", ResidentPages},
                                                   {"netlink", Netlink},
                                                   {"own_code", OwnCode}};
  cases.at(arguments[1])();
}
