// A regression whose tests each print a line and write logs. Arguments are NAME=NUMBER:
//   tests, bytes   how many, and the size of each one's sim.log
//   work           about so many milliseconds of computing in each
//   lines          that each prints
//   boot           as `work`, in the root before it forks
//   hang, fail     the number of a test that never ends, and of one that fails
//   stay           if not 0, the root waits for a line on stdin after its joins
#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <vector>

namespace {

std::map<std::string, std::uint64_t> given = {{"hang", -1}, {"fail", -1}, {"lines", 1}, {"bytes", 8000},
                                              {"work", 0},  {"boot", 0},  {"stay", 0}};

void Work(std::uint64_t milliseconds) {
  for (volatile std::uint64_t i = 0; i < milliseconds * 400'000;) i = i + 1;
}

void Test(std::size_t number) {
  while (number == given.at("hang")) Work(1);
  Work(given.at("work"));
  const std::string name = "test" + std::to_string(number);
  std::string log;
  for (int line = 0; log.size() < given.at("bytes"); ++line) log += name + " line " + std::to_string(line) + "\n";
  std::ofstream(name + "/sim.log") << log.substr(0, given.at("bytes"));
  std::ofstream(name + "/seed") << number;
  for (std::uint64_t line = 0; line < given.at("lines"); ++line) std::printf("%s says %d\n", name.c_str(), int(line));
  if (number == given.at("fail")) std::exit(1);
}

}  // namespace

int main(int argc, char** argv) {
  for (const std::string argument : std::vector(argv + 1, argv + argc)) {
    given[argument.substr(0, argument.find('='))] = std::stoull(argument.substr(argument.find('=') + 1));
  }
  Work(given.at("boot"));
  std::puts("booted");
  tine::parallel_for(given.at("tests"), [](std::size_t number) { Test(number); }, {.keep = tine::only()});
  if (given.at("stay") != 0) std::getchar();
}
