#include "toolchain/guest/counted_errors.h"

#include "toolchain/guest/exit.h"
#include "toolchain/guest/task.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

// What a context's errorCount() and gotError() say, or last said before it was destroyed.
struct Errors {
  std::uint64_t task = 0;  // The identity of the last to have had one.
  bool has_count = false;
  bool got_error = false;
};

struct Contexts {
  PrivateMap<void*, Errors> living;
  PrivateVector<Errors> destroyed;
};
constinit Lazy<Contexts> contexts;

// A harness that expects an error can take it back, as it would for its own verdict.
void Note(void* context, bool Errors::* field, bool is_set) {
  if (is_set) contexts->living[context].task = task.identity;
  if (contexts.made() && contexts->living.contains(context)) contexts->living[context].*field = is_set;
}

// A test answers for its boot too. A child leaves its parent's errors to the parent.
void Check(const Errors& errors) {
  if ((errors.has_count || errors.got_error) && (task.is_root() || errors.task == task.identity)) {
    FailTask(abi::kCountedErrorReason);
  }
}

}  // namespace

void CheckNoErrorWasCounted() {
  if (!IsWithinTest() || !contexts.made()) return;
  for (const auto& [context, errors] : contexts->living) Check(errors);
  for (const Errors& errors : contexts->destroyed) Check(errors);
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {

void __tine_on_error_count(void* context, int count) { Note(context, &Errors::has_count, count != 0); }
void __tine_on_got_error(void* context, int flag) { Note(context, &Errors::got_error, flag != 0); }

// The next context may have the same address, and cannot take back this one's.
void __tine_on_errors_end(void* context) {
  if (!contexts.made()) return;
  if (const auto ended = contexts->living.extract(context)) contexts->destroyed.push_back(ended.mapped());
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

}  // namespace tine::guest
