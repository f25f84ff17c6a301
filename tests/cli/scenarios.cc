// The program that test_cli.py runs. Its first argument names a scenario.
#include <tine/tine.h>

#include <fstream>
#include <iostream>
#include <map>
#include <string>
#include <vector>

int hits[8];

namespace {

std::vector<std::string> arguments;

void Children() {
  std::cout << "before\n";
  tine::parallel_for(3, [](std::size_t i) {
    if (i == 1) {
      tine::fork([] { std::cout << "grandchild\n"; }).join();
      std::cerr << "warning from 1\n";
    }
    std::cout << "child " << i << "\n";
  });
  std::cout << "after\n";
  tine::output("deep/er/report.txt", std::as_bytes(std::span(std::string_view("report"))));
  std::ofstream("/out/empty");
}

void Verdicts() {
  tine::fork_each(3, [](std::size_t i) {
    std::cout << "test " << i << " \x01\xff]]>\n";
    if (i == 1) throw std::runtime_error("a < \"b\" & c");
  }).join_all();
}

void Cat() {
  for (std::string line; std::getline(std::cin, line);) std::cout << line << "\n";
}

void Logged() {
  Cat();
  tine::parallel_for(4, [](std::size_t) {
    std::cout << tine::io::now().time_since_epoch().count() << " " << tine::io::random() << " ";
    try {
      for (const std::byte byte : tine::io::read("feed", 0, 100)) std::cout << static_cast<char>(byte);
    } catch (const std::exception&) {
      std::cout << "no feed";
    }
  });
}

void Spin(std::uint64_t ticks) {
  while (tine::ticks() < ticks) continue;
}

void ClockUnjoined() {
  const auto unjoined = tine::fork([] { tine::io::now(); });
  tine::fork([] { Spin(10'000'000); }).join();
}

void Hang() {
  tine::fork([] { std::cout << "first child\n"; }).join();
  std::cout << "about to hang" << std::endl;
  tine::fork([] { Spin(UINT64_MAX); }).join();
}

void InitialiseStatic(std::size_t seed) { static const std::string name(seed + 1, 'x'); }

void Echo() {
  for (const std::string& argument : arguments) std::cout << argument << "\n";
}

}  // namespace

int main(int argc, char** argv) {
  const std::map<std::string, void (*)()> scenarios = {
      {"cat", Cat},
      {"children", Children},
      {"clock_joined", [] { tine::fork([] { tine::io::now(); }).join(); }},
      {"clock_unjoined", ClockUnjoined},
      {"echo", Echo},
      {"fail", [] { std::exit(7); }},
      {"file_race", [] { tine::parallel_for(2, [](std::size_t i) { std::ofstream("/out/same") << i; }); }},
      {"hang", Hang},
      {"logged", Logged},
      {"race", [] { tine::parallel_for(2, [](std::size_t i) { hits[6] = static_cast<int>(i); }); }},
      {"random", [] { std::cout << tine::io::random(); }},
      {"size", [] { std::cout << tine::input("data").size() << "\n"; }},
      {"static_race", [] { tine::parallel_for(2, InitialiseStatic); }},
      {"verdicts", Verdicts},
  };
  arguments.assign(argv + 2, argv + argc);
  scenarios.at(argv[1])();
}
