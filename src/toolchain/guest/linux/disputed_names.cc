#include "toolchain/guest/linux/disputed_names.h"

#include "toolchain/guest/linux/user_folder.h"
#include "toolchain/guest/will_items.h"

namespace tine::guest {
namespace {

constexpr Moment kNever{};

// When the task last did each, or joined a child that had.
struct Use {
  Moment written = kNever;
  Moment moved = kNever;
  std::uint64_t was_free = 0;
};
constinit Lazy<PrivateMap<PrivateString, Use>> uses;

Use UseOf(std::string_view path) {
  const auto found = uses->find(path);
  return found == uses->end() ? Use() : found->second;
}

void ForEachUse(std::span<const char> records, auto visit) {
  while (!records.empty()) {
    const Use use = Consume<Use>(records, 1).front();
    visit(ConsumeText(records), use);
  }
}

}  // namespace

void NoteNameWritten(const PrivateString& path) { (*uses)[path].written = NextMoment(); }
void ForgetNameWritten(const PrivateString& path) { (*uses)[path].written = kNever; }
void NoteNameMoved(const PrivateString& path) { (*uses)[path].moved = NextMoment(); }
void NoteNameFree(const PrivateString& path) { (*uses)[path].was_free = 1; }

void InheritNameUses() {
  if (uses.made()) uses = {};
}

PrivateVector<char> NameUses() {
  PrivateVector<char> records;
  if (!uses.made()) return records;
  for (const auto& [path, use] : *uses) {
    Append(records, std::span(&use, 1));
    AppendText(records, path);
  }
  return records;
}

void AdoptNameUses(std::span<const char> records, Moment forked) {
  ForEachUse(records, [&](std::string_view path, Use childs) {
    if (childs.moved != kNever && UseOf(path).written > forked) TellOfDispute(path);
    if (childs.written == kNever) return;
    for (; !path.empty(); path = path.substr(0, path.rfind('/'))) {
      if (UseOf(path).moved > forked) TellOfDispute(path);
    }
  });
  ForEachUse(records, [](std::string_view path, Use childs) {
    if (childs.written != kNever) NoteNameWritten(PrivateString(path));
    if (childs.moved != kNever) NoteNameMoved(PrivateString(path));
    if (childs.was_free != 0) AdoptSeenFree(PrivateString(path));
  });
}

}  // namespace tine::guest
