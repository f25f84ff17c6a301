#include "toolchain/guest/boot_inputs.h"

#include "toolchain/guest/gate.h"
#include "toolchain/guest/tests.h"

namespace tine::guest {
namespace {

struct Seen {
  abi::LookUp::Found found = abi::LookUp::kNothing;
  std::string_view contents;  // An input that a test's covers is still at its address.
  PrivateVector<char> entries;

  bool operator==(const Seen& other) const {
    return found == other.found && entries == other.entries &&
           (contents.data() == other.contents.data() || contents == other.contents);
  }
};

constinit Lazy<PrivateMap<std::pair<InputUse, PrivateString>, Seen>> seen_by_boot;

Seen See(std::string_view name, InputUse use) {
  const abi::LookUp wanted = {.folder = abi::Folder::kIn, .name = ArrayOf(name)};
  if (use == InputUse::kList) return {.entries = TakeAnswer(CallNode(Call::kListFolder, wanted))};
  Seen seen = {.found = static_cast<abi::LookUp::Found>(CallNode(Call::kLookUp, wanted))};
  if (abi::FindInput find = {.name = wanted.name}; seen.found == abi::LookUp::kFile) {
    CallNode(Call::kFindInput, find);
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    seen.contents = {reinterpret_cast<const char*>(find.bytes.begin), find.bytes.size()};
  }
  return seen;
}

}  // namespace

void NoteInputUse(std::string_view name, InputUse use) {
  if (ThisTest().role != abi::Test::Role::kBoot) return;
  const auto [entry, is_new] = seen_by_boot->try_emplace({use, PrivateString(name)});
  if (is_new) entry->second = See(name, use);
}

std::optional<PrivateString> DescribeDifferentInput() {
  for (const auto& [question, seen] : *seen_by_boot) {
    const auto& [use, name] = question;
    if (See(name, use) == seen) continue;
    if (use == InputUse::kList) {
      return "its files in " + (name.empty() ? "the working folder" : name) +
             " come too late, since that was listed before the branch";
    }
    return "its file " + name + " comes too late, since that was " +
           (seen.found == abi::LookUp::kFile ? "read" : "looked for") + " before the branch";
  }
  return std::nullopt;
}

}  // namespace tine::guest
