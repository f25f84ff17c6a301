#include "toolchain/compiler/shared_libraries.h"

#include <algorithm>

namespace tine {
namespace {

namespace fs = std::filesystem;

// Those that are joined to the flag, and those that follow it.
Arguments ValuesOf(std::string_view flag, const Arguments& arguments) {
  Arguments values;
  for (auto it = arguments.begin(); it != arguments.end(); ++it) {
    if (it->starts_with(flag))
      values.push_back(*it == flag && it + 1 != arguments.end() ? *++it : it->substr(flag.size()));
  }
  return values;
}

bool IsFile(const fs::path& path) {
  std::error_code ignored;
  return fs::is_regular_file(path, ignored);
}

std::unexpected<Error> Refuse(const fs::path& library) {
  return Fail(ErrorKind::kBadInput, "{} is a shared library, and a Tine program is one static file: {}",
              library.native(),
              library.filename().native().starts_with("libsystemc")
                  ? "see 'With SystemC' in docs/building.md"
                  : "build it with CC=tine-cc CXX=tine-c++ as a static archive, and link that. For DPI code, you can "
                    "instead give its sources to verilator");
}

}  // namespace

Result<> CheckNeedsNoSharedLibrary(const Arguments& linker_arguments) {
  for (const fs::path file : linker_arguments) {
    if ((file.extension() == ".so" || file.filename().native().contains(".so.")) && IsFile(file)) return Refuse(file);
  }
  const Arguments folders = ValuesOf("-L", linker_arguments);
  for (const std::string& name : ValuesOf("-l", linker_arguments)) {
    const auto find = [&](const std::string& file) {
      return std::ranges::find_if(folders, [&](const fs::path& folder) { return IsFile(folder / file); });
    };
    const std::string shared = "lib" + name + ".so";
    if (const auto folder = find(shared); folder != folders.end() && find("lib" + name + ".a") == folders.end()) {
      return Refuse(fs::path(*folder) / shared);
    }
  }
  return {};
}

std::optional<fs::path> VerilatorsSharedTwin(const Arguments& given) {
  const auto has = [&](const std::string& argument) { return std::ranges::count(given, argument) != 0; };
  const Arguments outputs = ValuesOf("-o", given);
  if (!has("-shared") || !has("verilated.o") || outputs.empty() || !outputs.back().starts_with("lib"))
    return std::nullopt;
  const fs::path output = outputs.back();
  return has(output.stem().native().substr(3) + ".o") ? std::optional(output) : std::nullopt;
}

}  // namespace tine
