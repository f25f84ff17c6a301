#include "toolchain/compiler/skip_flags.h"

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <fstream>

namespace tine {
namespace {

constexpr std::string_view kAuditFlag = "-ftine-skip-audit=";
constexpr unsigned kOldestVerilator = 5'006;
constexpr unsigned kNewestVerilator = 5'054;
constexpr std::string_view kSourceEndings[] = {".cpp", ".cc", ".cxx", ".c"};

std::optional<unsigned> NumberIn(std::string_view text) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// As 5006 for 5.006. Of the first among the folders of headers.
std::optional<unsigned> VerilatorIn(const Arguments& arguments) {
  constexpr std::string_view kDefinition = "#define VERILATOR_VERSION_INTEGER ";
  for (const std::string_view option : {"-I", "-isystem"}) {
    for (auto it = arguments.begin(); it != arguments.end(); ++it) {
      if (!it->starts_with(option)) continue;
      const std::string folder = *it == option && it + 1 != arguments.end() ? it[1] : it->substr(option.size());
      std::ifstream header(folder + "/verilated_config.h");
      for (std::string line; std::getline(header, line);) {
        if (line.starts_with(kDefinition)) return NumberIn(line.substr(kDefinition.size())).value_or(0) / 1000;
      }
    }
  }
  return std::nullopt;
}

// Empty if there is none.
std::string ObstacleIn(const Arguments& arguments) {
  // Its counters would keep everything awake.
  if (std::ranges::count(arguments, "-DVM_COVERAGE=1") != 0) return "it has coverage";
  const std::optional<unsigned> version = VerilatorIn(arguments);
  if (!version) return "no -I names Verilator's headers, so its version is not known";
  if (*version >= kOldestVerilator && *version <= kNewestVerilator) return "";
  return fmt::format("Verilator {}.{:03} is not known", *version / 1000, *version % 1000);
}

// The pass learns a model's size, and how its modules point to each other, from its table of modules. Until Verilator
// gave all files one header, it left the table out of those that do not name it, which hold most of the logic.
// Returns the table's header, if the only source file is such a one.
std::optional<std::filesystem::path> MissingTableOf(const Arguments& arguments) {
  const auto is_source = [](const std::string& one) {
    return std::ranges::any_of(kSourceEndings, [&](std::string_view ending) { return one.ends_with(ending); });
  };
  if (std::ranges::count_if(arguments, is_source) != 1) return std::nullopt;
  const std::filesystem::path source = *std::ranges::find_if(arguments, is_source);
  const std::string name = source.filename();
  if (!name.contains("__DepSet_") || name.ends_with("__Slow.cpp")) return std::nullopt;
  // The name is the model's, `_`, and the module's. The longest model's name that fits is taken.
  for (std::size_t end = name.find("__DepSet_"); end != std::string::npos && end != 0; end = name.rfind('_', end - 1)) {
    const std::string model = source.parent_path() / name.substr(0, end);
    std::error_code unreadable;
    if (std::filesystem::exists(model + "__pch.h", unreadable)) break;
    if (std::filesystem::exists(model + "__Syms.h", unreadable)) return model + "__Syms.h";
  }
  return std::nullopt;
}

}  // namespace

Result<bool> SkipFlags::Take(std::string_view argument) {
  if (argument == "-ftine-skip" || argument == "-fno-tine-skip") {
    is_on_ = is_asked_for_ = argument == "-ftine-skip";
    return true;
  }
  if (!argument.starts_with(kAuditFlag)) return false;
  audit_period_ = NumberIn(argument.substr(kAuditFlag.size()));
  if (audit_period_.value_or(0) == 0) return Fail(ErrorKind::kBadInput, "{} needs a number from 1 up", argument);
  return true;
}

Arguments SkipFlags::ForClang(const Arguments& others) const {
  if (!is_on_) return {};
  Arguments flags;
  const auto add = [&](const std::string& option) {
    flags.insert(flags.end(), {"-Xclang", "-mllvm", "-Xclang", option});
  };
  const std::string obstacle = ObstacleIn(others);
  add(obstacle.empty() ? "-tine-skip" : "-tine-skip-obstacle=" + obstacle);
  if (is_asked_for_) add("-tine-skip-any-size");
  if (audit_period_) add(fmt::format("-tine-skip-audit={}", *audit_period_));
  // Given so, it comes after the user's own -include.
  if (const auto table = MissingTableOf(others); table && obstacle.empty())
    flags.insert(flags.end(), {"-Xclang", "-include", "-Xclang", *table});
  return flags;
}

}  // namespace tine
