#include "compiler/response_files.h"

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

Result<Arguments> WithResponseFile(const Arguments& command) {
  const int descriptor = memfd_create("arguments", 0);
  if (descriptor < 0) return FailWithErrno("cannot make a response file");
  const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
  std::ofstream file(path);
  for (const std::string& argument : std::span(command).subspan(1)) {
    file << '"';
    for (const char each : argument) file << (each == '"' || each == '\\' ? "\\" : "") << each;
    file << "\"\n";
  }
  if (!file.flush()) return FailWithErrno("cannot write a response file");
  return Arguments{command[0], "@" + path};
}

}  // namespace tine
