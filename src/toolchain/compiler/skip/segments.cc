#include "toolchain/compiler/skip/segments.h"

#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Support/Regex.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>

#include "toolchain/compiler/skip/cleanups.h"
#include "toolchain/compiler/skip/settings.h"

namespace tine::skip {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::isa;

bool IsAllLogic(const llvm::Function& function) {
  static const llvm::Regex kName("___(nba|act|ico)_(sequent|comb)__TOP");
  return function.arg_size() == 1 && function.getReturnType()->isVoidTy() && kName.match(function.getName());
}

bool Any(const Blocks& code, llvm::function_ref<bool(Instruction&)> test) {
  return llvm::any_of(code, [&](BasicBlock* block) { return llvm::any_of(*block, test); });
}

// Such code stays in the function, and runs every time.
bool MustStay(Instruction& instruction) {
  const auto* call = dyn_cast<llvm::CallBase>(&instruction);
  if (call != nullptr && call->getCalledFunction() != nullptr && MayHoldLogic(*call->getCalledFunction())) return true;
  return isa<llvm::ReturnInst>(instruction) || llvm::any_of(instruction.operand_values(), [](llvm::Value* operand) {
           return isa<llvm::Argument>(operand) && cast<llvm::Argument>(operand)->getArgNo() != 0;
         });
}

bool HasKnownForm(llvm::Function& function) {
  return llvm::none_of(llvm::instructions(function),
                       [](const Instruction& instruction) {
                         const auto* pad = dyn_cast<llvm::LandingPadInst>(&instruction);
                         const auto* local = dyn_cast<llvm::AllocaInst>(&instruction);
                         return isa<llvm::IndirectBrInst, llvm::CallBrInst>(instruction) ||
                                (pad != nullptr && pad->getNumClauses() != 0) ||
                                (local != nullptr &&
                                 (!local->isStaticAlloca() || local->getAlign() > abi::skip::kLocalsAlignment));
                       }) &&
         !function.callsFunctionThatReturnsTwice() && CanDetachCleanups(function);
}

// Clang has one block for all that cannot happen, which would tie statements together.
void GiveEachItsOwnDeadEnd(llvm::Function& function) {
  for (BasicBlock& block : function) {
    auto* choice = dyn_cast<llvm::SwitchInst>(block.getTerminator());
    if (choice == nullptr || !isa<llvm::UnreachableInst>(choice->getDefaultDest()->front())) continue;
    choice->setDefaultDest(BasicBlock::Create(function.getContext(), "", &function, block.getNextNode()));
    llvm::IRBuilder<>(choice->getDefaultDest()).CreateUnreachable();
  }
}

void DropNotesOnVariables(llvm::Function& function) {
  for (Instruction& instruction : llvm::make_early_inc_range(llvm::instructions(function))) {
    instruction.dropDbgRecords();
    instruction.setMetadata(llvm::LLVMContext::MD_DIAssignID, nullptr);
    if (instruction.isLifetimeStartOrEnd()) instruction.eraseFromParent();
  }
}

// Leaves an entry block that only has the variables and finds the table of modules.
void Tidy(llvm::Function& function, Helpers& helpers, Cells& cells) {
  for (Instruction& instruction : llvm::instructions(function)) {
    for (llvm::DbgVariableRecord& record : llvm::filterDbgVars(instruction.getDbgRecordRange())) {
      auto* local =
          llvm::dyn_cast_or_null<llvm::AllocaInst>(record.isDbgAssign() ? record.getAddress() : record.getValue());
      if (local != nullptr) cells.Name(*local, record.getVariable()->getName());
    }
  }
  DropNotesOnVariables(function);
  DetachCleanups(function, helpers);
  GiveEachItsOwnDeadEnd(function);
  llvm::EliminateUnreachableBlocks(function);
  helpers.ExposeAddresses(function);
  DropNotesOnVariables(function);
  BasicBlock& entry = function.getEntryBlock();
  BasicBlock* body = entry.splitBasicBlock(entry.getFirstNonPHIOrDbgOrAlloca());
  for (Instruction& instruction : llvm::make_early_inc_range(*body)) {
    if (isa<llvm::AllocaInst>(instruction)) instruction.moveBefore(&entry.front());
  }
  for (Instruction& instruction : llvm::instructions(function)) {
    auto* load = dyn_cast<llvm::LoadInst>(&instruction);
    auto* member = load == nullptr ? nullptr : dyn_cast<llvm::GetElementPtrInst>(load->getPointerOperand());
    if (member == nullptr || member->getPointerOperand() != function.getArg(0) || !member->hasAllConstantIndices() ||
        cells.MemberName(member) != "vlSymsp") {
      continue;
    }
    member->moveBefore(entry.getTerminator());
    load->moveBefore(entry.getTerminator());
    if (IsAllLogic(function)) KeepSettingsInVariables(function, *load, helpers);
    return;
  }
}

class Finder {
 public:
  explicit Finder(Cells& cells) : cells_(cells) {}

