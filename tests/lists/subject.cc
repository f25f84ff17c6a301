// A bench for lists of tests. It does what each of its arguments says, in order: VERB, or VERB=WORD, or VERB=WORD,TEXT.
#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>
#include <utime.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>

namespace {

struct Order {
  std::string word;
  std::string text;
};

struct Scoreboard {
  Scoreboard() noexcept { std::fputs("constructed\n", stderr); }
  Scoreboard(const Scoreboard&) = delete;
  Scoreboard& operator=(const Scoreboard&) = delete;
  ~Scoreboard() {
    std::fputs("destroyed\n", stderr);
    if (unmatched > 0) std::abort();
  }
  int unmatched = 0;
} scoreboard;

char** arguments;
volatile std::uint64_t turns;
volatile std::sig_atomic_t has_rung;

void Spin(std::uint64_t count) {
  for (turns = 0; turns < count;) turns = turns + 1;
}

void ShowPlaces(const std::string& input) {
  const int local = 0;
  const auto small = std::make_unique<int>();
  const std::vector<char> large(1 << 20);
  const int file = open(input.c_str(), O_RDONLY);
  std::cout << &local << ' ' << small.get() << ' ' << static_cast<const void*>(large.data()) << ' '
            << static_cast<void*>(arguments) << ' ' << static_cast<void*>(arguments[1]) << ' '
            << mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) << ' '
            << mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file, 0) << ' ' << tine::input(input).data() << ' ' << file
            << '\n';
  std::cout << "random " << std::random_device()() << ' ' << tine::io::random() << '\n';
}

// What earlier calls have left below the stack's top, as a bench with an uninitialised variable would see it.
[[gnu::noinline]] std::size_t HashOfDeadStack() {
  constexpr std::size_t kBytes = 16 << 10;
  return std::hash<std::string_view>()({static_cast<const char*>(__builtin_frame_address(0)) - kBytes, kBytes});
}

int Recurse(const volatile int* above) {  // NOLINT(misc-no-recursion)
  const volatile int here = *above + 1;
  return here < 0 ? 0 : Recurse(&here) + here;
}

void Obey(const std::string& argument);

void ObeyInChildren(const Order& order) {
  tine::parallel_for(std::stoul(order.word), [&](std::size_t) { Obey(order.text); }, {.keep = tine::only()});
}

void ListFolder(const Order& /*order*/) {
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(".")) names.insert(entry.path());
  for (const std::string& name : names) std::cout << name.substr(2) << '\n';
}

void Touch(const Order& order) {
  const utimbuf times = {0, order.text.empty() ? 0 : std::stol(order.text)};
  if (utime(order.word.c_str(), order.text.empty() ? nullptr : &times) != 0) std::abort();
}

void Flood(const Order& order) {
  std::string lines;
  while (lines.size() < (1 << 20)) lines += std::string(1023, '.') + '\n';
  for (std::size_t left = std::stoul(order.word); left > 0; --left) std::fwrite(lines.data(), 1, lines.size(), stdout);
}

void CountForEver(const Order& order) {
  for (std::uint64_t count = 0;; ++count) {
    Spin(1'000'000);
    if (!order.word.empty()) Obey(order.word);
    std::cout << count << ' ' << HashOfDeadStack() << '\n';
  }
}

void AwaitAlarm(const Order& /*order*/) {
  std::signal(SIGALRM, [](int) { has_rung = 1; });
  ualarm(20'000, 0);
  while (has_rung == 0) Spin(1);
}

void AwaitLiveFile(const Order& order) {
  while (tine::io::read(order.word, 0, 1).at(0) == std::byte{'0'}) Spin(100'000'000);
}

void Obey(const std::string& argument) {
  const std::map<std::string, void (*)(const Order&)> verbs = {
      {"say", [](const Order& order) { std::cout << order.word << '\n'; }},
      {"warn", [](const Order& order) { std::cerr << order.word << '\n'; }},
      {"write", [](const Order& order) { std::ofstream(order.word) << order.text; }},
      {"append", [](const Order& order) { std::ofstream(order.word, std::ios::app) << order.text; }},
      {"leave", [](const Order& order) { std::fputs(order.text.c_str(), std::fopen(order.word.c_str(), "w")); }},
      {"show", [](const Order& order) { std::cout << std::ifstream(order.word).rdbuf(); }},
      {"rename", [](const Order& order) { std::filesystem::rename(order.word, order.text); }},
      {"open", [](const Order& order) { close(open(order.word.c_str(), O_RDWR)); }},
      {"touch", Touch},
      {"list", ListFolder},
      {"flood", Flood},
      {"places", [](const Order& order) { ShowPlaces(order.word); }},
      {"stack", [](const Order&) { std::cout << HashOfDeadStack() << '\n'; }},
      {"clock", [](const Order&) { std::cout << tine::io::now().time_since_epoch().count() << '\n'; }},
      {"id", [](const Order&) { std::cout << tine::task_id() << '\n'; }},
      {"atexit", [](const Order&) { std::atexit([] { std::fputs("exit handler\n", stderr); }); }},
      {"unmatched", [](const Order&) { ++scoreboard.unmatched; }},
      {"exit", [](const Order& order) { std::exit(std::stoi(order.word)); }},
      {"crash",
       [](const Order&) { *static_cast<volatile char*>(mmap(nullptr, 1, 0, MAP_PRIVATE | MAP_ANON, -1, 0)) = 1; }},
      {"recurse", [](const Order&) { Recurse(&scoreboard.unmatched); }},
      {"spin", [](const Order& order) { Spin(std::stoul(order.word)); }},
      {"hang", CountForEver},
      {"alarm", AwaitAlarm},
      {"await", AwaitLiveFile},
      {"fork", ObeyInChildren},
      {"child", [](const Order&) { std::cout << tine::fork([] { return std::string(40, 'x'); }).join() << '\n'; }},
      {"clash", [](const Order&) { tine::parallel_for(2, [](std::size_t) { turns = 1; }); }},
  };
  const std::size_t equals = argument.find('=');
  const std::string rest = equals == std::string::npos ? "" : argument.substr(equals + 1);
  const std::size_t comma = rest.find(',');
  verbs.at(argument.substr(0, equals))(
      {.word = rest.substr(0, comma), .text = comma == std::string::npos ? "" : rest.substr(comma + 1)});
}

}  // namespace

int main(int argc, char** argv) {
  arguments = argv;
  for (int i = 1; i < argc; ++i) Obey(argv[i]);
}
