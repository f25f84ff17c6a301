// Makes random calls on a few files and on its streams, and prints what they answer. A plain build prints the same and
// leaves the same files; there, a child is just called.
//
//   random_writes SEED CALLS [ENDING]
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <string>

#ifdef __TINE__
#include <tine/tine.h>
extern char runtimes_begin[] asm("__tine_private_begin");
extern char runtimes_end[] asm("__tine_private_end");
#endif

namespace {

constexpr int kFiles = 4;
constexpr const char* kSharedLog = "shared.log";  // The root makes it, and every task appends to it.

void Say(int descriptor, const std::string& line) {
  if (write(descriptor, (line + "\n").c_str(), line.size() + 1) < 0) std::abort();
}

class Caller {
 public:
  Caller(unsigned long seed, int depth) : random_(seed), prefix_("f" + std::to_string(seed) + "-"), depth_(depth) {
    descriptors_.fill(-1);
  }

  void Run(unsigned long calls) {
    while (calls-- > 0) {
      // Most calls are writes, or nothing would gather between the others.
      const long answer = Below(40) != 0 ? Write() : Below(2) == 0 ? Look() : Change();
      digest_ = digest_ * 1'000'003 + answer;
      if (Below(5) == 0) Say(Below(8) == 0 ? STDERR_FILENO : STDOUT_FILENO, "= " + std::to_string(digest_));
    }
  }

  void CloseAll() {
    for (const int descriptor : descriptors_) close(descriptor);
  }

 private:
  long Below(long end) { return static_cast<long>(random_() % end); }
  int& Descriptor() { return descriptors_.at(Below(std::ssize(descriptors_))); }
  std::string Name() { return prefix_ + std::to_string(Below(kFiles)); }

  std::string Data() {
    std::string data(Below(Below(60) == 0 ? 90'000 : 50), ' ');
    for (std::size_t at = 0; at < data.size(); at += 7) data[at] = static_cast<char>(random_());
    return data;
  }

  long Reopen(const std::string& name, int flags) {
    const std::string data = Data();
    const int file = open(name.c_str(), O_WRONLY | O_CREAT | flags, 0666);
    const long answer = write(file, data.data(), data.size());
    const long end = lseek(file, 0, SEEK_END);
    close(file);
    return answer + end;
  }

  long Write() {
    const int file = Descriptor();
    std::string data = Data();
    const std::array<iovec, 2> pieces = {{{data.data(), data.size() / 2}, {data.data(), data.size()}}};
    struct stat status = {};
    switch (Below(12)) {
      case 0:
        return pwrite(file, data.data(), data.size(), Below(200'000));
      case 1:
        return writev(file, pieces.data(), pieces.size());
      case 2:
        return Reopen(kSharedLog, O_APPEND);
      case 3: {
        const int flags = Below(20) == 0 ? O_TRUNC : O_APPEND;
        return Reopen(Name(), flags);
      }
      case 4: {
        const int whence = static_cast<int>(Below(3));
        return lseek(file, Below(100) - 30, whence);
      }
      case 5:
        return fstat(file, &status) == 0 ? status.st_size : -1;
      default:
        return write(file, data.data(), data.size());
    }
  }

  long Look() {
    const std::string name = Below(4) == 0 ? kSharedLog : Name();
    struct stat status = {};
    if (stat(name.c_str(), &status) != 0 || status.st_size == 0) return -1;
    std::string data(status.st_size, '\0');
    const int file = open(name.c_str(), O_RDONLY);
    if (const long way = Below(3); way == 0) {
      void* mapped = mmap(nullptr, data.size(), PROT_READ, MAP_PRIVATE, file, 0);
      std::memcpy(data.data(), mapped, data.size());
      munmap(mapped, data.size());
    } else if (read(way == 1 ? file : Descriptor(), data.data(), data.size()) < 0) {
      data.clear();
    }
    close(file);
    return static_cast<long>(std::hash<std::string>()(data));
  }

  long Change() {
    int& file = Descriptor();
    const std::string name = Name();
    switch (Below(10)) {
      case 0:
        return unlink(name.c_str());
      case 1:
        return rename(name.c_str(), Name().c_str());
      case 2:
        return ftruncate(file, Below(150'000));
      case 3:
        return depth_ < 2 ? Fork() : 0;
      default:
        close(file);
        file = open(name.c_str(), O_RDWR | O_CREAT | (Below(3) == 0 ? O_APPEND : 0), 0666);
        return 0;
    }
  }

  long Fork() {
    const auto child = [seed = random_(), calls = Below(200), depth = depth_ + 1] {
      Caller caller(seed, depth);
      caller.Run(calls);
      caller.CloseAll();
    };
#ifdef __TINE__
    tine::fork(child, {.keep = tine::only()}).join();
#else
    child();
#endif
    return 0;
  }

  std::mt19937_64 random_;
  std::string prefix_;
  int depth_;
  std::array<int, kFiles> descriptors_{};
  unsigned long digest_ = 0;
};

volatile bool goes_on = true;

int Recurse() {
  const volatile int frame = 1;
  return goes_on ? Recurse() + frame : 0;
}

void End(const std::string& ending) {
  if (ending == "abort") std::abort();
  if (ending == "trap") __builtin_trap();
  if (ending == "overflow") Recurse();
  if (ending == "_exit") _exit(3);
  while (ending == "hang" && goes_on) {
  }
#ifdef __TINE__
  // Then nothing of the runtime or the libraries can run.
  for (volatile char* byte = runtimes_begin; ending == "wreck" && byte != runtimes_end; ++byte) *byte = 0x55;
#endif
  if (ending == "wreck") __builtin_trap();
}

}  // namespace

int main(int argc, char** argv) {
  close(open(kSharedLog, O_WRONLY | O_CREAT, 0666));
  Caller(std::stoul(argv[1]), 0).Run(std::stoul(argv[2]));
  if (argc > 3) End(argv[3]);
}
