#include "compiler/pass/library_calls.h"

#include <string>

#include "abi/marked_functions.h"

namespace tine {
namespace {

// Names that ISO C leaves free, so that another file of the program may define them to mean something else. With each,
// the ShapeOf the library's function.
constexpr std::pair<llvm::StringRef, llvm::StringRef> kFreeNames[] = {
    {"asprintf", "ipp"},   {"bcopy", "vppl"},   {"bzero", "vpl"},      {"explicit_bzero", "vpl"}, {"gcvt", "pdip"},
    {"getdelim", "lppip"}, {"getline", "lppp"}, {"pread", "lipll"},    {"pread64", "lipll"},      {"read", "lipl"},
    {"readv", "lipi"},     {"swab", "vppl"},    {"vasprintf", "ippp"},
};

// A letter for the result, and for each fixed parameter: void, pointer, int, long or double.
std::string ShapeOf(const llvm::Function& function) {
  std::string shape;
  for (const llvm::Type* type : function.getFunctionType()->subtypes()) {
    shape += type->isVoidTy()        ? 'v'
             : type->isPointerTy()   ? 'p'
             : type->isIntegerTy(32) ? 'i'
             : type->isIntegerTy(64) ? 'l'
             : type->isDoubleTy()    ? 'd'
                                     : '?';
  }
  return shape;
}

// Its wrapper would mark whatever the arguments happened to point to.
bool IsNamesake(const llvm::Function& function) {
  return llvm::any_of(kFreeNames, [&](const auto& entry) {
    return entry.first == function.getName() && entry.second != ShapeOf(function);
  });
}

}  // namespace

void RedirectLibraryCalls(llvm::Module& module) {
  for (const char* name : abi::kMarkedFunctions) {
    llvm::Function* function = module.getFunction(name);
    // A program's own definition is marked like any other.
    if (function == nullptr || !function->isDeclarationForLinker() || IsNamesake(*function)) continue;
    function->deleteBody();
    function->setName(llvm::Twine(abi::kMarkedPrefix) + name);
  }
}

}  // namespace tine
