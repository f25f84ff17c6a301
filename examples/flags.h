// The examples' command lines: --name, or --name NUMBER.
#pragma once

#include <algorithm>
#include <cstdint>
#include <stdexcept>
#include <string>
#include <vector>

class Flags {
 public:
  Flags(int argc, char** argv) : rest_(argv + 1, argv + argc) {}

  bool Switch(const std::string& name) { return std::erase(rest_, name) > 0; }

  std::uint64_t Number(const std::string& name, std::uint64_t otherwise) {
    const auto flag = std::find(rest_.begin(), rest_.end(), name);
    if (flag == rest_.end()) return otherwise;
    if (flag + 1 == rest_.end()) throw std::invalid_argument(name + " needs a number");
    const std::uint64_t number = std::stoull(flag[1]);
    rest_.erase(flag, flag + 2);
    return number;
  }

  void RejectTheRest() const {
    if (!rest_.empty()) throw std::invalid_argument("unknown argument " + rest_[0]);
  }

 private:
  std::vector<std::string> rest_;
};
