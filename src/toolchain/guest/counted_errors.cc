#include "toolchain/guest/counted_errors.h"

#include "toolchain/guest/exit.h"
#include "toolchain/guest/numbers.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

// What a context's errorCount() and gotError() say, or last said before it was destroyed.
struct Errors {
  std::uint64_t task = 0;  // The identity of the last to have had one.
  std::uint64_t count = 0;
  std::uint64_t got_error = 0;
};

struct Contexts {
  PrivateMap<void*, Errors> living;
  PrivateVector<Errors> destroyed;
};
constinit Lazy<Contexts> contexts;

// A harness that expects an error can take it back, as it would for its own verdict.
// Both errorCountInc() and errorCount(1) come as 1, so the count may be too high, and never too low.
void Note(void* context, std::uint64_t Errors::* field, unsigned value) {
  if (value != 0) contexts->living[context].task = task.identity;
  if (!contexts.made() || !contexts->living.contains(context)) return;
  std::uint64_t& noted = contexts->living[context].*field;
  noted = value == 1 ? noted + 1 : value;
}

// A test answers for its boot too. A child leaves its parent's errors to the parent.
std::uint64_t OwnCount(const Errors& errors) {
  if (!task.is_root() && errors.task != task.identity) return 0;
  return errors.count == 0 && errors.got_error != 0 ? 1 : errors.count;
}

std::uint64_t CountErrors() {
  if (!IsWithinTest() || !contexts.made()) return 0;
  std::uint64_t count = 0;
  for (const auto& [context, errors] : contexts->living) count += OwnCount(errors);
  for (const Errors& errors : contexts->destroyed) count += OwnCount(errors);
  return count;
}

}  // namespace

void CheckNoErrorWasCounted() {
  if (CountErrors() > 0) FailTask(WithErrorCount(abi::kCountedErrorReason));
}

PrivateString WithErrorCount(PrivateString reason) {
  if (const std::uint64_t count = CountErrors(); count > 1)
    reason += "\nerrors that Verilator counted: " + NumberText(count);
  return reason;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void __tine_on_error_count(void* context, int count) { Note(context, &Errors::count, count); }
void __tine_on_got_error(void* context, int flag) { Note(context, &Errors::got_error, flag); }

// The next context may have the same address, and cannot take back this one's.
void __tine_on_errors_end(void* context) {
  if (!contexts.made()) return;
  if (const auto ended = contexts->living.extract(context)) contexts->destroyed.push_back(ended.mapped());
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
