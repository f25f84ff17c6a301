#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/error.h"

namespace tine {

// Reads chosen signals of an FST file that WaveFile wrote. The file may be deleted once it is open. For one thread.
class WaveReader {
 public:
  struct Variable {
    std::string name;  // As `peek` takes it.
    std::uint32_t bits = 0;
    bool is_real = false;
    std::uint32_t code = 0;
  };

  static Result<WaveReader> Open(const std::filesystem::path& path);

  const std::vector<Variable>& variables() const { return variables_; }
  std::uint64_t first_time() const;
  std::uint64_t last_time() const;
  int time_exponent() const;

  // For each of those places in `variables`: "0 1f 15 20 ", which is each value, in hexadecimal unless it is a real,
  // after its time since the first. kBadInput if that comes to over `most_bytes`.
  Result<std::vector<std::string>> ChangesOf(std::span<const std::size_t> chosen, std::size_t most_bytes);

 private:
  std::unique_ptr<void, void (*)(void*)> file_ = {nullptr, nullptr};
  std::vector<Variable> variables_;
};

}  // namespace tine
