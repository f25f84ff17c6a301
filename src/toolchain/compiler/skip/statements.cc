#include "toolchain/compiler/skip/statements.h"

#include <llvm/IR/CFG.h>
#include <llvm/IR/IRBuilder.h>

namespace tine::skip {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;

constexpr std::size_t kLeastSpreadInstructions = 48;
constexpr std::size_t kMostGuards = 6;

// For each instruction, whether a statement may begin there.
std::vector<bool> PossibleCuts(const std::vector<Instruction*>& code) {
  llvm::DenseMap<const llvm::Value*, int> numbers(code.size());
  for (const auto [number, instruction] : llvm::enumerate(code)) numbers[instruction] = static_cast<int>(number);
  std::vector<int> spans(code.size() + 1);
  const auto forbid = [&](int first, int last) {
    if (first > last) return;
    ++spans[first];
    --spans[last + 1];
  };
  for (int here = 0; here < std::ssize(code); ++here) {
    if (llvm::isa<llvm::PHINode>(code[here])) forbid(here, here);
    for (const llvm::Value* operand : code[here]->operand_values()) {
      const auto* target = dyn_cast<BasicBlock>(operand);
      const auto found = numbers.find(target != nullptr ? &target->front() : operand);
      if (found == numbers.end()) continue;
      const int there = found->second;
      if (target == nullptr) {
        forbid(std::min(here, there) + 1, std::max(here, there));
      } else if (there > here) {
        forbid(here + 1, there - 1);
      } else {
        forbid(there, here);
      }
    }
  }
  std::vector<bool> possible(code.size());
  for (int here = 0, open = 0; here < std::ssize(code); ++here) possible[here] = (open += spans[here]) == 0;
  return possible;
}

bool OnlyJumps(const Instruction& instruction) {
  const auto* branch = dyn_cast<llvm::BranchInst>(&instruction);
  return branch != nullptr && branch->isUnconditional();
}

// Whether control leaves these only for `join`, enters only at the first and from `head`, and no value crosses.
bool IsArm(llvm::ArrayRef<BasicBlock*> arm, const BasicBlock* head, const BasicBlock* join) {
  const llvm::DenseSet<const BasicBlock*> own(arm.begin(), arm.end());
  const auto is_own = [&](const BasicBlock* block) { return own.contains(block); };
  const auto is_at_hand = [&](const llvm::Value* value) {
    const auto* source = dyn_cast<Instruction>(value);
    return source == nullptr || source->getParent()->isEntryBlock() || is_own(source->getParent());
  };
  if (arm.front()->getSinglePredecessor() != head || !arm.front()->phis().empty()) return false;
  return llvm::all_of(arm, [&](const BasicBlock* block) {
    return (block == arm.front() || llvm::all_of(llvm::predecessors(block), is_own)) &&
           llvm::all_of(llvm::successors(block), [&](const BasicBlock* to) { return to == join || is_own(to); }) &&
           llvm::all_of(*block, [&](const Instruction& one) { return llvm::all_of(one.operand_values(), is_at_hand); });
  });
}

Blocks WithOwnEnd(llvm::ArrayRef<BasicBlock*> arm, BasicBlock* join) {
  if (arm.empty()) return {};
  BasicBlock* end = BasicBlock::Create(join->getContext(), "", join->getParent(), arm.back()->getNextNode());
  for (BasicBlock* block : arm) block->getTerminator()->replaceSuccessorWith(join, end);
  llvm::IRBuilder<>(end).CreateBr(join);
  Blocks blocks = arm;
  blocks.push_back(end);
  return blocks;
}

std::size_t InstructionsIn(const Blocks& code) {
  std::size_t count = 0;
  for (const BasicBlock* block : code) count += block->size();
  return count;
}

}  // namespace

