// Finds the statements of a function that clang has not yet optimised. Any cut that this makes is checked against the
// function's edges and values, so the shape of Verilator's code decides only how fine the pieces are.
#pragma once

#include <llvm/IR/Instructions.h>

#include <optional>
#include <vector>

namespace tine::skip {

// A piece of code that is entered only at its first block, and left only by a branch that ends its last, or by
// returning. It shares no value with the code around it, other than those of the function's entry block.
using Blocks = std::vector<llvm::BasicBlock*>;

// Cuts it into as many such pieces as it can.
std::vector<Blocks> CutIntoStatements(const Blocks& code);

struct IfStatement {
  Blocks head;  // Ends with the branch.
  Blocks then_arm;
  Blocks else_arm;  // May be empty.
};
// Gives each arm a last block of its own.
std::optional<IfStatement> OpenIf(const Blocks& statement);

struct Guard {
  llvm::AllocaInst* variable;
  bool is_true;
  bool operator==(const Guard&) const = default;
};

// It runs if all its guards hold, from the outermost.
struct Statement {
  Blocks blocks;
  llvm::SmallVector<Guard, 2> guards;
};

// Verilator gathers all that has one condition, such as a reset, into one `if`. This turns a large one into a
// statement that saves the condition in a new variable, and those of its arms under that guard. The code no longer
// runs as it stands.
void SpreadGuards(Statement statement, std::vector<Statement>& statements);

}  // namespace tine::skip
