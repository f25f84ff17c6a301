#include "toolchain/compiler/skip/settings.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>

namespace tine::skip {
namespace {

using llvm::dyn_cast;
using llvm::Instruction;

constexpr llvm::StringLiteral kSettings[] = {"_ZNK16VerilatedContext8assertOnE", "_ZNK16VerilatedContext11assertOnGetE",
                                             "_ZNK16VerilatedContext12assertCtlGetE",
                                             "_ZNK16VerilatedContext9gotFinishE"};
constexpr std::size_t kMostVariables = 4;

// table->context->Setting(CONSTANTS)
struct Question {
  llvm::GetElementPtrInst* member;
  llvm::LoadInst* context;
  llvm::CallInst* call;

  bool operator==(const Question& other) const {
    return member->isIdenticalTo(other.member) &&
           llvm::equal(llvm::drop_begin(call->operand_values()), llvm::drop_begin(other.call->operand_values()));
  }

  void AskBefore(Instruction* place, llvm::AllocaInst* answer) const {
    Instruction* last = nullptr;
    for (const Instruction* part : std::initializer_list<Instruction*>{member, context, call}) {
      Instruction* copy = part->clone();
      if (last != nullptr) copy->setOperand(0, last);
      copy->insertBefore(place);
      last = copy;
    }
    llvm::IRBuilder<> builder(place);
    builder.CreateStore(builder.CreateZExt(last, answer->getAllocatedType()), answer);
  }
};

std::optional<Question> AsQuestion(llvm::CallInst& call, const Instruction& table) {
  auto* context = dyn_cast<llvm::LoadInst>(call.getArgOperand(0));
  auto* member = context == nullptr ? nullptr : dyn_cast<llvm::GetElementPtrInst>(context->getPointerOperand());
  if (member == nullptr || member->getPointerOperand() != &table || !member->hasAllConstantIndices() ||
      !call.getType()->isIntegerTy() || !llvm::all_of(llvm::drop_begin(call.args()), llvm::IsaPred<llvm::Constant>)) {
    return std::nullopt;
  }
  return Question{member, context, &call};
}

}  // namespace

bool ReadsSetting(const llvm::CallBase& call) {
  const llvm::StringRef name = call.getCalledOperand()->getName();
  return llvm::any_of(kSettings, [&](llvm::StringRef start) { return name.starts_with(start); });
}

void KeepSettingsInVariables(llvm::Function& function, Instruction& table, Helpers& helpers) {
  std::vector<std::vector<Question>> alike;
  std::vector<Instruction*> other_calls;
  bool last_was_other = false;
  for (Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallInst>(&instruction);
    if (call == nullptr || llvm::isa<llvm::IntrinsicInst>(call) || helpers.Find(*call) != nullptr) continue;
    if (!ReadsSetting(*call)) {
      // Of several in a row, only the last matters.
      if (std::exchange(last_was_other, true) && other_calls.back()->getParent() == call->getParent())
        other_calls.pop_back();
      other_calls.push_back(call);
    } else if (const std::optional<Question> question = AsQuestion(*call, table)) {
      last_was_other = false;
      const auto same =
          llvm::find_if(alike, [&](const std::vector<Question>& some) { return some.front() == *question; });
      (same == alike.end() ? alike.emplace_back() : *same).push_back(*question);
    }
  }
  std::erase_if(alike, [](const std::vector<Question>& some) { return some.size() < 2; });
  alike.resize(std::min(alike.size(), kMostVariables));
  for (const std::vector<Question>& questions : alike) {
    llvm::IRBuilder<> builder(&function.getEntryBlock().front());
    llvm::AllocaInst* answer = builder.CreateAlloca(builder.getInt64Ty());
    questions.front().AskBefore(&function.getEntryBlock().getSingleSuccessor()->front(), answer);
    for (Instruction* call : other_calls) questions.front().AskBefore(call->getNextNode(), answer);
    for (const auto& [member, context, call] : questions) {
      builder.SetInsertPoint(call);
      call->replaceAllUsesWith(builder.CreateTrunc(builder.CreateLoad(builder.getInt64Ty(), answer), call->getType()));
      for (Instruction* part : std::initializer_list<Instruction*>{call, context, member}) {
        if (part->use_empty()) part->eraseFromParent();
      }
    }
  }
}

}  // namespace tine::skip
