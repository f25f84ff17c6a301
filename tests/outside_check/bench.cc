// The program that lists run, once for each test: bench WAY KEY BLOCKS PASSES SEED TRAITS. Each block of its work folds
// all of its state into one chain, which it prints and logs. So it shows if a resumed test has anything stale, twice or
// missing.
#include <fcntl.h>
#include <spawn.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <fstream>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

using u64 = unsigned long long;

// For `peek`: the last link that has been logged, and how many lines of chatter have been flushed.
volatile u64 logged_link, chatted_lines;

namespace {

u64 Mix(u64 x) {
  x += 0x9e3779b97f4a7c15;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9;
  x = (x ^ x >> 27) * 0x94d049bb133111eb;
  return x ^ x >> 31;
}

void Write(int descriptor, const std::string& text) {
  if (write(descriptor, text.data(), text.size()) != std::ssize(text)) std::exit(70);
}

// Keeps a sum in z3, so that each reply depends on all that was sent before.
class Solver {
 public:
  Solver() {
    std::array<int, 2> to{}, from{};
    if (pipe(to.data()) != 0 || pipe(from.data()) != 0) std::exit(71);
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, to[0], STDIN_FILENO);
    posix_spawn_file_actions_adddup2(&actions, from[1], STDOUT_FILENO);
    posix_spawn_file_actions_addclose(&actions, to[1]);
    std::string name = "z3", flag = "-in";
    const std::array<char*, 3> words{name.data(), flag.data(), nullptr};
    if (pid_t child = 0; posix_spawnp(&child, "z3", &actions, nullptr, words.data(), environ) != 0) std::exit(72);
    close(to[0]);
    close(from[1]);
    to_ = to[1];
    from_ = fdopen(from[0], "r");
    Write(to_, "(declare-const s0 Int)(assert (= s0 0))\n");
  }

  u64 Add(u64 term) {
    const std::string last = "s" + std::to_string(count_), next = "s" + std::to_string(++count_);
    Write(to_, "(declare-const " + next + " Int)(assert (= (- " + next + " " + last + ") " + std::to_string(term) +
                   "))(check-sat)(eval " + next + ")\n");
    if (Line() != "sat\n") std::exit(73);
    return std::stoull(Line());
  }

 private:
  std::string Line() {
    std::array<char, 200> line{};
    if (std::fgets(line.data(), line.size(), from_) == nullptr) std::exit(74);
    return line.data();
  }

  int to_ = -1;
  std::FILE* from_ = nullptr;
  u64 count_ = 0;
};

// Rewrites every word, and gives a sum in which each has its own weight.
u64 Churn(std::vector<u64>& table, u64 passes) {
  for (u64 pass = 0; pass < passes; ++pass) {
    for (u64& word : table) word = word * 6364136223846793005 + 1442695040888963407;
  }
  u64 sum = 0;
  for (u64 at = 0; at < table.size(); ++at) sum += (2 * at + 1) * table[at];
  return sum;
}

// Flushes each line, and reads the file's last bytes back.
u64 Chat(std::FILE* chatter, u64 chain) {
  for (u64 line = 0; line < 100; ++line) {
    if (std::fprintf(chatter, "%llu %llu\n", chain, line) < 0 || std::fflush(chatter) != 0) std::exit(75);
    chatted_lines = chatted_lines + 1;
  }
  u64 last = 0;
  if (chain % 8 == 0 && pread(fileno(chatter), &last, 8, std::ftell(chatter) - 8) != 8) std::exit(76);
  return last;
}

u64 Microseconds() { return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1); }

// The last of many readings. Its final three digits are a hash of them all.
u64 ReadClockOften() {
  u64 last = 0, hash = 0;
  for (int reading = 0; reading < 20'000; ++reading) {
    const u64 now = Microseconds();
    if (now < last) std::exit(77);
    hash = Mix(hash + (last = now));
  }
  return last / 1000 * 1000 + hash % 1000;
}

