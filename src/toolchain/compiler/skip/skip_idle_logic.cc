#include "toolchain/compiler/skip/skip_idle_logic.h"

#include <llvm/IR/DebugInfo.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Verifier.h>

#include "toolchain/compiler/pass/simulated_time.h"
#include "toolchain/compiler/skip/dispatch.h"
#include "toolchain/compiler/skip/evaluations.h"
#include "toolchain/compiler/skip/exposure.h"
#include "toolchain/compiler/skip/handles.h"
#include "toolchain/compiler/skip/segments.h"

namespace tine {
namespace {

using namespace skip;

bool HasLogic(const llvm::Function& function) { return !function.isDeclaration() && MayHoldLogic(function); }

bool IsRoots(const llvm::Function& function) { return function.getName().contains("___024root___"); }

void NoteAccesses(const std::vector<Segment>& segments, KnownAccesses& known) {
  for (const Segment& segment : segments) {
    for (const Chunk& chunk : segment.chunks) {
      for (const Step& step : chunk) known.writers.insert(step.effects.writers.begin(), step.effects.writers.end());
    }
  }
}

void NoteReadArguments(llvm::Function& function, Helpers& helpers, KnownAccesses& known) {
  for (const llvm::Instruction& instruction : llvm::instructions(function)) {
    const auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    const Helper* helper = call == nullptr ? nullptr : helpers.Find(*call);
    if (helper == nullptr) continue;
    for (const auto [argument, access] : llvm::zip(call->args(), helper->arguments)) {
      if (!isModSet(access)) known.read_arguments.insert(&argument);
    }
  }
}

llvm::StringRef ObstacleIn(const llvm::Function& eval_step) {
  if (eval_step.hasOptNone()) return "it is not optimised";
  const llvm::DISubprogram* definition = eval_step.getSubprogram();
  if (definition == nullptr || definition->getUnit()->getEmissionKind() != llvm::DICompileUnit::FullDebug) {
    return "it has no debug information";
  }
  return llvm::any_of(*eval_step.getParent(), IsRoots) ? "" : "its functions' names are not known";
}

// Also if its size is not known.
bool IsTooSmall(const Member* table_pointer, Modules& modules, SkipOptions options) {
  constexpr std::size_t kLeastSignals = 1000;
  return !options.is_asked_for &&
         (table_pointer == nullptr || modules.CountSignals(*Modules::TargetOf(*table_pointer)) < kLeastSignals);
}

// Once for each model.
void ExplainOrdinaryBuild(const llvm::Module& module, Modules& modules, SkipOptions options) {
  for (const llvm::Function& function : module) {
    if (function.isDeclaration() || !IsModelsEvalStep(function)) continue;
    if (IsTooSmall(modules.TablePointerOf(function), modules, options)) continue;
    const llvm::StringRef obstacle = options.is_on ? ObstacleIn(function) : options.obstacle;
    if (!obstacle.empty()) llvm::errs() << "tine-c++: note: this model will not skip idle logic: " << obstacle << '\n';
  }
}

}  // namespace

void SkipIdleLogic(llvm::Module& module, llvm::FunctionAnalysisManager& analyses, SkipOptions options) {
  Modules modules;
  ExplainOrdinaryBuild(module, modules, options);
  llvm::for_each(module, ReportDestruction);
  if (!options.is_on && llvm::any_of(module, [&](auto& one) { return HasLogic(one) || IsRoots(one); })) {
    return ExposeEverything(module);
  }
  for (llvm::Function& function : module) {
    if (options.is_on && !function.isDeclaration() && IsModelsEvalStep(function) &&
        !IsTooSmall(modules.TablePointerOf(function), modules, options))
      ReportEvaluations(function, options.audit_period);
  }
  Helpers helpers(analyses);
  ActivityProfile profile;
  KnownAccesses known;
  for (llvm::Function* function : llvm::to_vector(llvm::make_pointer_range(module))) {
    if (!HasLogic(*function) || function->hasOptNone() || function->isPresplitCoroutine()) continue;
    const llvm::DICompositeType* own_module = modules.ModuleOf(*function);
    if (own_module == nullptr) continue;
    if (IsTooSmall(modules.TablePointerOf(*own_module), modules, options)) continue;
    llvm::Function* cut = CopyToCut(*function);
    Cells cells(*cut, *own_module, modules);
    std::vector<Segment> segments = TakeSegments(*cut, helpers, cells);
    if (segments.empty()) {
      analyses.clear(*cut, cut->getName());
      cut->eraseFromParent();
      continue;
    }
    NoteReadArguments(*cut, helpers, known);
    PlanChunks(segments, helpers, cells, profile);
    NoteAccesses(segments, known);
    Dispatch(*function, *cut, segments, cells);
    known.ordinary_functions.insert(function);
  }
  ListExposedSignals(module, modules, known);
  // Clang's own check is left out of its releases.
  if (!known.writers.empty() && options.audit_period == 1 && llvm::verifyModule(module, &llvm::errs())) {
    llvm::report_fatal_error("Tine's pass broke this model; build it with -fno-tine-skip");
  }
}

}  // namespace tine
