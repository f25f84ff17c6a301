#include "execute/tool/tool_process.h"
#include "tools/doctor/checks.h"

namespace tine::doctor {
namespace {

using namespace std::chrono_literals;

Result<> Try(const std::string& program, std::uint64_t most_bytes) {
  const std::unique_ptr<ToolProcess> tool = TRY(ToolProcess::Start(program, {}, most_bytes));
  tool->AddInput({}, /*is_last=*/true);
  const auto deadline = std::chrono::steady_clock::now() + 5s;
  while (TRY(tool->Wait(100ms)).state != abi::ToolState::kExited && std::chrono::steady_clock::now() < deadline)
    continue;
  return {};
}

}  // namespace

Findings CheckListedTools(const Needs& needs) {
  Findings findings;
  for (const std::string& program : needs.tools.programs) {
    const Result<> tried = Try(program, needs.memory_bytes / 2);
    if (tried) {
      findings.push_back({"tools", Finding::Verdict::kOk, program + " starts, confined"});
    } else {
      findings.push_back({"tools", Finding::Verdict::kWarning, tried.error().message,
                          "tasks that need it, as for a constrained randomize(), cannot run here until it is installed "
                          "(apt install z3), and Linux has `landlock` in its `lsm=` and allows seccomp filters"});
    }
  }
  return findings;
}

}  // namespace tine::doctor
