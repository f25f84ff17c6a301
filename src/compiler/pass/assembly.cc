#include "compiler/pass/assembly.h"

#include <llvm/IR/Constants.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Intrinsics.h>
#include <llvm/IR/Module.h>
#include <llvm/Support/Regex.h>

#include <string>

#include "abi/only_code.h"
#include "abi/ticks.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::InlineAsm;

bool Matches(llvm::StringRef text, const std::string& pattern) {
  return llvm::Regex(pattern, llvm::Regex::IgnoreCase).match(text);
}

bool IsAlsoRead(const llvm::CallBase& call, const InlineAsm::ConstraintInfoVector& constraints,
                const llvm::Value* address) {
  unsigned argument = 0;
  for (const InlineAsm::ConstraintInfo& constraint : constraints) {
    if (!constraint.hasArg()) continue;
    if (call.getArgOperand(argument++) == address && constraint.Type == InlineAsm::isInput && constraint.isIndirect)
      return true;
  }
  return false;
}

// It changes no flag and no register, and uses no stack. The swaps bring the counter's sign into the low byte.
constexpr char kTick[] =
    "movq %rcx, __tine_saved_register(%rip); movq __tine_work_left(%rip), %rcx; leaq -64(%rcx), %rcx\n"
    "movq %rcx, __tine_work_left(%rip); bswapq %rcx; movsbq %cl, %rcx; bswapq %rcx; movzbl %cl, %ecx\n"
    "jrcxz 71937f; call __tine_out_of_ticks_unaligned; ud2\n"
    "71937: movq __tine_saved_register(%rip), %rcx\n";
static_assert(abi::kWorkPerTick == 64);

// Follows a text, to tell whether it has come to code that may grow. Elsewhere its bytes may be read, as those of a
// program for a simulated processor are, or be found by arithmetic, as in a table of stubs.
class Place {
 public:
  Place(llvm::StringRef whole, bool is_inline) : whole_(whole), is_inline_(is_inline) {}

  bool may_grow() const { return is_text_ && (is_inline_ || is_in_function_); }

  void Pass(llvm::StringRef text) {
    for (llvm::SmallVector<llvm::StringRef, 8> parts; landmark_.match(text, &parts);) {
      const llvm::StringRef directive = parts[3], label = parts[5];
      if (!directive.empty()) {
        is_text_ = Matches(directive, "^(text|popsection|previous)|[ \t][.]text");
      } else if (!label.empty()) {
        is_in_function_ |= !is_inline_ && Matches(whole_, "[.]type[ \t]+" + label.str() + "[ \t,]+[@%]function");
      } else {
        is_in_function_ = false;
      }
      text = text.substr(parts[2].end() - text.begin());
    }
  }

 private:
  // A change of section, a label, or the first way out of a function.
  const llvm::Regex landmark_{
      "(^|[;:\n])[ \t]*([.](text|popsection|previous|data|bss|rodata|(push)?section[ \t]+[.a-z_]+)|"
      "([a-z_][a-z_0-9]*):|ret|ud2|hlt|jmpq?[ \t]+([a-z_]|[0-9]+b))",
      llvm::Regex::IgnoreCase};
  llvm::StringRef whole_;
  bool is_inline_;
  bool is_text_ = true;
  bool is_in_function_ = false;
};

std::string WithTicks(llvm::StringRef text, InlineAsm::AsmDialect dialect, bool is_inline) {
  if (dialect != InlineAsm::AD_ATT || text.contains(".intel_syntax")) return text.str();
  // These reach only 127 bytes, which the added code could pass.
  if (Matches(text, "(^|[^.a-z_0-9])(loopn?[ez]?|j[er]cxz)[ \t]+[^:]")) return text.str();
  // These may depend on where each instruction lies, as a table of jumps does; or the text may be only a string.
  if (Matches(text, "jmpq?[ \t]*[*]|[^.a-z_0-9][.][ \t]*[-+]|[.]org|[.]code(16|32)|\"")) return text.str();
  if (Matches(text, "[^.a-z_0-9][0-9]+[bf][ \t]*[-+(]")) return text.str();  // Its own address, or a distance.
  Place place(text, is_inline);
  const llvm::Regex jump("(^|[;:\n])[ \t]*(j[a-z]+[ \t]+([^ \t\n;#]+))", llvm::Regex::IgnoreCase);
  std::string result;
  llvm::SmallVector<llvm::StringRef, 4> parts;
  for (; jump.match(text, &parts); text = text.substr(parts[2].end() - text.begin())) {
    result.append(text.begin(), parts[2].begin());
    place.Pass(text.take_front(parts[2].begin() - text.begin()));
    const llvm::StringRef before = result;
    const bool is_comment = before.substr(before.rfind('\n') + 1).contains('#');
    const bool goes_back = Matches(parts[3], "^[0-9]+b$") || before.contains((parts[3] + ":").str());
    if (goes_back && !is_comment && place.may_grow()) result += kTick;
    result += parts[2];
    place.Pass(parts[2]);
  }
  return result + text.str();
}

}  // namespace

