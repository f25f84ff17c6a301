// The plugin that tine-c++ loads into clang. It instruments the code that the optimiser has finished with, at every -O
// level, so it neither hinders an optimisation nor can be undone by one.

#include <llvm/Passes/PassBuilder.h>
#include <llvm/Passes/PassPlugin.h>
#include <llvm/Support/CommandLine.h>

#include "toolchain/compiler/pass/arguments.h"
#include "toolchain/compiler/pass/assembly.h"
#include "toolchain/compiler/pass/counted_errors.h"
#include "toolchain/compiler/pass/debug_notes.h"
#include "toolchain/compiler/pass/facet_ids.h"
#include "toolchain/compiler/pass/fewer_spills.h"
#include "toolchain/compiler/pass/idle_plusargs.h"
#include "toolchain/compiler/pass/library_calls.h"
#include "toolchain/compiler/pass/library_reports.h"
#include "toolchain/compiler/pass/long_functions.h"
#include "toolchain/compiler/pass/marks.h"
#include "toolchain/compiler/pass/model_functions.h"
#include "toolchain/compiler/pass/narrow_loads.h"
#include "toolchain/compiler/pass/needless_marks.h"
#include "toolchain/compiler/pass/reseeding.h"
#include "toolchain/compiler/pass/runtime_calls.h"
#include "toolchain/compiler/pass/shared_definitions.h"
#include "toolchain/compiler/pass/simulated_time.h"
#include "toolchain/compiler/pass/stream_buffers.h"
#include "toolchain/compiler/pass/ticks.h"
#include "toolchain/compiler/pass/time_stamp.h"
#include "toolchain/compiler/pass/visible_stores.h"
#include "toolchain/compiler/pass/waveform_calls.h"
#include "toolchain/compiler/pass/whole_variables.h"
#include "toolchain/compiler/skip/outline.h"
#include "toolchain/compiler/skip/skip_idle_logic.h"

namespace tine {
namespace {

llvm::cl::opt<bool> with_marks("tine-marks", llvm::cl::desc("Mark every store"), llvm::cl::init(true));
llvm::cl::opt<bool> with_skipping("tine-skip", llvm::cl::desc("Skip a model's idle logic"));
llvm::cl::opt<bool> skip_any_size("tine-skip-any-size", llvm::cl::desc("Even that of a small model"));
llvm::cl::opt<std::string> skip_obstacle("tine-skip-obstacle", llvm::cl::desc("Why that is off, against the wish"));
llvm::cl::opt<unsigned> audit_period("tine-skip-audit", llvm::cl::desc("Audit one evaluation of this many"));

// Runs before inlining, while functions still have their names.
struct PreparePass : llvm::PassInfoMixin<PreparePass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& module, llvm::ModuleAnalysisManager& /*analyses*/) {
    if (with_marks) KeepLibraryCalls(module);
    NumberFacetsAtStart(module);
    ReportArgumentUse(module);
    if (llvm::Function* own = Defined(module, "tine_branch")) CallRuntime(StartOf(*own), "__tine_on_branch", {});
    SkipIdlePlusargs(module);
    NoteSources(module);
    ReportSimulatedTime(module);
    GuardTimeStamps(module);
    ReportCountedErrors(module);
    for (llvm::Function& function : module) PrepareIfLong(function);
    FavourSpeedInSimulator(module);
    for (llvm::Function& function : module) {
      DeclareSignalsReadable(function);
      ReportRandomness(function);
      ReportWaveformCalls(function);
      NoteIndexTemplate(function);
      ExemptReferenceCounts(function);
      ReportStreamBufferUse(function);
      if (with_marks) ReportLibraryUse(function);
      ReportMoves(function);
    }
    return llvm::PreservedAnalyses::none();
  }
};

struct SkipPass : llvm::PassInfoMixin<SkipPass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& module, llvm::ModuleAnalysisManager& analyses) {
    SkipIdleLogic(module, analyses.getResult<llvm::FunctionAnalysisManagerModuleProxy>(module).getManager(),
                  {.is_on = with_skipping,
                   .is_asked_for = skip_any_size,
                   .obstacle = skip_obstacle,
                   .audit_period = audit_period});
    return llvm::PreservedAnalyses::none();
  }
};

struct KeepWholePass : llvm::PassInfoMixin<KeepWholePass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& module, llvm::ModuleAnalysisManager& /*analyses*/) {
    KeepVariablesWhole(module);
    return llvm::PreservedAnalyses::none();
  }
};

struct HidePass : llvm::PassInfoMixin<HidePass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& module, llvm::ModuleAnalysisManager& /*analyses*/) {
    HideUnreadVariables(module);
    return llvm::PreservedAnalyses::none();
  }
};

struct InstrumentPass : llvm::PassInfoMixin<InstrumentPass> {
  static bool isRequired() { return true; }

  static llvm::PreservedAnalyses run(llvm::Module& module, llvm::ModuleAnalysisManager& analyses) {
    auto& function_analyses = analyses.getResult<llvm::FunctionAnalysisManagerModuleProxy>(module).getManager();
    for (llvm::Function& function : module) {
      if (EvaluatedModuleOf(function) == nullptr && !skip::IsChunk(function)) continue;
      KeepSignalsInModule(function, function_analyses.getResult<llvm::AAManager>(function));
      function_analyses.invalidate(function, llvm::PreservedAnalyses::none());
    }
    // Planned first, because a volatile mark makes a loop harder to reason about, and a tick must not be marked.
    const TickPlan ticks = PlanTicks(module, function_analyses);
    if (with_marks) {
      for (llvm::Function& function : module) AddMarks(function);
      RedirectLibraryCalls(module);
    }
    AddTicks(module, ticks);
    for (llvm::Function& function : module) ForgetInlinedLibraryVariables(function);
    if (with_marks) SkipNeedlessMarks(module);
    for (llvm::Function& function : module) KeepLoadsNarrow(function);
    VouchForCode(module);
    AddTicksToAssembly(module);
    SeparateSharedDefinitions(module, with_marks);
    return llvm::PreservedAnalyses::none();
  }
};

template <class Pass>
void Add(llvm::ModulePassManager& passes, llvm::OptimizationLevel /*level*/) {
  passes.addPass(Pass());
}

template <class Pass>
void AddIfOptimised(llvm::ModulePassManager& passes, llvm::OptimizationLevel level) {
  if (level != llvm::OptimizationLevel::O0) passes.addPass(Pass());
}

}  // namespace
}  // namespace tine

extern "C" llvm::PassPluginLibraryInfo llvmGetPassPluginInfo() {
  return {LLVM_PLUGIN_API_VERSION, "tine", "1", [](llvm::PassBuilder& builder) {
            builder.registerPipelineStartEPCallback(tine::Add<tine::PreparePass>);
            builder.registerPipelineStartEPCallback(tine::Add<tine::SkipPass>);
            builder.registerPipelineStartEPCallback(tine::AddIfOptimised<tine::KeepWholePass>);
            builder.registerOptimizerLastEPCallback(tine::AddIfOptimised<tine::HidePass>);
            builder.registerOptimizerLastEPCallback(tine::Add<tine::InstrumentPass>);
          }};
}
