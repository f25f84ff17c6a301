#include "toolchain/guest/conflicts.h"

#include <string_view>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/linux/mappings.h"
#include "toolchain/guest/linux/protections.h"
#include "toolchain/guest/stream_conflicts.h"

namespace tine::guest {
namespace {

// Whether the two tasks both wrote any of those bytes. They need not have the lowest of the conflict.
bool ConflictsIn(Range bytes) { return CallNode(Call::kConflictsIn, bytes) != 0; }

// The signature of detail::SignatureWith ends in "[F = type]".
PrivateString NameOfClosure(std::string_view signature) {
  constexpr std::size_t kMostBytes = 500;
  signature.remove_prefix(signature.find('=') + 2);
  signature.remove_suffix(1);
  return PrivateString(signature.substr(0, kMostBytes));
}

// What the memory is, and the remedy. Empty if the node's own words will do.
PrivateString Explain(const Fork& fork, [[maybe_unused]] Address lowest) {
  if (fork.body.shared_closure != nullptr && ConflictsIn(fork.closure())) {
    return "both changed the closure " + NameOfClosure(fork.body.shared_closure) +
           ", which is one object unless it is both copyable and mutable: make it so, change a local copy, or fork "
           "with .keep = tine::only(...)";
  }
  return ExplainStreamConflict(ConflictsIn);
}

}  // namespace

void EndInConflict(const Fork& fork, Address lowest) {
  __tine_work_left = WorkWithin(kNoTickCap);
  // For what the earlier joins brought.
  OpenHeapAround(kProgramHeap);
  FlushMappings();
  CallNode(Call::kExplainConflict, ArrayOf(Explain(fork, lowest)));
  __builtin_trap();
}

}  // namespace tine::guest