  // Code is logic if it is in a function of logic, or under a test of the triggers.
  void Find(const Blocks& code, bool is_logic) {
    std::vector<Blocks> run;
    std::vector<Call> calls;
    for (Blocks& statement : CutIntoStatements(code)) {
      const bool goes_on = statement.back()->getSingleSuccessor() != nullptr;
      if (std::optional<Call> call = goes_on ? AsCall(statement) : std::nullopt) {
        TakeLogic(std::exchange(run, {}));
        calls.push_back(std::move(*call));
        continue;
      }
      TakeCalls(std::exchange(calls, {}));
      if (is_logic && goes_on && !Any(statement, MustStay)) {
        run.push_back(std::move(statement));
        continue;
      }
      TakeLogic(std::exchange(run, {}));
      const std::optional<IfStatement> opened = OpenIf(statement);
      KeepLocalsOf(opened ? opened->head : statement);
      if (!opened) continue;
      const bool holds_logic = is_logic || ReadsTriggers(opened->head);
      Find(opened->then_arm, holds_logic);
      if (!opened->else_arm.empty()) Find(opened->else_arm, holds_logic);
    }
    TakeLogic(std::move(run));
    TakeCalls(std::move(calls));
  }

  std::vector<Segment> segments;

 private:
  bool ReadsTriggers(const Blocks& code) {
    return Any(code, [&](Instruction& instruction) {
      auto* load = dyn_cast<llvm::LoadInst>(&instruction);
      return load != nullptr && cells_.MemberName(load->getPointerOperand()).ends_with("Triggered");
    });
  }

  void KeepLocalsOf(const Blocks& code) {
    Any(code, [&](Instruction& instruction) {
      for (llvm::Value* operand : instruction.operand_values()) {
        if (auto* local = dyn_cast<llvm::AllocaInst>(operand)) cells_.GiveUpOn(*local);
      }
      return false;
    });
  }

  std::optional<Call> AsCall(const Blocks& statement) {
    llvm::SmallVector<Instruction*, 1> others;
    Any(statement, [&](Instruction& one) {
      const auto* branch = dyn_cast<llvm::BranchInst>(&one);
      const bool finds_module =
          isa<llvm::GetElementPtrInst>(one) || (isa<llvm::LoadInst>(one) && one.getType()->isPointerTy());
      if (!finds_module && (branch == nullptr || branch->isConditional())) others.push_back(&one);
      return others.size() > 1;
    });
    auto* call = others.size() == 1 ? dyn_cast<llvm::CallInst>(others.front()) : nullptr;
    if (call == nullptr || call->hasOperandBundles()) return {};
    if (call->getCalledFunction() == nullptr || !IsAllLogic(*call->getCalledFunction())) return {};
    const std::optional<abi::skip::Scope> module = cells_.FixedPlace(call->getArgOperand(0));
    return module ? std::optional(Call{statement, call->getCalledFunction(), *module}) : std::nullopt;
  }

  // They are left as a loop that nothing leads to.
  Segment& Take(BasicBlock* first, BasicBlock* last) {
    BasicBlock* gap = BasicBlock::Create(first->getContext(), "", first->getParent(), first);
    const bool follows_last = !segments.empty() && segments.back().gap == first->getSinglePredecessor();
    first->getSinglePredecessor()->getTerminator()->replaceSuccessorWith(first, gap);
    llvm::IRBuilder<>(gap).CreateBr(last->getSingleSuccessor());
    last->getTerminator()->setSuccessor(0, first);
    return segments.emplace_back(Segment{.gap = gap, .follows_last = follows_last});
  }

  void TakeCalls(std::vector<Call> calls) {
    if (calls.empty()) return;
    Segment& segment = Take(calls.front().blocks.front(), calls.back().blocks.back());
    segment.calls = std::move(calls);
  }

  void TakeLogic(std::vector<Blocks> run) {
    const auto has_work = [](const Blocks& code) {
      return Any(code, [](Instruction& one) { return !one.isTerminator(); });
    };
    if (llvm::none_of(run, has_work)) return;
    Segment& segment = Take(run.front().front(), run.back().back());
    for (Blocks& statement : run) SpreadGuards({.blocks = std::move(statement)}, segment.statements);
  }

  Cells& cells_;
};

}  // namespace

bool MayHoldLogic(const llvm::Function& function) {
  static const llvm::Regex kName("___024root___eval_(body__)?(nba|act|ico)(__[0-9]+)?P");
  return function.getName().contains("___") && (IsAllLogic(function) || kName.match(function.getName()));
}

std::vector<Segment> TakeSegments(llvm::Function& function, Helpers& helpers, Cells& cells) {
  if (!HasKnownForm(function)) return {};
  Tidy(function, helpers, cells);
  Finder finder(cells);
  Blocks body;
  for (BasicBlock& block : llvm::drop_begin(function)) body.push_back(&block);
  finder.Find(body, IsAllLogic(function));
  return std::move(finder.segments);
}

}  // namespace tine::skip
