#include "compiler/assembly_files.h"

#include <llvm/Support/Allocator.h>
#include <llvm/Support/CommandLine.h>
#include <llvm/Support/MemoryBuffer.h>
#include <llvm/Support/Program.h>
#include <llvm/Support/StringSaver.h>

#include <algorithm>
#include <fstream>

#include "base/scratch_folder.h"
#include "compiler/assembly_text.h"

namespace tine {
namespace {

bool NamesAssembly(std::string_view argument) {
  return argument.ends_with(".s") || argument.ends_with(".S") || argument.ends_with("assembler") ||
         argument.ends_with("assembler-with-cpp");
}

// What it prints as errors goes to the file `errors`, if there is one.
Result<int> Run(const Arguments& command, std::optional<llvm::StringRef> errors = {}) {
  const std::vector<llvm::StringRef> argv(command.begin(), command.end());
  std::string error;
  const int exit_code =
      llvm::sys::ExecuteAndWait(argv[0], argv, std::nullopt, {std::nullopt, std::nullopt, errors}, 0, 0, &error);
  if (exit_code < 0) return Fail(ErrorKind::kUnavailable, "{}: {}", command[0], error);
  return exit_code;
}

struct Plan {
  std::vector<Arguments> steps;
  std::string warnings;
};

// From what `clang -###` prints.
Plan ReadPlan(const std::string& path) {
  Plan plan;
  std::ifstream printed(path);
  for (std::string line; std::getline(printed, line);) {
    if (line.contains(": warning: ") && !line.starts_with(' ')) plan.warnings += line + '\n';
    if (!line.starts_with(" \"")) continue;
    llvm::BumpPtrAllocator allocator;
    llvm::StringSaver strings(allocator);
    llvm::SmallVector<const char*> words;
    // The tokenizer would drop an argument that is empty.
    constexpr std::string_view kEmpty = " \"\"", kStandIn = " \1";
    for (std::size_t at; (at = line.find(kEmpty)) != line.npos;) line.replace(at, kEmpty.size(), kStandIn);
    llvm::cl::TokenizeGNUCommandLine(line, strings, words);
    Arguments& step = plan.steps.emplace_back(words.begin(), words.end());
    std::ranges::replace(step, kStandIn.substr(1), "");
  }
  return plan;
}

bool IsAssembler(const Arguments& step) { return step.size() > 2 && step[1] == "-cc1as"; }

// False if it has no ticks, or does not assemble with them. The file as it is then gives the errors, if any.
Result<bool> AssembleWithTicks(Arguments step, const std::filesystem::path& folder) {
  const std::string source = step.back(), copy = folder / "with_ticks.s", errors = folder / "errors";
  if (!std::filesystem::is_regular_file(source) || source.contains('"') || source.contains('\\')) return false;
  const auto file = llvm::MemoryBuffer::getFile(source);
  const std::optional<std::string> text = file ? FileWithTicks((*file)->getBuffer()) : std::nullopt;
  if (!text) return false;
  const std::string own_name = text->starts_with("# 1 \"") ? "" : fmt::format("# 1 \"{}\"\n", source);
  if (!(std::ofstream(copy) << own_name << *text << std::flush)) return FailWithErrno(copy);
  step.back() = copy;
  std::filesystem::remove(errors);
  if (TRY(Run(step, errors)) != 0) return false;
  std::ifstream warnings(errors);
  for (std::string line; std::getline(warnings, line);) fmt::print(stderr, "{}\n", line);
  return true;
}

}  // namespace

Result<std::optional<int>> RunIfItAssembles(const Arguments& command) {
  const auto is_asking = [](std::string_view word) { return word == "-###"; };
  if (std::ranges::none_of(command, NamesAssembly) || std::ranges::any_of(command, is_asking)) return std::nullopt;
  std::error_code error;
  const std::filesystem::path temporary = std::filesystem::temp_directory_path(error);
  const Result<ScratchFolder> scratch = ScratchFolder::In(error ? "." : temporary);
  if (!scratch) return std::nullopt;

  const std::string printed = scratch->path() / "plan";
  Arguments asking = {"/usr/bin/env", "TMPDIR=" + scratch->path().string()};
  asking.insert(asking.end(), command.begin(), command.end());
  asking.emplace_back("-###");
  if (TRY(Run(asking, printed)) != 0) return std::nullopt;
  const Plan plan = ReadPlan(printed);
  if (std::ranges::none_of(plan.steps, IsAssembler)) return std::nullopt;

  fmt::print(stderr, "{}", plan.warnings);
  for (const Arguments& step : plan.steps) {
    if (IsAssembler(step) && TRY(AssembleWithTicks(step, scratch->path()))) continue;
    if (const int exit_code = TRY(Run(step))) return exit_code;
  }
  return 0;
}

}  // namespace tine
