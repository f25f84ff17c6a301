#include "compiler/pass/library_reports.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>

namespace tine {
namespace {

// Starts of mangled names: the members of those classes that are not const, and two const ones that fill a cache.
constexpr llvm::StringLiteral kStreamMembers[] = {"_ZNSt8ios_base",
                                                  "_ZNSt9basic_ios",
                                                  "_ZNSt15basic_streambuf",
                                                  "_ZNSt13basic_filebuf",
                                                  "_ZNSt13basic_istream",
                                                  "_ZNSt13basic_ostream",
                                                  "_ZNSt14basic_iostream",
                                                  "_ZNSt14basic_ifstream",
                                                  "_ZNSt14basic_ofstream",
                                                  "_ZNSt13basic_fstream",
                                                  "_ZNSi",
                                                  "_ZNSo",
                                                  "_ZNSd",
                                                  "_ZNKSt5ctypeIcE6narrow"};
// Parts of the names of those that change their argument too.
constexpr llvm::StringLiteral kExchanges[] = {"4swapE", "4moveE", "aSEO", "C1EO", "C2EO"};
// Of a facet's virtual functions, which the program may override. The library gives the first kind its own caches to
// fill, and the second a filebuf's state.
constexpr llvm::StringLiteral kFillers[] = {"8do_widenE", "9do_narrowE"};
constexpr llvm::StringLiteral kConverters[] = {"5do_inER", "6do_outER", "10do_unshiftER", "9do_lengthER"};

bool HasAnyOf(llvm::StringRef name, llvm::ArrayRef<llvm::StringLiteral> parts) {
  return llvm::any_of(parts, [&](llvm::StringRef part) { return name.contains(part); });
}

bool IsPointer(const llvm::Function& function, unsigned argument) {
  return argument < function.arg_size() && function.getArg(argument)->getType()->isPointerTy();
}

// The runtime only notes the address, so the optimiser need assume nothing worse.
void Report(llvm::IRBuilder<>& builder, llvm::StringRef name, llvm::Value* address) {
  llvm::Module& module = *builder.GetInsertBlock()->getModule();
  llvm::CallInst* call =
      builder.CreateCall(module.getOrInsertFunction(name, builder.getVoidTy(), builder.getPtrTy()), address);
  call->setDoesNotThrow();
  call->setOnlyAccessesInaccessibleMemory();
  call->addFnAttr(llvm::Attribute::WillReturn);
  call->addParamAttr(0, llvm::Attribute::NoCapture);
}

}  // namespace

void ReportLibraryUse(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  const bool is_member = llvm::any_of(kStreamMembers, [&](llvm::StringRef start) { return name.starts_with(start); }) ||
                         (name.starts_with("_ZNKSt9basic_ios") && name.ends_with("4fillEv"));
  const bool converts = HasAnyOf(name, kConverters);
  if (function.isDeclaration() || (!is_member && !converts && !HasAnyOf(name, kFillers))) return;
  const unsigned self = function.hasStructRetAttr() || converts ? 1 : 0;
  if (!IsPointer(function, self)) return;
  llvm::IRBuilder<> builder(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
  Report(builder, "__tine_library_used", function.getArg(self));
  const unsigned last = function.arg_size() - 1;
  if (last > self && IsPointer(function, last) && HasAnyOf(name, kExchanges)) {
    Report(builder, "__tine_library_used", function.getArg(last));
  }
}

}  // namespace tine
