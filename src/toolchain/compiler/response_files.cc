#include "toolchain/compiler/response_files.h"

#include <llvm/Support/Allocator.h>
#include <llvm/Support/CommandLine.h>
#include <llvm/Support/Error.h>
#include <sys/mman.h>

#include <fstream>

namespace tine {

Result<Arguments> ExpandResponseFiles(std::span<const char* const> arguments) {
  llvm::BumpPtrAllocator strings;
  llvm::SmallVector<const char*> expanded(arguments.begin(), arguments.end());
  llvm::cl::ExpansionContext context(strings, llvm::cl::TokenizeGNUCommandLine);
  if (llvm::Error error = context.expandResponseFiles(expanded)) {
    return Fail(ErrorKind::kBadInput, "{}", llvm::toString(std::move(error)));
  }
  return Arguments(expanded.begin(), expanded.end());
}

static Result<std::string> ResponseFileOf(std::span<const std::string> arguments) {
  const int descriptor = memfd_create("arguments", 0);
  if (descriptor < 0) return FailWithErrno("cannot make a response file");
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  std::ofstream file(path);
  for (const std::string& argument : arguments) {
    file << '"';
    for (const char each : argument) file << (each == '"' || each == '\\' ? "\\" : "") << each;
    file << "\"\n";
  }
  if (!file.flush()) return FailWithErrno("cannot write a response file");
  return "@" + path;
}

Result<Arguments> WithResponseFile(const Arguments& command) {
  Arguments shorter = {command[0]};
  // An empty argument in a response file would be dropped.
  for (auto begin = command.begin() + 1;;) {
    const auto end = std::find(begin, command.end(), "");
    if (begin != end) shorter.push_back(TRY(ResponseFileOf({begin, end})));
    if (end == command.end()) return shorter;
    shorter.emplace_back();
    begin = end + 1;
  }
}

}  // namespace tine
