#include "toolchain/kernel/core/ending.h"

#include <sys/wait.h>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"
#include "toolchain/kernel/debug/stops.h"
#include "toolchain/kernel/files/missing_files.h"
#include "toolchain/kernel/files/outputs.h"
#include "toolchain/kernel/process/chance.h"
#include "toolchain/kernel/process/process.h"
#include "toolchain/kernel/process/signals.h"
#include "toolchain/kernel/process/simulators.h"
#include "toolchain/kernel/process/start_of_clock.h"

namespace tine::kernel {
namespace {

using abi::command::Ending;

// A test that hangs does so after its last call. Nothing that it does before another is in its result.
constexpr std::uint64_t kTicksToFindHang = 16 << 20;

[[noreturn]] void SendEnd(Ending ending, std::uint32_t status, std::string_view reason) {
  const bool has_timed_out = ending == Ending::kTimedOut;
  ReportMissingFiles();
  ReportSimulators(/*is_cut_short=*/ending != Ending::kExited || status != 0);
  if (!has_timed_out) PassClockOn();
  SendOutputs(/*without_mapped=*/has_timed_out);
  const abi::command::End end = {ending,       status,
                                 tally.calls,  has_timed_out ? tally.ticks_at_last_call : tally.ticks,
                                 tally.digest, HasMetChance()};
  SendToNode(MessageKind::kEnd, Text(BytesOf(end), reason.substr(0, 4096)));
  AwaitDeath();
}

[[noreturn]] void End(Ending ending, std::uint32_t status, std::string_view reason) {
  if (!IsDebugged()) SendEnd(ending, status, reason);
  static struct {
    Ending ending;
    std::uint32_t status;
    std::string reason;
  } told;
  told = {ending, status, std::string(reason)};
  if (HasMadeLastCall()) told = {Ending::kTimedOut, 0, "timed out"};
  StopAtEndOfTest(told.ending, [] { SendEnd(told.ending, told.status, told.reason); });
}

}  // namespace

bool HasMadeLastCall() { return tally.calls >= launch().stop_at_call; }

void Tally::CountCall() {
  if (HasMadeLastCall()) EndAsTimedOut();
  ++calls;
  ticks_at_last_call = ticks;
}

void EndWithStatus(int wait_status, std::string_view cause) {
  if (WIFSIGNALED(wait_status)) {
    End(Ending::kSignalled, WTERMSIG(wait_status), Text("killed by ", SignalName(WTERMSIG(wait_status)), cause));
  }
  const int status = WEXITSTATUS(wait_status);
  End(Ending::kExited, status, status == 0 ? "" : Text("exit with status ", status));
}

void FailTest(std::string_view reason) { End(Ending::kFailed, 0, reason); }

void FailAsUnsupported(std::string_view what) {
  FailTest(Text(ThisProcess().name, " ", what, ", which a command cannot do"));
}

void EndAsTimedOut() { End(Ending::kTimedOut, 0, "timed out"); }

void EndIfAtLimit() {
  const bool may_run_on = IsDebugged() && tally.ticks - tally.ticks_at_last_call < kTicksToFindHang;
  if ((HasMadeLastCall() && !may_run_on) || TimeIsUp()) EndAsTimedOut();
  if (tally.ticks >= launch().max_ticks) End(Ending::kOutOfTicks, 0, Text("out of ticks, at ", launch().max_ticks));
}

}  // namespace tine::kernel
