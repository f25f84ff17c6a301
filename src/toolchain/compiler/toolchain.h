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
  explicit Toolchain(std::filesystem::path prefix, std::string root = "")
      : prefix_(std::move(prefix)), root_(std::move(root)) {}
  // For a running executable that lies `depth` folders below the prefix.
  static Toolchain AroundThisExecutable(int depth);

  // A bundle's own copy of the system: LLVM, and the C and C++ libraries with their headers, are at their usual paths
  // below it. Empty if they are the host's.
  const std::string& root() const { return root_; }
  std::string Clang() const;
  std::string Lld() const;
  std::string Profdata() const;
  std::string Libc() const;
  std::string command() const { return prefix_ / "bin/tine"; }
  std::string include_dir() const { return prefix_ / "include"; }
  std::string SupportFile(std::string_view name) const { return prefix_ / "lib/tine" / name; }

 private:
  std::filesystem::path prefix_;
  std::string root_;
};

}  // namespace tine
