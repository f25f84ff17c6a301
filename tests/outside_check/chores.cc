// A Linux program for tests that are commands. Each way keeps its state in another part of the kernel, which a
// checkpoint must bring back. Usage: chores WAY KEY BLOCKS ENDING [TWIST]. It has a flaw if the file `flaw` says 1.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <barrier>
#include <chrono>
#include <csignal>
#include <fstream>
#include <thread>

#include "chain.h"

namespace {

void Must(bool is_so) {
  if (!is_so) std::perror("chores"), std::exit(9);
}

// The file `race` has what only Tine makes repeatable: the order of the threads, the clock, and entropy.
void Threads(Chain& chain) {
  std::array<u64, 3> parts{};
  std::atomic<u64> race = 0;
  std::barrier turn(parts.size() + 1);
  bool is_over = false;
  std::vector<std::jthread> threads;
  for (u64 i = 0; i < parts.size(); ++i) {
    threads.emplace_back([&, i] {
      Memory memory;
      while (turn.arrive_and_wait(), !is_over) {
        for (int step = 0; step < 4; ++step) parts[i] = memory.Churn(parts[i] + i, 300'000), race = Mix(race + i);
        turn.arrive_and_wait();
      }
    });
  }
  std::ofstream races("race");
  chain.Run([&](u64 link) {
    parts.fill(link);
    turn.arrive_and_wait();
    turn.arrive_and_wait();
    u64 entropy = 0;
    Must(getentropy(&entropy, sizeof entropy) == 0);
    races << race << ' ' << std::chrono::system_clock::now().time_since_epoch().count() << ' ' << entropy << '\n';
    return Fold(parts);
  });
  is_over = true;
  turn.arrive_and_wait();
}

// A file that is too long to stay in memory, one that is mapped, one that has no name, and some that come and go.
void Files(Chain& chain) {
  constexpr u64 kLongBytes = 24 << 20, kMappedWords = 1 << 15;
  const int large = open("/tmp", O_TMPFILE | O_RDWR, 0600), mapped = open("mapped", O_CREAT | O_RDWR, 0600);
  std::vector<u64> page(8192);
  for (u64 at = 0; at < kLongBytes; at += 8 * page.size()) {
    page[Mix(at) % page.size()] = at;
    Must(write(large, page.data(), 8 * page.size()) > 0);
  }
  Must(ftruncate(mapped, 8 * kMappedWords) == 0);
  auto* const words = static_cast<u64*>(mmap(nullptr, 8 * kMappedWords, PROT_READ | PROT_WRITE, MAP_SHARED, mapped, 0));
  chain.Run([&](u64 link) {
    const auto place = static_cast<off_t>(link % 23 * (1 << 20) + link % 5000);
    Must(pread(large, page.data(), 8 * page.size(), place) > 0);
    Must(pwrite(large, &link, 8, place + 999) == 8);
    words[link % kMappedWords] += link;
    std::ofstream("draft") << link;
    Must(std::rename("draft", ("kept" + std::to_string(link % 5)).c_str()) == 0);
    unlink(("kept" + std::to_string(link / 5 % 5)).c_str());
    return Spin(Fold(page) + words[Mix(link) % kMappedWords], 5'000'000);
  });
}

// A server with shared memory, which always has a request unread; a pending signal; and a new process for each block.
void Processes(Chain& chain) {
  auto* const shared = static_cast<u64*>(mmap(nullptr, 8, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  std::array<int, 2> ends{};
  sigset_t signals;
  Must(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0 && sigemptyset(&signals) == 0);
  Must(sigaddset(&signals, SIGUSR1) == 0 && sigprocmask(SIG_BLOCK, &signals, nullptr) == 0);
  if (fork() == 0) {
    close(ends[0]);
    Memory memory;
    for (u64 word = 0; read(ends[1], &word, 8) == 8;) Must(write(ends[1], &(word = memory.Churn(word)), 8) == 8);
    _exit(0);
  }
  Must(write(ends[0], shared, 8) == 8);
  chain.Run([&](u64 link) {
    const pid_t child = fork();
    if (child == 0) *shared += Spin(link, 200'000), kill(getppid(), SIGUSR1), _exit(static_cast<int>(link % 100));
    int status = 0, signal = 0;
    Must(write(ends[0], &link, 8) == 8 && read(ends[0], &link, 8) == 8);
    Must(waitpid(child, &status, 0) == child && sigwait(&signals, &signal) == 0);
    return link + *shared + status;
  });
  Must(shutdown(ends[0], SHUT_WR) == 0 && wait(nullptr) > 0);
}

}  // namespace

int main(int argc, char** argv) {
  Chain chain(argc, argv);
  Memory memory;
  if (chain.way() == "threads") Threads(chain);
  if (chain.way() == "files") Files(chain);
  if (chain.way() == "processes") Processes(chain);
  if (chain.way() == "pipeline") chain.Run([&](u64 link) { return memory.Churn(link); });
  return chain.End(std::ifstream("flaw").get() == '1');
}