llvm::SmallVector<MemoryOutput, 1> MemoryOutputsOf(const llvm::Instruction& instruction) {
  const auto* call = dyn_cast<llvm::CallBase>(&instruction);
  const auto* assembly = call == nullptr ? nullptr : dyn_cast<InlineAsm>(call->getCalledOperand());
  if (assembly == nullptr) return {};
  const llvm::StringRef text = assembly->getAsmString();
  if (text.trim().empty()) return {};
  const InlineAsm::ConstraintInfoVector constraints = assembly->ParseConstraints();
  llvm::SmallVector<MemoryOutput, 1> outputs;
  unsigned arguments = 0;
  for (const auto [number, constraint] : llvm::enumerate(constraints)) {
    if (!constraint.hasArg()) continue;
    const unsigned argument = arguments++;
    llvm::Value* address = call->getArgOperand(argument);
    if (constraint.Type != InlineAsm::isOutput || address->getType()->getPointerAddressSpace() != 0) continue;
    if (Matches(text, "(^|[^a-z_])lock([^a-z_]|$)") && !Matches(text, "(^|[^a-z])xchg")) continue;
    const bool is_named = Matches(text, "(^|[^$])[$][{]?" + std::to_string(number) + "([^0-9]|$)");
    if (!is_named && IsAlsoRead(*call, constraints, address)) continue;
    llvm::Type* type = call->getParamElementType(argument);
    if (type->isSized()) outputs.push_back({address, instruction.getDataLayout().getTypeStoreSize(type)});
  }
  return outputs;
}

void VouchForCode(llvm::Function& function) {
  if (function.isDeclaration() || function.hasPrologueData() || function.hasFnAttribute(llvm::Attribute::Naked)) return;
  const llvm::Module& module = *function.getParent();
  bool has_label = module.getCodeModel() == llvm::CodeModel::Large && module.getPICLevel() != llvm::PICLevel::NotPIC;
  for (const llvm::Instruction& instruction : llvm::instructions(function)) {
    has_label |= instruction.getParent()->hasAddressTaken();
    const auto* call = dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr) continue;
    has_label |= call->getIntrinsicID() == llvm::Intrinsic::eh_sjlj_setjmp;
    const auto* assembly = dyn_cast<InlineAsm>(call->getCalledOperand());
    if (assembly != nullptr && assembly->getAsmString().find('.') != std::string::npos)
      return;  // A directive, perhaps.
  }
  if (has_label) function.setPrologueData(llvm::ConstantDataArray::get(function.getContext(), abi::kOnlyCodeFollows));
}

void AddTicksToAssembly(llvm::Function& function) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallBase>(&instruction);
    const auto* old = call == nullptr ? nullptr : dyn_cast<InlineAsm>(call->getCalledOperand());
    if (old == nullptr || !llvm::StringRef(old->getAsmString()).contains(':')) continue;
    const std::string text = WithTicks(old->getAsmString(), old->getDialect(), /*is_inline=*/true);
    call->setCalledOperand(InlineAsm::get(old->getFunctionType(), text, old->getConstraintString(),
                                          old->hasSideEffects(), old->isAlignStack(), old->getDialect(),
                                          old->canThrow()));
  }
}

void AddTicksToAssembly(llvm::Module& module) {
  for (llvm::Function& function : module) AddTicksToAssembly(function);
  // Nothing but its registers tells the syntax of what is outside any function.
  if (!Matches(module.getModuleInlineAsm(), "%[re]([a-d]x|[sd]i|[sbi]p|[0-9])")) return;
  module.setModuleInlineAsm(WithTicks(module.getModuleInlineAsm(), InlineAsm::AD_ATT, /*is_inline=*/false));
}

}  // namespace tine
