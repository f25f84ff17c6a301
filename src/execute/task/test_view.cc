#include "execute/task/test_view.h"

#include <ranges>

#include "base/relative_name.h"
#include "execute/task/test_list.h"
#include "execute/task/test_text.h"

namespace tine {

bool ViewOfTest::Valid() const {
  return (files.empty() && whole.empty()) ||
         (CheckTestName(test) && std::ranges::all_of(files | std::views::keys, IsPlainRelativeName) &&
          std::ranges::all_of(whole | std::views::keys, IsPlainRelativeName));
}

bool ViewOfTest::is_partial() const {
  return std::ranges::any_of(whole, [&](const auto& file) { return !HasAllOf(file.first); });
}

bool ViewOfTest::HasAllOf(const std::string& name) const {
  const auto part = files.find(name);
  // With the note on its gap, a log that lacks its middle may be just as long.
  return part != files.end() && part->second.bytes.size() == part->second.file_bytes &&
         !AsText(part->second.bytes).contains(TestText::kStartOfGap);
}

std::pair<std::uint64_t, std::uint64_t> ViewOfTest::Extent() const {
  std::pair<std::uint64_t, std::uint64_t> extent;
  const auto add = [&](const std::string& name, std::uint64_t size_bytes) {
    extent.first += name == kStdoutLog || name == kStderrLog ? size_bytes : 0;
    extent.second += size_bytes;
  };
  for (const auto& [name, file] : whole) add(name, file.contents.size);
  for (const auto& [name, part] : files) add(name, whole.contains(name) ? 0 : part.file_bytes);
  return extent;
}

}  // namespace tine