// 16 GiB, of which 512 words are ever used. Now and then an eighth of it is given back.
u64 TouchSparse(u64 chain) {
  constexpr u64 kWords = 1ULL << 31;
  static auto* const words = static_cast<u64*>(
      mmap(nullptr, 8 * kWords, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  u64 sum = 0;
  for (u64 turn = 0; turn < 24; ++turn) sum += words[Mix(Mix(chain + turn) % 512) % kWords] += chain;
  if (chain % 16 == 0 && madvise(words + chain / 16 % 8 * (kWords / 8), kWords, MADV_DONTNEED) != 0) std::exit(78);
  return sum;
}

// 80 MiB, which is filled, written at random, and now and then summed whole.
u64 TouchLarge(u64 chain) {
  static std::vector<u64> words(10 << 20, 3);
  u64 sum = 0;
  for (u64 turn = 0; turn < 100; ++turn) sum += words[Mix(chain + turn) % words.size()] += chain;
  return chain % 16 == 0 ? std::reduce(words.begin(), words.end()) : sum;
}

int End(const std::string& way, u64 chain, int log) {
  std::ofstream("signature") << (way == "expect" ? chain + 1 : chain);
  if (way == "abort") std::abort();
  if (way == "error") Write(STDERR_FILENO, "%Error: tb.sv:1: wrong value\n");
  if (way == "mismatch") Write(log, "MISMATCH\n");
  if (way != "silent") Write(STDOUT_FILENO, "TEST PASSED\n");
  return way == "exit" ? 3 : 0;
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<u64> hot(1 << 15), cold(1 << 18);
  std::iota(hot.begin(), hot.end(), 0);
  const int log = open("sim.log", O_WRONLY | O_CREAT | O_APPEND, 0644);
  Write(log, "boot " + std::to_string(Churn(hot, 1000)) + "\n");
  tine_branch();

  if (argc != 7) return 64;
  const std::string way = argv[1];
  const auto has = [&](const char* trait) { return std::strstr(argv[6], trait) != nullptr; };
  std::FILE* chatter = has("chatty") ? std::fopen("chatter", "w+") : nullptr;
  const u64 blocks = std::stoull(argv[3]), passes = std::stoull(argv[4]);
  const bool is_endless = way == "timeout" || way == "ticks" || way == "hang" || way == "crash";
  Write(STDOUT_FILENO, std::string("seed ") + argv[5] + "\n");
  u64 chain = std::stoull(argv[2]) + std::stoull(argv[5]);
  std::ifstream stimulus("stimulus");
  std::ofstream trace;
  if (!is_endless) trace.open("trace");
  std::optional<Solver> solver;
  if (way == "solver" || way == "both") solver.emplace();
  std::deque<std::vector<u64>> queue;
  for (u64 block = 0; is_endless || block < blocks; ++block) {
    const bool reads_clock = way == "clock" || way == "both" || way == "timeout";
    tine::set_time(block + 1);
    const u64 now = reads_clock ? (has("eager") ? ReadClockOften : Microseconds)() : 0;
    u64 sum = 0;
    stimulus >> sum;
    if (chatter != nullptr) sum += Chat(chatter, chain);
    if (has("sparse")) sum += TouchSparse(chain);
    if (has("large")) sum += TouchLarge(chain);
    cold[chain % cold.size()] += chain;
    queue.emplace_back(1 + chain % 9000, chain);
    if (queue.size() > 5) queue.pop_front();
    for (const auto& words : queue) sum += std::reduce(words.begin(), words.end());
    sum += Churn(hot, passes) + Churn(cold, 0) + (solver ? solver->Add(chain % 1000) : 0);
    chain = Mix(chain + sum + now);
    for (u64 at = 0; at < 256; ++at) trace << Mix(chain + at) << '\n';
    Write(STDOUT_FILENO, "block " + std::to_string(now) + " " + std::to_string(chain) + "\n");
    Write(log, std::to_string(chain) + "\n");
    logged_link = chain;
    if (way == "crash" && block + 1 == blocks) __builtin_trap();
  }
  trace.close();
  return End(way, chain, log);
}
