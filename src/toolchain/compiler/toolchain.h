#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tine {

using Arguments = std::vector<std::string>;

// Where the tools and files that build a program are.
class Toolchain {
 public:
  // `prefix` holds bin/, lib/tine/ and include/: the build folder, or a copy of those.
  explicit Toolchain(std::filesystem::path prefix) : prefix_(std::move(prefix)) {}
  // For a running executable that lies `depth` folders below the prefix.
  static Toolchain AroundThisExecutable(int depth);

  static std::string Clang();
  static std::string Lld();
  static std::string Profdata();
  std::string command() const { return prefix_ / "bin/tine"; }
  std::string include_dir() const { return prefix_ / "include"; }
  std::string SupportFile(std::string_view name) const { return prefix_ / "lib/tine" / name; }

 private:
  std::filesystem::path prefix_;
};

}  // namespace tine
