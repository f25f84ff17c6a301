#include "compiler/response_files.h"

#include <llvm/Support/Allocator.h>
#include <llvm/Support/CommandLine.h>
#include <llvm/Support/Error.h>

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

}  // namespace tine