std::vector<Blocks> CutIntoStatements(const Blocks& code) {
  std::vector<Instruction*> instructions;
  for (BasicBlock* block : code) llvm::append_range(instructions, llvm::make_pointer_range(*block));
  const std::vector<bool> possible = PossibleCuts(instructions);
  llvm::DenseMap<BasicBlock*, llvm::SmallVector<Instruction*>> cuts;
  bool has_work = false;
  for (const auto [number, instruction] : llvm::enumerate(instructions)) {
    if (possible[number] && std::exchange(has_work, false)) cuts[instruction->getParent()].push_back(instruction);
    has_work |= !OnlyJumps(*instruction);
  }
  std::vector<Blocks> statements(1);
  for (BasicBlock* block : code) {
    statements.back().push_back(block);
    const llvm::SmallVector<Instruction*> starts = cuts.lookup(block);
    // From the end, so that no instruction moves twice.
    for (Instruction* start : llvm::reverse(starts)) block->splitBasicBlock(start);
    for (Instruction* start : starts) statements.push_back({start->getParent()});
  }
  return statements;
}

std::optional<IfStatement> OpenIf(const Blocks& statement) {
  BasicBlock* join = statement.back();
  if (!OnlyJumps(join->front())) return std::nullopt;
  llvm::DenseMap<const BasicBlock*, std::size_t> numbers;
  for (const auto [number, block] : llvm::enumerate(statement)) numbers[block] = number;
  // The head ends with the last block that no edge passes over.
  const std::size_t end = statement.size() - 1;
  std::size_t head = 0;
  for (std::size_t here = 0, furthest = 0; here < end; ++here) {
    if (furthest <= here) head = here;
    for (const BasicBlock* next : llvm::successors(statement[here])) furthest = std::max(furthest, numbers[next]);
  }
  const auto* branch = dyn_cast<llvm::BranchInst>(statement[head]->getTerminator());
  if (branch == nullptr || branch->isUnconditional() || numbers[branch->getSuccessor(0)] != head + 1) return {};
  const std::size_t otherwise = numbers[branch->getSuccessor(1)];
  if (otherwise <= head + 1) return std::nullopt;
  const llvm::ArrayRef<BasicBlock*> all = statement;
  const auto then_arm = all.slice(head + 1, otherwise - head - 1);
  const auto else_arm = all.slice(otherwise, end - otherwise);
  if (!IsArm(then_arm, all[head], join) || (!else_arm.empty() && !IsArm(else_arm, all[head], join))) return {};
  return IfStatement{all.take_front(head + 1), WithOwnEnd(then_arm, join), WithOwnEnd(else_arm, join)};
}

void SpreadGuards(Statement statement, std::vector<Statement>& statements) {
  std::optional<IfStatement> opened;
  if (statement.guards.size() < kMostGuards && InstructionsIn(statement.blocks) >= kLeastSpreadInstructions) {
    opened = OpenIf(statement.blocks);
  }
  if (!opened) return statements.push_back(std::move(statement));
  auto* branch = llvm::cast<llvm::BranchInst>(opened->head.back()->getTerminator());
  llvm::IRBuilder<> builder(&branch->getFunction()->getEntryBlock().front());
  llvm::AllocaInst* variable = builder.CreateAlloca(builder.getInt8Ty());
  builder.SetInsertPoint(branch);
  builder.CreateStore(builder.CreateZExt(branch->getCondition(), builder.getInt8Ty()), variable);
  builder.CreateBr(statement.blocks.back());
  branch->eraseFromParent();
  opened->head.push_back(statement.blocks.back());
  statements.push_back({opened->head, statement.guards});
  for (const bool is_true : {true, false}) {
    const Blocks& arm = is_true ? opened->then_arm : opened->else_arm;
    if (arm.empty()) continue;
    auto guards = statement.guards;
    guards.push_back({variable, is_true});
    for (Blocks& inner : CutIntoStatements(arm)) SpreadGuards({std::move(inner), guards}, statements);
  }
}

}  // namespace tine::skip
