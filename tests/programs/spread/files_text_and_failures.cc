// Inputs, inherited and joined files, long text and reasons all travel, from children that fail too.
//
// input: word=abc
// stdout_like: a{70000}b{70000}c{70000}d{70000}e{70000}f{70000}
// file_like: root=r{200000}
// file_like: 0=a{200000}
// file_like: 1=b{200000}
// file_like: 2=c{200000}
// file_like: 3=d{200000}
// file_like: 4=e{200000}
// file_like: 5=f{200000}

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <stdexcept>
#include <string>

#include "dawdle.h"

std::string Contents(const std::string& path) {
  std::string text;
  std::ifstream(path) >> text;
  return text;
}

int main() {
  std::ofstream("/out/root") << std::string(200000, 'r');
  const auto failures = tine::fork_each(6, [](size_t i) {
                          Dawdle();
                          assert(Contents("/in/word") == "abc" && Contents("/out/root") == std::string(200000, 'r'));
                          std::ofstream("/out/" + std::to_string(i)) << std::string(200000, 'a' + i);
                          fputs(std::string(70000, 'a' + i).c_str(), stdout);
                          if (i % 2) throw std::runtime_error(std::string(30000, '!'));
                        }).join_all();
  assert(failures.size() == 3 && strlen(failures[2].what()) >= 30000);
  tine::parallel_for(6, [](size_t i) {
    Dawdle();
    assert(Contents("/out/" + std::to_string(5 - i)) == std::string(200000, 'f' - i));
  });
}
