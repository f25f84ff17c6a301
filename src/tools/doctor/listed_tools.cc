#include "execute/tool/confinement.h"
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
  if (const std::string why = WhyToolsCannotBeConfined(); !why.empty() && !needs.tools.programs.empty()) {
    return {{"tools", Finding::Verdict::kWarning, why,
             "until then, run benches that need a tool, as for a constrained randomize(), on other hosts"}};
  }
  Findings findings;
  for (const std::string& program : needs.tools.programs) {
    const Result<> tried = Try(program, needs.memory_bytes / 2);
    if (tried) {
      findings.push_back({"tools", Finding::Verdict::kOk, program + " starts, confined"});
    } else {
      findings.push_back({"tools", Finding::Verdict::kWarning, tried.error().message,
                          "tasks that need it, as for a constrained randomize(), cannot run here until that is mended; "
                          "z3 is in Debian's and Ubuntu's packages, and in EPEL"});
    }
  }
  return findings;
}

}  // namespace tine::doctor
